package dev.tidewater.state;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Requests to a server that misbehaves or is strict. A store that fails must never look like a file that is damaged.
@Tag("slow")
class S3ReadTest {
    private static final String CELLS = "8 cells.";
    private static final int LENGTH = CELLS.length();

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<String> paths = new CopyOnWriteArrayList<>();

    S3ReadTest() throws IOException {}

    @BeforeAll
    static void logIn() {
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "testsecret");
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    private void answer(int status, int promisedBytes, int sentBytes) {
        server.createContext("/", exchange -> {
            try (exchange) {
                paths.add(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(status, promisedBytes);
                exchange.getResponseBody().write(new byte[sentBytes]);
                exchange.getResponseBody().flush();
            }
        });
        server.start();
    }

    private CheckpointStore open(String prefix) throws IOException {
        return CheckpointStore.open("s3://bucket/" + prefix + "?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort());
    }

    private void read(String prefix) throws IOException {
        try (CheckpointStore store = open(prefix)) {
            store.read("lane", "file", 100, new byte[LENGTH], LENGTH);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"job", "odd%20job", "jobs//one", "jobs/../one"})
    void theKeyIsAskedForAsItWasWritten(String prefix) throws IOException {
        answer(HTTP_PARTIAL, LENGTH, LENGTH);
        read(prefix);

        assertThat(paths).containsExactly("/bucket/" + URI.create(prefix).getPath() + "/lane/file");
    }

    @Test
    void aBrokenConnectionIsNoShortFile() {
        answer(HTTP_PARTIAL, LENGTH, LENGTH / 2);

        assertThatThrownBy(() -> read("job")).isExactlyInstanceOf(IOException.class);
    }

    /// The first answer is to the cheap read. An error has the SDK ask again, which is the second way to fail.
    @ParameterizedTest
    @ValueSource(strings = {"closed", "broken", "503 broken", "timeout timeout"})
    void longWorkOutlastsARangedReadThatFails(String faults) throws IOException {
        Iterator<String> left = List.of(faults.split(" ")).iterator();
        server.createContext("/", exchange -> {
            try (exchange) {
                switch (left.hasNext() ? left.next() : "none") {
                    case "closed" -> {}
                    case "broken" -> {
                        exchange.sendResponseHeaders(HTTP_PARTIAL, LENGTH);
                        exchange.getResponseBody().write(1);
                        exchange.getResponseBody().flush();
                    }
                    case "503" -> exchange.sendResponseHeaders(HTTP_UNAVAILABLE, -1);
                    case "timeout" -> reply(exchange, HTTP_BAD_REQUEST, "<Error><Code>RequestTimeout</Code></Error>");
                    default -> reply(exchange, HTTP_PARTIAL, CELLS);
                }
            }
        });
        server.start();
        try (CheckpointStore store = new PatientStore(open("job"))) {
            assertThat(cellsFrom(store)).isEqualTo(CELLS);
        }
    }

    /// The first request is never answered, and the store would wait 15 s for it.
    @Test
    void aReadThatHangsIsMadeAgain() throws IOException {
        AtomicInteger requests = new AtomicInteger();
        server.createContext("/", exchange -> {
            if (requests.incrementAndGet() > 1) {
                try (exchange) {
                    reply(exchange, HTTP_PARTIAL, CELLS);
                }
            }
        });
        server.start();
        try (CheckpointStore store = open("job")) {
            assertThat(cellsFrom(store)).isEqualTo(CELLS);
        }
    }

    @Test
    void aServerThatIsSlowForAllIsAskedTwiceOnlyOnce() throws IOException {
        AtomicInteger requests = new AtomicInteger();
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                requests.incrementAndGet();
                LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());
                reply(exchange, HTTP_PARTIAL, CELLS);
            }
        });
        server.start();
        try (CheckpointStore store = open("job")) {
            assertThat(List.of(cellsFrom(store), cellsFrom(store))).containsOnly(CELLS);
        }

        assertThat(requests).hasValueLessThanOrEqualTo(3);
    }

    @Test
    void onlyTheKeysThatTheServerWasTooBusyForAreDeletedAgain() throws IOException {
        List<String> bodies = answerDeletions("SlowDown");
        try (CheckpointStore store = open("job")) {
            store.deleteAll("lane", List.of("one", "two"));
        }

        assertThat(bodies).hasSize(2);
        assertThat(bodies.getLast()).contains("job/lane/two").doesNotContain("job/lane/one");
    }

    @Test
    void aKeyThatMayNotBeDeletedIsNamedAtOnce() throws IOException {
        List<String> bodies = answerDeletions("AccessDenied");
        try (CheckpointStore store = open("job")) {
            assertThatThrownBy(() -> store.deleteAll("lane", List.of("one", "two")))
                    .hasMessageContaining("job/lane/two");
        }

        assertThat(bodies).hasSize(1);
    }

    /// The first answer has this error for the second key. Returns the requests' bodies as they come.
    private List<String> answerDeletions(String code) {
        List<String> bodies = new CopyOnWriteArrayList<>();
        server.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                String error = "<Error><Key>job/lane/two</Key><Code>" + code + "</Code></Error>";
                reply(exchange, HTTP_OK, "<DeleteResult>" + (bodies.size() == 1 ? error : "") + "</DeleteResult>");
            }
        });
        server.start();
        return bodies;
    }

    private static String cellsFrom(CheckpointStore store) throws IOException {
        byte[] cells = new byte[LENGTH];
        store.read("lane", "file", 100, cells, LENGTH);
        return new String(cells, UTF_8);
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
    }

    @Test
    void anErrorsBodyIsNotTakenForTheFile() {
        answer(HTTP_UNAVAILABLE, LENGTH, LENGTH);

        assertThatThrownBy(() -> read("job")).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void aBusyServerIsAskedAgain() throws IOException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        server.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                exchange.sendResponseHeaders(bodies.size() < 3 ? HTTP_UNAVAILABLE : HTTP_OK, -1);
            }
        });
        server.start();
        try (CheckpointStore store = open("job")) {
            store.put("lane", "file", out -> out.write("cells".getBytes(UTF_8)));
        }

        assertThat(bodies).containsExactly("cells", "cells", "cells");
    }

    @Test
    void deletingManyFilesSendsTheDigestThatServersDemand() throws IOException {
        List<String> digests = new CopyOnWriteArrayList<>();
        server.createContext("/", exchange -> {
            try (exchange) {
                digests.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(HTTP_OK, 0);
                exchange.getResponseBody().write("<DeleteResult/>".getBytes(UTF_8));
            }
        });
        server.start();
        try (CheckpointStore store = open("job")) {
            store.deleteAll("lane", List.of("one", "two"));
        }

        assertThat(digests).hasSize(1);
    }

    @Test
    void aWholeFileIsNotTakenForTheRangeThatWasAskedFor() {
        answer(HTTP_OK, 200, 200);

        assertThatThrownBy(() -> read("job")).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void aShortAnswerIsAShortFile() {
        answer(HTTP_PARTIAL, LENGTH / 2, LENGTH / 2);

        assertThatThrownBy(() -> read("job")).isInstanceOf(EOFException.class);
    }
}
