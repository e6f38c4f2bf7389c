package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.adoption.SinkCopiers;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.kafka.ConsumerGroup;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@SuppressWarnings("NullAway.Init")
class ExistingTopicsTest {
    private static final int PARTITIONS = 5;

    private static LocalBrokers brokers;
    private static Topics kafka;
    private static Map<String, Object> client;

    private record Writing(String name, String topic, boolean adopts) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            var sink = flow.source(name + "-in", text, text).sink(topic, value -> value, text);
            if (adopts) {
                sink.adopt();
            }
        }

        Layout layout(int lanes) {
            return new Layout(Flow.graphOf(this, Map.of()), new JobSpec(lanes, lanes, 1, 1, "secret", Map.of()));
        }
    }

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        brokers = LocalBrokers.start(dir, 1);
        kafka = Topics.open(new KafkaConfig(brokers.bootstrap()));
        client = Map.of("bootstrap.servers", brokers.bootstrap());
        try (Admin admin = Admin.create(client)) {
            admin.createTopics(List.of(
                            new NewTopic("out", PARTITIONS, (short) 1).configs(Map.of("retention.ms", "-1")),
                            new NewTopic("wide", 12, (short) 1),
                            new NewTopic("narrow", 1, (short) 1).configs(Map.of("max.message.bytes", "5000")),
                            new NewTopic("feed", 2, (short) 1)))
                    .all()
                    .get();
        }
    }

    @AfterAll
    static void stop() {
        kafka.close();
        brokers.close();
    }

    private static KafkaProducer<String, String> producer() {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", brokers.bootstrap(), "max.in.flight.requests.per.connection", 1);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static void check(Writing job) {
        TopicClaims.checkFree(kafka, job.layout(2), List.of());
    }

    @Test
    void aTopicThatCouldNotGetAllOutputInItsPlaceIsRefused() {
        assertThatThrownBy(() -> check(new Writing("a", "wide", false)))
                .hasMessageContainingAll("would use only 2", "adopt()");
        assertThatThrownBy(() -> check(new Writing("a", "narrow", true)))
                .hasMessageContaining("max.message.bytes is 5000");
        check(new Writing("a", "wide", true));
    }

    @Test
    void aBridgeStartsOnlyAtOffsetsThatItsTopicHolds() {
        try (var producer = producer()) {
            IntStream.range(0, 6).forEach(index -> {
                var _ = producer.send(new ProducerRecord<>("feed", index % 2, "key", "value"));
            });
        }
        ConsumerGroup group = new ConsumerGroup(kafka, "former");
        assertThatThrownBy(() -> GroupStart.of(kafka, "feed", "former")).hasMessageContaining("has no offsets in feed");

        group.commit(Map.of(new Partition("feed", 1), 4L));
        assertThatThrownBy(() -> GroupStart.of(kafka, "feed", "former")).hasMessageContaining("holds only 0 to 3");

        group.commit(Map.of(new Partition("feed", 1), 2L));
        assertThat(GroupStart.of(kafka, "feed", "former")).containsExactly(0L, 2L);
    }

    @Test
    void aSuccessorGoesOnBehindTheLastCopyOfAWorkerThatHasStopped() {
        Writing job = new Writing("bank", "out", true);
        Layout layout = job.layout(1);
        AdoptedSink sink = layout.adoptedSinks().getFirst();
        new TopicSetup(kafka).create(layout, Durability.REPLICATED);
        KafkaConfig config = new KafkaConfig(brokers.bootstrap()).withCompactable(layout.compactableTopics());
        Set<Partition> all = Set.of(sink.staged(0));

        // The first one's clock stands still, so it records no position beyond its first.
        try (KafkaLog firstLog = KafkaLog.open(config);
                SinkCopiers first = new SinkCopiers(firstLog, sink, new SteppingClock(0, new AtomicLong()), null);
                KafkaLog secondLog = KafkaLog.open(config);
                SinkCopiers second =
                        new SinkCopiers(secondLog, sink, new SteppingClock(2_000_000, new AtomicLong()), null)) {
            stage(sink, 0, 100);
            drive(firstLog, first, all, () -> hasCopied(firstLog, sink, 100));
            stage(sink, 100, 200);
            assertThatThrownBy(() -> AdoptedSinks.demandCopied(kafka, layout, job.layout(2)))
                    .hasMessageContaining("yet to be copied");

            drive(secondLog, second, all, () -> hasCopied(secondLog, sink, 100));
            drive(secondLog, second, Set.of(), second::isIdle);
            drive(firstLog, first, all, () -> first.failure() != null);
        }

        AdoptedSinks.demandCopied(kafka, layout, job.layout(2));
        assertThat(AdoptedSinks.neededFrom(kafka, layout)).containsEntry(sink.staged(0), 200L);
        assertThat(timestampsOfCopies())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 200).boxed().toList());
    }

    /// It moves only when it is read, so a slow machine runs into no time-out.
    private record SteppingClock(long stepNs, AtomicLong readNs) implements Clock {
        @Override
        public long nowNs() {
            return readNs.addAndGet(stepNs);
        }

        @Override
        public long wallMs() {
            return 0;
        }
    }

    private static void stage(AdoptedSink sink, int from, int to) {
        try (var producer = producer()) {
            for (int number = from; number < to; number++) {
                ByteWriter position = new ByteWriter();
                OutputPosition.write(position, 0, 0, 1, number, number, 0);
                var record = new ProducerRecord<>(sink.staged(), "k" + number % 20, "" + number);
                record.headers().add(OutputPosition.HEADER, position.toArray());
                var _ = producer.send(record);
            }
        }
    }

    private static void drive(KafkaLog log, SinkCopiers copiers, Set<Partition> wanted, BooleanSupplier isDone) {
        log.await("the copier", Duration.ofMinutes(5), () -> {
            var _ = copiers.doWork(wanted);
            return isDone.getAsBoolean();
        });
    }

    private static boolean hasCopied(KafkaLog log, AdoptedSink sink, int count) {
        return sink.targets(PARTITIONS).stream()
                        .mapToLong(target -> log.appender(target).acknowledged())
                        .sum()
                >= count;
    }

    /// Each has to be its record's value too, and in its key's partition.
    private static List<Long> timestampsOfCopies() {
        List<Long> found = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> all = IntStream.range(0, PARTITIONS)
                    .mapToObj(index -> new TopicPartition("out", index))
                    .toList();
            consumer.assign(all);
            consumer.seekToBeginning(all);
            Map<TopicPartition, Long> ends = consumer.endOffsets(all);
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100)).forEach(copy -> {
                    assertThat(copy.partition())
                            .isEqualTo(Utils.toPositive(Utils.murmur2(copy.key().getBytes(UTF_8))) % PARTITIONS);
                    assertThat(copy.value()).isEqualTo("" + copy.timestamp());
                    found.add(copy.timestamp());
                });
            }
        }
        return found;
    }
}
