package dev.tidewater.broker;

import static dev.tidewater.broker.Patience.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Real brokers lose disks, and Kafka's own clients look for what was acknowledged.
@Tag("slow")
class LostDiskTest {
    private static final String TOPIC = "events";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final List<String> acknowledged = new ArrayList<>();
    private LocalBrokers brokers;

    @BeforeEach
    void start() throws Exception {
        found(dir, 3, Map.of());
    }

    private void foundAnew(Duration fetchTimeout) throws Exception {
        brokers.close();
        found(
                dir.resolve("anew"),
                3,
                Map.of("controller.quorum.fetch.timeout.ms", Long.toString(fetchTimeout.toMillis())));
    }

    private void found(Path folder, int count, Map<String, String> settings) throws Exception {
        brokers = LocalBrokers.start(folder, count, settings);
        try (Admin admin = Admin.create(client())) {
            await(() -> admin.describeCluster().nodes().get().size() == count);
            for (int id = 0; id < count; id++) {
                Path own = brokers.broker(id).dir();
                await(() -> !LocalBroker.isLacking(own));
            }
            NewTopic topic = new NewTopic(TOPIC, Map.of(0, List.of(count - 3, count - 2, count - 1)))
                    .configs(Map.of("flush.messages", "1"));
            admin.createTopics(List.of(topic)).all().get();
        }
    }

    @AfterEach
    void stop() {
        brokers.close();
    }

    @Test
    void theOnlyGoodCopyOutlastsAStaleBrokerAndAnEmptyOrOldDisk() throws Exception {
        write();
        brokers.pause(2);
        write();
        brokers.kill(1);
        Files.move(data(1), dir.resolve("old"));
        brokers.pause(0);
        brokers.resume(2);
        brokers.launch(1);
        assertThat(reasonToWait(1)).contains("[0] do not answer", "disk of broker 1 is empty");
        brokers.resume(0);
        brokers.startStopped();
        write();
        assertThat(read()).isEqualTo(acknowledged);

        // All go down. Of the two that come back first, one has an empty disk and the other an old one.
        await(() -> size(2) == size(1)
                && size(2) == size(0)
                && !LocalBroker.isLacking(brokers.broker(1).dir()));
        long emptiedAt = new Peer(doors().get(1)).report().metadata().offset();
        await(() -> new Peer(doors().get(2)).report().metadata().offset() >= emptiedAt);
        IntStream.range(0, 3).forEach(brokers::kill);
        Utils.delete(data(0).toFile());
        Utils.delete(data(1).toFile());
        Files.move(dir.resolve("old"), data(1));
        brokers.launch(0);
        brokers.launch(1);
        assertThat(reasonToWait(1)).contains("[2] do not answer");
        brokers.launch(2);
        reasonToWait(2, "broker 0 is empty. The disk of broker 1 is older");
        await(() -> Waivers.send(doors(), Set.of(0, 1)).size() == 3);
        brokers.startStopped();
        write();
        assertThat(read()).isEqualTo(acknowledged);
    }

    /// No registration shows that the old disk is old, since its broker did not restart after the copy was made.
    @Test
    void anOldDiskAndAnEmptyOneWaitBesideALaggingThird() throws Exception {
        write();
        brokers.kill(2);
        Report lagging = new Report(
                "", false, null, new Disk(List.of(data(2)), data(2)).metadata().end(), 0, 0, Set.of());
        write();
        await(() -> lagging.stoppedBefore(new Peer(doors().get(0)).report()));
        copyToOld(0);
        write();
        for (int id = 0; id < 2; id++) {
            brokers.kill(id);
            Files.move(data(id), dir.resolve("right-" + id));
        }
        Files.move(dir.resolve("old"), data(0));
        IntStream.range(0, 3).forEach(brokers::launch);
        reasonToWait(0, "go-on-without 1 2'");

        for (int id = 0; id < 2; id++) {
            brokers.kill(id);
            Utils.delete(data(id).toFile());
            Files.move(dir.resolve("right-" + id), data(id));
        }
        brokers.startStopped();
        write();
        assertThat(read()).isEqualTo(acknowledged);
    }

