package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What Kafka adds to the contract.
@Tag("slow")
class KafkaLogTest extends OnSharedBrokers {
    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void readsAStockProducersBatchesFromTheMiddle(String codec) throws Exception {
        Partition partition = rig.partition();
        List<String> values = Rig.numbers(30_000);
        KafkaProducer<String, String> producer =
                rig.stockProducer(Map.of("compression.type", codec, "batch.size", 500_000, "linger.ms", 100));
        List<? extends Future<?>> sent = values.stream()
                .map(value -> producer.send(new ProducerRecord<>(partition.topic(), 0, "key", value)))
                .toList();
        sent.getLast().get();
        assertThat(rig.readAll(rig.open(), partition, 123)).isEqualTo(values.subList(123, values.size()));
    }

    @Test
    void aSinksOutputIsCompressedIfAsked() {
        Partition partition = rig.partition();
        KafkaLog log = rig.open(brokers.config.withProperty(KafkaConfig.COMPRESSION, "zstd"));
        log.appender(partition).guard(() -> CompletableFuture.completedFuture(null));
        List<String> values = Collections.nCopies(500, "x".repeat(1_000));
        rig.write(log, partition, values.toArray(String[]::new));

        LogReader reader = log.read(partition, 0, Isolation.COMMITTED);
        rig.await(() -> log.fetchedBytes() > 0);
        assertThat(log.fetchedBytes()).isLessThan(50_000);
        assertThat(rig.readTo(reader, values.size())).isEqualTo(values);
    }

    @Test
    void gatheredBurstsArriveWholeAndInOrder() {
        List<Partition> partitions = rig.partitions(3);
        KafkaLog log = rig.open();
        List<Appender> appenders = partitions.stream().map(log::appender).toList();
        List<String> values = Rig.numbers(150_000);
        appenders.forEach(Appender::gather);
        for (List<String> burst : List.of(values.subList(0, 100_000), values.subList(100_000, values.size()))) {
            appenders.forEach(appender -> burst.forEach(value -> Rig.append(appender, value)));
            rig.await(() -> appenders.getFirst().acknowledged() > 0);
        }
        rig.await(() -> appenders.stream().allMatch(appender -> appender.acknowledged() == values.size()));

        assertThat(appenders).allMatch(appender -> appender.backlogBytes() == 0);
        partitions.forEach(
                partition -> assertThat(rig.readAll(log, partition, 0)).isEqualTo(values));
    }

