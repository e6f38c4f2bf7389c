package dev.tidewater.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.message.CoordinatorMessage.Directions;
import dev.tidewater.core.message.SilentBrokers;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.KeyState;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Writer;
import dev.tidewater.node.Certificates;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.Token;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class LinkTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Token TOKEN = Token.random();
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long WRITER = 7;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final Queue<WorkerMessage> inbox = new ConcurrentLinkedQueue<>();

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void theLeaderIsWhoeverSentTheHighestTerm() {
        Queue<WorkerMessage> otherInbox = new ConcurrentLinkedQueue<>();
        LinkServer old = server(Config.empty(), 0, inbox);
        LinkServer current = server(Config.empty(), 0, otherInbox);
        WriterLink link = link(Config.empty(), old.port(), current.port());
        eventually(() -> greets(link, inbox) && greets(link, otherInbox));

        current.send(WRITER, directions(2));
        eventually(() -> directions(2).equals(link.poll()));
        old.send(WRITER, directions(1));
        eventually(() -> directions(1).equals(link.poll()));
        link.sendToLeader(message(1));
        link.sendToAll(message(2));

        eventually(() -> inbox.contains(message(2)) && otherInbox.contains(message(2)));
        assertThat(otherInbox).contains(message(1));
        assertThat(inbox).doesNotContain(message(1));
    }

    @Test
    void aFrontierReportArrivesAsItWasSent() {
        LinkServer server = server(Config.empty(), 0, inbox);
        WriterLink link = link(Config.empty(), server.port());
        eventually(() -> {
            server.send(WRITER, directions(1));
            link.sendToLeader(FrontierFramesTest.REPORT);
            return inbox.contains(FrontierFramesTest.REPORT);
        });
    }

    @Test
    void aLeaderGetsBinaryReports() throws Exception {
        try (ServerSocket leader = new ServerSocket(0, 8, LOOPBACK)) {
            WriterLink link = link(Config.empty(), leader.getLocalPort());
            try (Socket socket = leader.accept()) {
                socket.getOutputStream().write(Frames.encode(new Hello.Answer(Formats.OLDEST_PEER, "c1")));
                socket.getOutputStream().write(Frames.encode(directions(1)));
                eventually(() -> link.poll() != null);
                link.sendToLeader(FrontierFramesTest.REPORT);

                DataInputStream in = new DataInputStream(socket.getInputStream());
                in.skipNBytes(in.readInt());
                byte[] content = {};
                while (content.length == 0) {
                    content = in.readNBytes(in.readInt());
                }
                assertThat(FrontierFrames.isOne(content)).isTrue();
            }
        }
    }

    @Test
    void twoWritersWithOneIdBothHearWhatIsSentToIt() {
        LinkServer server = server(Config.empty(), 0, inbox);
        WriterLink old = link(Config.empty(), server.port());
        eventually(() -> greets(old, inbox));
        WriterLink newcomer = link(Config.empty(), server.port());
        eventually(() -> {
            server.send(WRITER, directions(1));
            return newcomer.poll() != null;
        });

        server.send(WRITER, directions(2));

        eventually(() -> directions(2).equals(old.poll()));
        eventually(() -> directions(2).equals(newcomer.poll()));
    }

    @Test
    void aLateLoopsHeartbeatIsRepeatedButNotForEver() {
        WriterLink link = link(Config.empty(), server(Config.empty(), 0, inbox).port());
        eventually(() -> greets(link, inbox));
        WorkerMessage beat = new WorkerMessage.Heartbeat(
                new Writer(WRITER, "w", 0),
                2,
                2,
                true,
                false,
                0,
                0,
                false,
                false,
                SilentBrokers.NONE,
                List.of(),
                List.of(),
                List.of(),
                Site.UNKNOWN,
                List.of(),
                Map.of(),
                List.of(),
                0,
                0);

        link.sendToAll(beat);

        eventually(() -> Collections.frequency(inbox, beat) > 1);
        assertThat(new HeartbeatEcho(new byte[1], 0).dueAt(HeartbeatEcho.LONGEST.toNanos()))
                .isEmpty();
    }

    @Test
    void aWriterLearnsWhichFormatItsCoordinatorsRead() {
        WriterLink link = link(Config.empty(), server(Config.empty(), 0, inbox).port());

        eventually(() -> greets(link, inbox));

        assertThat(link.coordinatorsFormat()).isEqualTo(Formats.NEWEST);
    }

    @Test
    void aWriterKnowsWhichCoordinatorsItDoesNotReach() {
        LinkServer server = server(Config.empty(), 0, inbox);
        int port = server.port();
        WriterLink link = link(Config.empty(), port);
        eventually(() -> link.unreached().isEmpty());
        assertThat(link.unreachedNames()).isEmpty();

        server.close();

        eventually(() -> !link.unreached().isEmpty());
        assertThat(link.unreached()).singleElement().asString().endsWith(":" + port);
        assertThat(link.unreachedNames()).isEqualTo(Map.of(link.unreached().getFirst(), "c1"));
    }

    @Test
    void aWriterFindsARestartedCoordinator() {
        LinkServer first = server(Config.empty(), 0, inbox);
        int port = first.port();
        WriterLink link = link(Config.empty(), port);
        eventually(() -> greets(link, inbox));
        first.send(WRITER, directions(1));
        eventually(() -> link.hearsLeader(PATIENCE));

        first.close();
        eventually(() -> !link.hearsLeader(PATIENCE));
        Queue<WorkerMessage> again = new ConcurrentLinkedQueue<>();
        server(Config.empty(), port, again);

        eventually(() -> greets(link, again));
    }

    @Test
    void aConnectionThatDoesNotStartWithTheRightHelloIsClosedUnheard() throws IOException {
        LinkServer server = server(Config.empty(), 0, inbox);
        List<byte[]> openings = List.of(
                Frames.encode(new Hello(Hello.VERSION, Token.random().reveal(), "job", WRITER, Formats.NEWEST)),
                Frames.encode(new Hello(Hello.VERSION, TOKEN.reveal(), "another job", WRITER, Formats.NEWEST)),
                Frames.encode(new Hello(Hello.VERSION + 1, TOKEN.reveal(), "job", WRITER, Formats.NEWEST)),
                Frames.encode(new Hello(Hello.VERSION, TOKEN.reveal(), "job", WRITER, Formats.FIFTH)),
                Frames.encode(message(1)),
                new byte[] {0, 0, 0, 0},
                new byte[] {0, 16, 0, 0});
        byte[] next = Frames.encode(message(2));
        for (byte[] opening : openings) {
            try (Socket socket = new Socket(LOOPBACK, server.port())) {
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(opening.length + next.length)
                                .put(opening)
                                .put(next)
                                .array());
                // A slow server may ping before it has read the opening.
                assertThat(new BigInteger(1, socket.getInputStream().readAllBytes()))
                        .isZero();
            }
        }
        assertThat(inbox).isEmpty();
    }

    @Test
    void aCoordinatorThatReadsNothingBlocksNoWriterAndIsDialledAgain() throws IOException {
        try (ServerSocket deaf = new ServerSocket(0, 8, LOOPBACK)) {
            WriterLink link = link(Config.empty(), deaf.getLocalPort());
            Socket first = deaf.accept();
            opened.add(first);
            first.getOutputStream().write(Frames.encode(new Hello.Answer(Formats.NEWEST, "c1")));
            first.getOutputStream().write(Frames.encode(directions(1)));
            eventually(() -> link.poll() != null);
            KeyState large = new KeyState(1, Map.of("value", "x".repeat(100_000)), 0);
            for (int i = 0; i < 1_000; i++) {
                link.sendToAll(large);
            }
            try (Socket second = deaf.accept()) {
                assertThat(second.getInputStream().readNBytes(Integer.BYTES)).hasSize(Integer.BYTES);
            }
        }
    }

    @Test
    void aWriterClosesItsLinkToACoordinatorOfTooEarlyARelease() throws IOException {
        try (ServerSocket old = new ServerSocket(0, 8, LOOPBACK)) {
            WriterLink link = link(Config.empty(), old.getLocalPort());
            byte[] orders = Frames.encode(directions(1));
            for (byte[] answer : List.of(Frames.encode(new Hello.Answer(Formats.FIFTH, "c1")), orders)) {
                try (Socket socket = old.accept()) {
                    socket.getOutputStream()
                            .write(ByteBuffer.allocate(answer.length + orders.length)
                                    .put(answer)
                                    .put(orders)
                                    .array());
                    assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
                }
                assertThat(link.poll()).isNull();
                assertThat(link.unreached()).hasSize(1);
            }
        }
    }

    @Test
    void tlsLinksOnlyToTheCertifiedHost(@TempDir Path dir) throws Exception {
        Config ours = Config.empty().with(Certificates.settings(dir, "127.0.0.1"));
        Config otherHost = Config.empty().with(Certificates.settings(dir, "127.0.0.2"));
        Queue<WorkerMessage> unheard = new ConcurrentLinkedQueue<>();
        List<WriterLink> refused = List.of(
                link(otherHost, server(otherHost, 0, unheard).port()),
                link(otherHost, server(ours, 0, unheard).port()),
                link(Config.empty(), server(ours, 0, unheard).port()));
        WriterLink good = link(ours, server(ours, 0, inbox).port());

        eventually(() -> greets(good, inbox));
        assertThat(Waits.until(
                        Duration.ofSeconds(1),
                        Duration.ofMillis(20),
                        () -> refused.stream().anyMatch(link -> greets(link, unheard))))
                .isFalse();
    }

    @Test
    void aWorkerSaysThatItDoesNotTrustTheCoordinator(@TempDir Path dir) throws Exception {
        Config theirs = Config.empty().with(Certificates.settings(dir, "127.0.0.1"));
        Config ours = Config.empty().with(Certificates.settings(dir, "127.0.0.1"));
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream err = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            link(ours, server(theirs, 0, inbox).port());
            eventually(() -> log.toString(StandardCharsets.UTF_8).contains("The coordinator at"));
        } finally {
            System.setErr(err);
        }
        assertThat(log.toString(StandardCharsets.UTF_8)).contains("not trusted", "Set tls-ca");
    }

    @Test
    void aLinkEndsWithItsTokenAndReturnsWithTheNewOne(@TempDir Path dir) throws IOException {
        Path ours = Files.writeString(dir.resolve("worker"), TOKEN.reveal());
        Path theirs = Files.writeString(dir.resolve("coordinator"), TOKEN.reveal());
        LinkServer server = server(Config.empty(), 0, inbox, tokenIn(theirs));
        LinkClient client = new LinkClient(
                List.of(new InetSocketAddress(LOOPBACK, server.port())), Optional.empty(), tokenIn(ours), "job");
        opened.add(client);
        WriterLink link = client.open(WRITER, () -> {});
        eventually(() -> greets(link, inbox));

        Files.writeString(theirs, Token.random().reveal());
        eventually(() -> inbox.contains(new WorkerMessage.Disconnected(WRITER)));
        inbox.clear();
        Files.writeString(ours, Files.readString(theirs));
        eventually(() -> greets(link, inbox));
    }

    private static Token tokenIn(Path file) {
        return Token.of(Config.empty().with(Map.of("token-file", file.toString())));
    }

    private LinkServer server(Config config, int port, Queue<WorkerMessage> into) {
        return server(config, port, into, TOKEN);
    }

    private LinkServer server(Config config, int port, Queue<WorkerMessage> into, Token token) {
        LinkServer server = new LinkServer(
                "c1",
                new InetSocketAddress(LOOPBACK, port),
                Tls.server(config),
                token,
                "job",
                (_, message) -> into.add(message));
        opened.add(server);
        return server;
    }

    private WriterLink link(Config config, int... ports) {
        List<InetSocketAddress> addresses = IntStream.of(ports)
                .mapToObj(port -> InetSocketAddress.createUnresolved("127.0.0.1", port))
                .toList();
        LinkClient client = new LinkClient(addresses, Tls.client(config), TOKEN, "job");
        opened.add(client);
        return client.open(WRITER, () -> {});
    }

    private static boolean greets(WriterLink link, Queue<WorkerMessage> heard) {
        link.sendToAll(message(0));
        return !heard.isEmpty();
    }

    private static KeyState message(long number) {
        return new KeyState(number, Map.of(), 0);
    }

    private static Directions directions(long term) {
        return new Directions(term, List.of(), false, 1, 1, 1, null, null, null, null, null);
    }

    private static void eventually(BooleanSupplier condition) {
        assertThat(Waits.until(PATIENCE, Duration.ofMillis(10), condition)).isTrue();
    }

    @Test
    void aWriterAwaitsAnElectionForAsLongAsACoordinatorIsLeft() {
        Queue<WorkerMessage> sparesInbox = new ConcurrentLinkedQueue<>();
        LinkServer leader = server(Config.empty(), 0, inbox);
        LinkServer spare = server(Config.empty(), 0, sparesInbox);
        WriterLink link = link(Config.empty(), leader.port(), spare.port());
        eventually(() -> greets(link, inbox) && greets(link, sparesInbox));
        leader.send(WRITER, directions(1));
        eventually(() -> link.hearsLeader(PATIENCE));

        leader.close();
        eventually(() -> !link.hearsLeader(Duration.ofHours(1)));
        assertThat(link.awaitsElection(Duration.ofHours(1))).isTrue();

        spare.close();
        eventually(() -> !link.awaitsElection(Duration.ofHours(1)));
    }
}
