package dev.tidewater.broker;

import static dev.tidewater.broker.Patience.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A real broker has the only copy of a log, with four segments of two records.
@Tag("slow")
class LoneBrokerTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @TempDir
    Path dir;

    private LocalBrokers brokers;

    @BeforeEach
    void fill() throws Exception {
        brokers = LocalBrokers.start(dir, 1);
        try (Admin admin = Admin.create(client());
                var producer = new KafkaProducer<>(client(), new StringSerializer(), new StringSerializer())) {
            NewTopic topic = new NewTopic(PARTITION.topic(), 1, (short) 1).configs(Map.of("segment.ms", "1000"));
            admin.createTopics(List.of(topic)).all().get();
            long firstMs = System.currentTimeMillis() - 600_000;
            for (int i = 0; i < 8; i++) {
                producer.send(new ProducerRecord<>(PARTITION.topic(), 0, firstMs + i / 2 * 60_000L, "k", "v"))
                        .get();
            }
        }
    }

    @AfterEach
    void stop() {
        brokers.close();
    }

    @Test
    void itWaitsUntilLostSegmentsArePutBack() throws Exception {
        brokers.kill(0);
        List<Path> segments = List.of(segment(0), segment(6));
        for (Path file : segments) {
            Files.move(file, dir.resolve(file.getFileName()));
        }
        assertThat(reasonToWait()).contains(segment(0) + " (offsets 0 to 1)", segment(6) + " (offsets 6 and later)");
        brokers.kill(0);
        assertThat(reasonToWait()).as("at the next start").contains("offsets 0 to 1");
        brokers.kill(0);
        for (Path file : segments) {
            Files.move(dir.resolve(file.getFileName()), file);
        }
        assertThat(readAfterStart()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
    }

    @Test
    void oneCommandGivesUpOneLossForGood() throws Exception {
        brokers.kill(0);
        Files.delete(segment(2));
        byte[] whole = Files.readAllBytes(segment(4));
        Files.write(segment(4), Arrays.copyOf(whole, whole.length - 1));
        assertThat(reasonToWait()).contains("offsets 2 to 3", "offsets 4 to 5", "'tidewater go-on-without 0'");
        goOnWithout();
        assertThat(readAfterStart()).containsExactly(0L, 1L, 4L, 6L, 7L);
        brokers.kill(0);
        assertThat(readAfterStart()).containsExactly(0L, 1L, 4L, 6L, 7L);
        brokers.kill(0);
        Files.delete(segment(0));
        assertThat(reasonToWait()).contains("offsets 0 to 3").doesNotContain("offsets 4");
    }

    @Test
    void withoutAListAGapIsNamedAndGivenUpOnce() throws Exception {
        brokers.kill(0);
        Files.delete(segment(2).resolveSibling(SegmentList.FILE));
        Files.delete(segment(2));
        assertThat(reasonToWait()).contains(segment(2) + " (offsets 2 to 3)");
        goOnWithout();
        assertThat(readAfterStart()).containsExactly(0L, 1L, 4L, 5L, 6L, 7L);

        brokers.kill(0);
        assertThat(readAfterStart()).containsExactly(0L, 1L, 4L, 5L, 6L, 7L);
    }

    @Test
    void aBadBatchIsNamedAndGivenUpOnce() throws Exception {
        brokers.kill(0);
        byte[] bytes = Files.readAllBytes(segment(2));
        bytes[bytes.length - 1] ^= 1;
        Files.write(segment(2), bytes);
        assertThat(reasonToWait()).contains(segment(2) + " (offsets 3 to 3: a batch is damaged)");
        goOnWithout();
        assertThat(readAfterStart()).containsExactly(0L, 1L, 2L, 4L, 5L, 6L, 7L);

        brokers.kill(0);
        assertThat(readAfterStart()).containsExactly(0L, 1L, 2L, 4L, 5L, 6L, 7L);
        assertThat(segment(2).resolveSibling("tidewater-damaged-3")).hasBinaryContent(bytes);
    }

    @Test
    void aLostFolderIsNamedAndGivenUp() throws Exception {
        LogFiles log = new LogFiles(segment(0).resolveSibling(""));
        await(() -> log.highWatermark() == 8);
        brokers.kill(0);
        Files.move(log.dir(), dir.resolve("lost"));
        assertThat(reasonToWait()).contains(log.dir() + " (offsets 0 and later)");
        goOnWithout();
        brokers.startStopped();
        await(() -> Files.exists(log.dir()));
    }

    @Test
    void aTrimIsNoLoss() throws Exception {
        try (Admin admin = Admin.create(client())) {
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(4)))
                    .all()
                    .get();
        }
        await(() -> !Files.exists(segment(2)));
        brokers.kill(0);
        assertThat(readAfterStart()).containsExactly(4L, 5L, 6L, 7L);
    }

    private void goOnWithout() throws Exception {
        LocalBroker.Endpoint own = brokers.broker(0).cluster().getFirst();
        var door = new InetSocketAddress(own.host(), own.controllerPort());
        await(() -> brokers.isListening(0)
                || !Waivers.send(List.of(door), Set.of(0)).isEmpty());
    }

    private String reasonToWait() throws Exception {
        Path file = brokers.broker(0).dir().resolve(LocalBroker.WAITING_FILE);
        Disk.delete(file);
        brokers.launch(0);
        await(() -> brokers.isListening(0) || Notes.read(file).endsWith("missing."));
        assertThat(brokers.isListening(0)).as("the broker answers clients").isFalse();
        return Notes.read(file);
    }

    private List<Long> readAfterStart() throws Exception {
        brokers.startStopped();
        List<Long> offsets = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(client(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seekToBeginning(List.of(PARTITION));
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(each -> offsets.add(each.offset()));
                return offsets.contains(7L);
            });
        }
        return offsets;
    }

    private Map<String, Object> client() {
        return Map.of("bootstrap.servers", brokers.bootstrap());
    }

    private Path segment(long base) {
        return brokers.broker(0).dir().resolve("data/%s/%020d.log".formatted(PARTITION, base));
    }
}
