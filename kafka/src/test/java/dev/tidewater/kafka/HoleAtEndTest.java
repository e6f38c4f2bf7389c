package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A power cut just after a roll keeps the new, empty segment, and so the log's end, but not the batches before it.
@Tag("slow")
class HoleAtEndTest {
    @Test
    void neitherAnAppenderNorAReaderWaitsForTheMissingBatch() throws IOException {
        try (Brokers brokers = new Brokers(1, Map.of(), Map.of());
                Rig rig = new Rig(brokers)) {
            Partition partition = rig.partition();
            KafkaLog writing = rig.open();
            rig.write(writing, partition, "first");
            rig.write(writing, partition, "second");
            LogReader before = writing.read(partition, 0, Isolation.COMMITTED);
            assertThat(rig.readTo(before, 2)).containsExactly("first", "second");
            before.close();

            cutPowerAfterRoll(brokers, partition, 2);

            KafkaLog fresh = rig.open(brokers.config.withCompactable(Set.of(partition.topic())));
            assertThat(rig.join(fresh.endOffset(partition))).isEqualTo(2);
            LogReader after = fresh.read(partition, 2, Isolation.COMMITTED, requireNonNull(before.landmark()));
            rig.await(after::atEnd);

            // The broker may refuse the old producer's sequence. Its driver must then hear of that, to start afresh.
            rig.write(rig.tryWrite(writing, partition, "third") ? writing : fresh, partition, "last");
            assertThat(rig.readTo(after, rig.join(fresh.endOffset(partition)))).endsWith("last");
        }
    }

    /// The leader asks this of each sink, and `accept-loss` lists what it finds. Nothing compacts this one.
    @Test
    void aHoleInASinkIsALoss() throws IOException {
        try (Brokers brokers = new Brokers(1, Map.of(), Map.of());
                Rig rig = new Rig(brokers)) {
            Partition sink = rig.partition();
            KafkaLog writing = rig.open();
            rig.write(writing, sink, "first");
            rig.write(writing, sink, "second");
            LogReader before = writing.read(sink, 0, Isolation.COMMITTED);
            assertThat(rig.readTo(before, 2)).containsExactly("first", "second");
            before.close();
            Sighting last = new Sighting(sink, requireNonNull(before.landmark()));
            assertThat(isLost(rig, writing, last)).isFalse();

            cutPowerAfterRoll(brokers, sink, 2);

            KafkaLog fresh = rig.open();
            assertThat(rig.join(fresh.endOffset(sink))).isEqualTo(2);
            boolean isLostAtEnd = isLost(rig, fresh, last);
            CompletableFuture<Optional<Landmark>> newest = fresh.landmarks().at(sink, 1);
            rig.await(newest::isDone);
            assertThat(newest.join()).isEmpty();
            rig.write(fresh, sink, "third");
            assertThat(rig.readAll(fresh, sink, 0)).containsExactly("third");
            assertThat(fresh.landmarks().holes()).containsExactly(new Hole(sink, 0, 2));

            KafkaLog bridging = rig.open(brokers.config.withCompactable(Set.of(sink.topic())));
            assertThat(rig.readAll(bridging, sink, 0)).containsExactly("third");
            assertThat(bridging.landmarks().holes()).isEmpty();
            assertThat(Stream.of(Duration.ofMillis(1), Duration.ofDays(1))
                            .map(lag -> rig.open(brokers.config.withCompactionLags(Map.of(sink.topic(), lag))))
                            .map(compacting -> {
                                rig.write(compacting, sink, "tells the time");
                                return isLost(rig, compacting, last);
                            }))
                    .as("whether it counts as lost in a compacted sink, beyond the lag and within it")
                    .containsExactly(false, true);
            assertThat(List.of(isLostAtEnd, isLost(rig, fresh, last)))
                    .as("whether the output in the hole counts as lost, before and after more has followed")
                    .containsExactly(true, true);
        }
    }

    private static boolean isLost(Rig rig, KafkaLog log, Sighting seen) {
        CompletableFuture<Boolean> answer = log.landmarks().isLost(seen);
        rig.await(answer::isDone);
        return answer.join();
    }

    private static void cutPowerAfterRoll(Brokers brokers, Partition partition, long end) throws IOException {
        brokers.cluster.kill(0);
        Path folder = folder(brokers.cluster.broker(0).dir(), partition);
        Files.write(folder.resolve("%020d.log".formatted(0)), new byte[0]);
        Files.createFile(folder.resolve("%020d.log".formatted(end)));
        brokers.cluster.startAsStockKafka(0); // Tidewater's own would name the gap, and wait.
    }

    private static Path folder(Path disk, Partition partition) throws IOException {
        try (Stream<Path> files = Files.walk(disk)) {
            return files.filter(file -> file.endsWith(partition.topic() + "-" + partition.index()))
                    .findAny()
                    .orElseThrow();
        }
    }
}