    @Test
    void aReaderThatGathersTakesItsRecordsFromAnothersFetches() {
        Partition partition = rig.partition();
        KafkaLog writer = rig.open();
        KafkaLog log = rig.open();
        LogReader prompt = log.read(partition, 0, Isolation.COMMITTED);
        LogReader gathering = log.read(partition, 0, Isolation.COMMITTED);
        List<String> values = Rig.numbers(20);
        List<String> overheard = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            rig.write(writer, partition, values.get(i));
            assertThat(rig.readTo(prompt, i + 1)).containsExactly(values.get(i));
            overheard.addAll(rig.readTo(gathering, i + 1));
            // By now both have their connections. It would next ask for itself long after the test has failed.
            gathering.gather(i < 3 ? 0 : Duration.ofHours(1).toMillis());
        }
        assertThat(overheard).isEqualTo(values);
    }

    @Test
    void readersThatStandStillHoldLittleAndDelayNoOther() {
        Partition partition = rig.partition();
        KafkaLog log = rig.open(brokers.config.withProperty(KafkaConfig.FETCH_BUFFER_BYTES, "2000000"));
        List<String> values = Collections.nCopies(2000, "x".repeat(10_000));
        rig.write(log, partition, values.toArray(String[]::new));
        List<LogReader> still = IntStream.range(0, 20)
                .mapToObj(_ -> log.read(partition, 0, Isolation.COMMITTED))
                .toList();
        rig.await(() -> still.stream().allMatch(reader -> reader.peek() != null));

        assertThat(rig.readAll(log, partition, 0)).isEqualTo(values);
        assertThat(log.fetchedBytes()).as("a batch or so each, of 20 MB each").isLessThan(25_000_000);
        assertThat(log.stalledMs()).isZero();
        still.forEach(LogReader::close);
        assertThat(log.fetchedBytes()).isZero();
    }

    @Test
    void manyPartitionsWithBatchesLargerThanTheirShareAllAdvance() {
        List<Partition> partitions = rig.partitions(12);
        KafkaLog log = rig.open(brokers.config.withProperty(KafkaConfig.FETCH_BUFFER_BYTES, "100000"));
        List<String> values =
                Rig.numbers(8).stream().map(number -> number.repeat(300_000)).toList();
        partitions.forEach(partition -> values.forEach(value -> Rig.append(log.appender(partition), value)));
        List<LogReader> readers = partitions.stream()
                .map(partition -> log.read(partition, 0, Isolation.COMMITTED))
                .toList();
        readers.forEach(reader -> assertThat(rig.readTo(reader, values.size())).isEqualTo(values));
    }

    @Test
    @Timeout(60)
    void wakeupEndsAPoll() {
        KafkaLog log = rig.open();
        CompletableFuture<Void> woken =
                CompletableFuture.runAsync(log::wakeup, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
        log.poll(Long.MAX_VALUE);
        woken.join();
        log.wakeup();
        log.poll(Long.MAX_VALUE);
        assertThat(log.failure()).isNull();
    }

    @Test
    void aTopicThatIsMadeAgainStopsItsReadersAndWriters() throws Exception {
        Partition partition = rig.partition();
        KafkaConfig recorded =
                brokers.config.withTopics(Map.of(partition.topic(), brokers.topics.identify(partition.topic())));
        KafkaLog log = rig.open();
        rig.write(log, partition, "old");
        LogReader reader = log.read(partition, 0, Isolation.COMMITTED);
        assertThat(rig.readTo(reader, 1)).containsExactly("old");
        rig.freeze(log);
        brokers.admin.deleteTopics(List.of(partition.topic())).all().get();
        brokers.setup.create(List.of(new Topic(partition.topic(), 1, Topic.Use.SINK)), Durability.REPLICATED);
        rig.write(rig.open(), partition, "new", "newer");
        rig.thaw(log);

        assertGap(reader, "made again");
        assertThat(rig.tryWrite(log, partition, "lost")).isFalse();
        assertThat(log.failure()).contains("made again");
        assertGap(rig.open(recorded).read(partition, 0, Isolation.COMMITTED), "made again");
        try (Topics topics = Topics.open(recorded)) {
            assertThatThrownBy(() -> new TopicTrimmer(topics).trim(Map.of(partition, 1L)))
                    .isInstanceOf(LogGapException.class);
        }
        assertThat(rig.readAll(rig.open(), partition, 0)).containsExactly("new", "newer");
    }

    @Test
    void aTopicThatIsGivenMorePartitionsStopsItsReaders() throws Exception {
        Partition partition = rig.partition();
        LogReader reader = rig.open().read(partition, 0, Isolation.COMMITTED);
        rig.await(reader::atEnd);
        brokers.admin
                .createPartitions(Map.of(partition.topic(), NewPartitions.increaseTo(2)))
                .all()
                .get();
        assertGap(reader, "more partitions");
    }

    @Test
    void aTopicThatMayGrowIsReadInItsOldAndNewPartitions() throws Exception {
        Partition old = rig.partition();
        Partition added = new Partition(old.topic(), 1);
        KafkaConfig recorded = brokers.config
                .withTopics(Map.of(old.topic(), brokers.topics.identify(old.topic())))
                .withGrowing(Set.of(old.topic()));
        brokers.admin
                .createPartitions(Map.of(old.topic(), NewPartitions.increaseTo(2)))
                .all()
                .get();
        KafkaLog log = rig.open(recorded);
        rig.await(() -> log.partitions(old.topic()) == 2);
        rig.write(log, old, "old");
        rig.write(log, added, "added");
        assertThat(rig.readAll(log, old, 0)).containsExactly("old");
        assertThat(rig.readAll(log, added, 0)).containsExactly("added");
    }

    @Test
    void badSettingsAreRefusedByName() {
        assertThatThrownBy(() -> KafkaLog.open(new KafkaConfig("no-port"))).hasMessageContaining("'no-port'");
        assertThatThrownBy(() -> KafkaLog.open(brokers.config.withProperty(KafkaConfig.LINGER_US, "soon")))
                .hasMessageContaining(KafkaConfig.LINGER_US);
        assertThat(brokers.config.withProperty("ssl.key.password", "secret").toString())
                .doesNotContain("secret");
    }

    private void assertGap(LogReader reader, String message) {
        assertThatThrownBy(() -> rig.await(() -> reader.peek() != null))
                .isInstanceOf(LogGapException.class)
                .hasMessageContaining(message);
    }
}
