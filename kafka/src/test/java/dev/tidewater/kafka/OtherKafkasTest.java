package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.kafka.ScriptedBroker.Belief;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/// Open bugs that show only on brokers other than Tidewater's own.
class OtherKafkasTest {
    private static final Partition PARTITION = new Partition(ScriptedBroker.TOPIC, 0);
    private static final Belief BELIEF = new Belief(0, 4, List.of(0), 1, 1);
    /// To withhold a verdict is right. A wrong one comes long before this.
    private static final long PATIENCE_NS = 20 * LoopTime.SECOND;

    private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();

    @Test
    void aSoundBrokerDoesNotVouchForASilentOne() throws IOException {
        try (ScriptedBroker sound = new ScriptedBroker(cluster, BELIEF);
                ScriptedBroker silent = new ScriptedBroker(cluster, BELIEF)) {
            cluster.addAll(List.of(sound, silent));
            silent.admission = new CompletableFuture<>();
            KafkaConfig config = new KafkaConfig(sound.address(), Map.of("request.timeout.ms", "400"));
            try (Network network = new Network(config, new LoopTime())) {
                Routes routes = new Routes(config, network);
                run(network, () -> {
                    routes.step();
                    return !routes.brokersById().isEmpty();
                });
                assertThat(routes.brokersById()).hasSize(2);
                MarkerDefect defect = new MarkerDefect(routes, network.time);

                run(network, () -> defect.verdict() != MarkerDefect.Verdict.UNKNOWN);

                assertThat(defect.verdict())
                        .as("the verdict while a broker has never answered")
                        .isNotEqualTo(MarkerDefect.Verdict.ABSENT);
            } finally {
                silent.admission.complete(null);
            }
        }
    }

    /// The clock stands still for the verdict, so no round of questions can fall due.
    @Test
    void aBrokerThatReturnsIsAskedForItsVersionAtOnce() throws IOException {
        try (ScriptedBroker steady = new ScriptedBroker(cluster, BELIEF);
                ScriptedBroker returning = new ScriptedBroker(cluster, BELIEF)) {
            cluster.addAll(List.of(steady, returning));
            cluster.forEach(broker -> broker.fenced = Set.of(1));
            KafkaConfig config = new KafkaConfig(steady.address());
            try (Network network = new Network(config, new LoopTime())) {
                Routes routes = new Routes(config, network);
                MarkerDefect defect = new MarkerDefect(routes, new LoopTime());
                for (Set<Integer> fenced : List.of(Set.of(1), Set.<Integer>of(), Set.of(1), Set.<Integer>of())) {
                    cluster.forEach(broker -> broker.fenced = fenced);
                    run(network, () -> {
                        routes.refreshSoon();
                        routes.step();
                        return routes.brokersById().size() == cluster.size() - fenced.size()
                                && defect.verdict() == MarkerDefect.Verdict.ABSENT;
                    });
                    assertThat(defect.verdict()).isEqualTo(MarkerDefect.Verdict.ABSENT);
                }
            }
        }
    }

    /// Before version 8 of ListOffsets, a broker cannot say which records are on its own disk.
    @Test
    void aRemoteReadThatTimesOutIsNoLoss() throws IOException {
        try (ScriptedBroker broker = new ScriptedBroker(cluster, BELIEF)) {
            cluster.add(broker);
            broker.newest = Map.of(ApiKeys.LIST_OFFSETS, 7);
            KafkaConfig config = new KafkaConfig(broker.address());
            Sighting seen;
            try (KafkaLog log = KafkaLog.open(config);
                    LogReader reader = log.read(PARTITION, 0, Isolation.COMMITTED)) {
                log.await("the record", Rig.TIMEOUT, () -> reader.peek() != null);
                seen = new Sighting(PARTITION, Objects.requireNonNull(reader.landmark()));
            }
            broker.remoteReadMs = Integer.MAX_VALUE;
            try (KafkaLog log = KafkaLog.open(config)) {
                CompletableFuture<Boolean> isLost =
                        log.landmarks().isLost(seen).completeOnTimeout(false, PATIENCE_NS, TimeUnit.NANOSECONDS);
                log.await("an answer", Rig.TIMEOUT, isLost::isDone);

                assertThat(isLost.join())
                        .as("a record in a slow tier counts as lost")
                        .isFalse();
            }
        }
    }

    @Test
    void aLargeBatchOfAnOldFormatIsNotDecompressedWhole() {
        SimpleRecord[] records = new SimpleRecord[512];
        Arrays.fill(records, new SimpleRecord(1_000, new byte[1], new byte[64 << 10]));
        MemoryRecords fetched =
                MemoryRecords.withRecords((byte) 1, 0L, Compression.of("gzip").build(), records);
        assertThat(fetched.sizeInBytes()).isLessThan(1 << 20);
        PartitionData answer = new PartitionData().setRecords(fetched);

        OldFormats.convert(answer);

        assertThat(answer.records().sizeInBytes())
                .as("the bytes held for one old batch")
                .isLessThan(16 << 20);
    }

    private static void run(Network network, BooleanSupplier isDone) {
        long endNs = network.time.exactNs() + PATIENCE_NS;
        while (!isDone.getAsBoolean() && network.time.exactNs() < endNs) {
            network.startWaiting();
            network.receive(LoopTime.MS);
            var _ = network.check();
        }
    }
}