    /// Until it is in sync, it must not count as a witness beside a second disk that is lost.
    @Test
    void aDiskThatIsOlderThanTheLeaderRemembersIsMarkedAndHeals() throws Exception {
        foundAnew(Duration.ofSeconds(30)); // So that a loaded machine causes no election.
        write();
        int leader = leader();
        int follower = (leader + 1) % 3;
        brokers.kill(follower);
        assertThat(isMarkedAtItsStart(follower)).as("a whole disk is marked").isFalse();
        write();
        await(() -> KafkaCalls.view(clients(leader)).live().contains(follower));
        copyToOld(follower);
        long copied = new Peer(doors().get(follower)).report().metadata().offset();
        write();
        await(() -> KafkaCalls.quorum(doors().get(leader)).orElseThrow().ends().getOrDefault(follower, 0L) > copied);
        brokers.kill(follower);
        Utils.delete(data(follower).toFile());
        Files.move(dir.resolve("old"), data(follower));
        assertThat(isMarkedAtItsStart(follower)).as("the old disk is marked").isTrue();
        await(() -> !LocalBroker.isLacking(brokers.broker(follower).dir()));
        assertThat(read()).isEqualTo(acknowledged);
    }

    @Test
    void aFormerLeadersOldDiskIsMarkedAfterTheElectionAndHeals() throws Exception {
        write();
        int former = leader();
        copyToOld(former);
        long copied = new Peer(doors().get(former)).report().metadata().offset();
        write();
        Peer other = new Peer(doors().get((former + 1) % 3));
        await(() -> other.lastSeen().offsets().getOrDefault(former, 0L) >= copied);
        brokers.kill(former);
        Utils.delete(data(former).toFile());
        Files.move(dir.resolve("old"), data(former));
        assertThat(isMarkedAtItsStart(former)).as("the old disk is marked").isTrue();
        await(() -> !LocalBroker.isLacking(brokers.broker(former).dir()));
        assertThat(read()).isEqualTo(acknowledged);
    }

    @Test
    void theOldDiskOfABrokerThatIsNoControllerIsMarkedAndHeals() throws Exception {
        brokers.close();
        found(dir.resolve("anew"), 4, Map.of());
        write();
        brokers.kill(3);
        assertThat(isMarkedAtItsStart(3)).as("a whole disk is marked").isFalse();
        await(() -> KafkaCalls.view(clients(3)).isInSync(3));
        copyToOld(3);
        long copied = new Peer(doors().get(3)).report().metadata().offset();
        write();
        await(() -> new Peer(doors().get(0)).lastSeen().offsets().getOrDefault(3, 0L) >= copied);
        brokers.kill(3);
        Utils.delete(data(3).toFile());
        Files.move(dir.resolve("old"), data(3));
        assertThat(isMarkedAtItsStart(3)).as("the old disk is marked").isTrue();
        await(() -> !LocalBroker.isLacking(brokers.broker(3).dir()));
        assertThat(read()).isEqualTo(acknowledged);
    }

    @Test
    void threeSoundDisksStartThoughTheLeaderWentOnAloneForLong() throws Exception {
        foundAnew(Duration.ofSeconds(6));
        int leader = leader();
        IntStream.range(0, 3).filter(id -> id != leader).forEach(brokers::kill);
        await(() -> KafkaCalls.quorum(doors().get(leader)).isEmpty());
        brokers.kill(leader);
        IntStream.range(0, 3).forEach(brokers::launch);
        Path waiting = brokers.broker(leader).dir().resolve("waiting");
        await(() -> brokers.isListening(leader) || Notes.read(waiting).contains("Only broker"));
        assertThat(Notes.read(waiting)).doesNotContain("Only broker");
        brokers.startStopped();
    }

    @Test
    void twoBrokersWaitForTheThirdUntilAnOperatorGoesOnWithoutIt() throws Exception {
        write();
        IntStream.range(0, 3).forEach(brokers::kill);
        brokers.launch(1);
        brokers.launch(2);
        reasonToWait(1, "go-on-without 0'");
        await(() -> Waivers.send(doors(), Set.of(0)).size() == 2);
        await(() -> brokers.isListening(1) && brokers.isListening(2));
        write();
        assertThat(read()).isEqualTo(acknowledged);
        await(() -> new Peer(doors().get(1)).report().waived().isEmpty());
    }

