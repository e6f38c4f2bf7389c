package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A power cut just after a roll keeps the new, empty segment, and so the log's end, but not the batches before it.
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

            brokers.cluster.kill(0);
            Path folder = folder(brokers.cluster.broker(0).dir(), partition);
            Files.write(folder.resolve("%020d.log".formatted(0)), new byte[0]);
            Files.createFile(folder.resolve("%020d.log".formatted(2)));
            brokers.cluster.startStopped();

            KafkaLog fresh = rig.open();
            assertThat(rig.join(fresh.endOffset(partition))).isEqualTo(2);
            LogReader after = fresh.read(partition, 2, Isolation.COMMITTED, requireNonNull(before.landmark()));
            rig.await(after::atEnd);

            // The broker may refuse the old producer's sequence. Its driver must then hear of that, to start afresh.
            rig.write(rig.tryWrite(writing, partition, "third") ? writing : fresh, partition, "last");
            assertThat(rig.readTo(after, rig.join(fresh.endOffset(partition)))).endsWith("last");
        }
    }

    private static Path folder(Path disk, Partition partition) throws IOException {
        try (Stream<Path> files = Files.walk(disk)) {
            return files.filter(file -> file.endsWith(partition.topic() + "-" + partition.index()))
                    .findAny()
                    .orElseThrow();
        }
    }
}