    @Test
    void twoBrokersStartWhileTheThirdIsWrittenToAndADamagedDiskIsGivenUp() throws Exception {
        write();
        Map<String, Object> hasty = new HashMap<>(client());
        hasty.putAll(Map.of("acks", "1", "enable.idempotence", false, "linger.ms", 0));
        try (var producer = new KafkaProducer<>(hasty, new StringSerializer(), new StringSerializer());
                ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
            var _ = load.scheduleWithFixedDelay(
                    () -> {
                        var _ = producer.send(new ProducerRecord<>(TOPIC, "hasty"));
                    },
                    0,
                    1,
                    TimeUnit.MILLISECONDS);
            brokers.kill(1);
            brokers.kill(2);
            Files.write(data(2).resolve(PARTITION + "/partition.metadata"), new byte[0]);
            brokers.launch(1);
            brokers.launch(2);
            assertThat(reasonToWait(1, "broker 2 had a damaged folder")).contains("go-on-without 2'");
            await(() -> Waivers.send(doors(), Set.of(2)).size() == 3);
            brokers.startStopped();
        }
        write();
        assertThat(read()).filteredOn(value -> !value.equals("hasty")).isEqualTo(acknowledged);
    }

    private void copyToOld(int id) throws IOException {
        brokers.pause(id);
        try (Stream<Path> files = Files.walk(data(id))) {
            for (Path file : files.toList()) {
                Files.copy(file, dir.resolve("old").resolve(data(id).relativize(file)));
            }
        }
        brokers.resume(id);
    }

    private boolean isMarkedAtItsStart(int id) throws Exception {
        brokers.launch(id);
        AtomicBoolean marked = new AtomicBoolean();
        await(() -> {
            marked.compareAndSet(false, LocalBroker.isLacking(brokers.broker(id).dir()));
            return brokers.isListening(id);
        });
        return marked.get();
    }

    /// Of the controllers.
    private int leader() throws Exception {
        AtomicInteger id = new AtomicInteger();
        await(() -> KafkaCalls.quorum(doors().get(id.updateAndGet(last -> (last + 1) % 3)))
                .isPresent());
        return id.get();
    }

    private InetSocketAddress clients(int id) {
        LocalBroker.Endpoint own = brokers.broker(id).cluster().get(id);
        return new InetSocketAddress(own.host(), own.port());
    }

    private List<InetSocketAddress> doors() {
        return brokers.broker(0).cluster().stream()
                .map(each -> new InetSocketAddress(each.host(), each.controllerPort()))
                .toList();
    }

    private String reasonToWait(int id) throws Exception {
        return reasonToWait(id, "do not answer");
    }

    private String reasonToWait(int id, String part) throws Exception {
        Path file = brokers.broker(id).dir().resolve("waiting");
        await(() -> brokers.isListening(id)
                || (Files.exists(file) && Files.readString(file).contains(part)));
        assertThat(brokers.isListening(id)).as("broker %d answers clients", id).isFalse();
        return Files.readString(file);
    }

    private void write() throws InterruptedException, ExecutionException {
        List<String> values = IntStream.range(acknowledged.size(), acknowledged.size() + 500)
                .mapToObj(Integer::toString)
                .toList();
        try (var producer = new KafkaProducer<>(client(), new StringSerializer(), new StringSerializer())) {
            for (Future<?> sent : values.stream()
                    .map(value -> producer.send(new ProducerRecord<>(TOPIC, value)))
                    .toList()) {
                sent.get();
            }
        }
        acknowledged.addAll(values);
    }

    private List<String> read() throws Exception {
        List<String> values = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(client(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seekToBeginning(List.of(PARTITION));
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(each -> values.add(each.value()));
                return values.contains(acknowledged.getLast());
            });
        }
        return values;
    }

    /// A paused broker accepts connections, so clients must soon try another.
    private Map<String, Object> client() {
        return Map.of(
                "bootstrap.servers", brokers.bootstrap(),
                "request.timeout.ms", 5_000,
                "socket.connection.setup.timeout.ms", 500,
                "metadata.max.age.ms", 500);
    }

    private Path data(int id) {
        return brokers.broker(id).dir().resolve("data");
    }

    private long size(int id) throws IOException {
        try (Stream<Path> files = Files.list(data(id).resolve(PARTITION.toString()))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
