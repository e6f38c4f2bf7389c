package dev.tidewater.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.verify.Logs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
    private static final Partition PARTITION = new Partition("in", 0);

    private final List<Long> askedOfKafka = new ArrayList<>();

    @Test
    void givesTrimmedRecordsAndThenGoesOnInKafka(@TempDir Path dir) throws IOException {
        Archive archive = new Archive(new EmptyKafka(), dir, dir);
        Path first = segment(dir, 0);
        assertThat(archive.keep(PARTITION)).as("the open segment is not kept").isZero();
        segment(dir, 2);
        assertThat(archive.keep(PARTITION)).isEqualTo(2);
        Files.delete(first);
        segment(dir, 4);
        assertThat(archive.keep(PARTITION)).isEqualTo(4);

        try (Logs.Cursor cursor = archive.open(PARTITION, 1)) {
            assertThat(cursor.poll(Duration.ZERO))
                    .map(record -> (int) record.value()[0])
                    .containsExactly(1, 2, 3);
            assertThat(cursor.poll(Duration.ZERO)).isEmpty();
        }
        assertThat(askedOfKafka).containsExactly(4L);
    }

    @Test
    void refusesToPassOverASegmentThatItNeverSaw(@TempDir Path dir) throws IOException {
        Archive archive = new Archive(new EmptyKafka(), dir, dir);
        segment(dir, 2);
        segment(dir, 4);
        archive.keep(PARTITION);

        try (Logs.Cursor cursor = archive.open(PARTITION, 0)) {
            assertThatThrownBy(() -> cursor.poll(Duration.ZERO)).hasMessageContaining("lacks offset 0");
        }
    }

    /// Two records, each with its offset as its value.
    private static Path segment(Path dir, int offset) throws IOException {
        MemoryRecords records = MemoryRecords.withRecords(
                offset, Compression.NONE, new SimpleRecord(new byte[] {(byte) offset}), new SimpleRecord(new byte[] {
                    (byte) (offset + 1)
                }));
        Path file = Files.createDirectories(dir.resolve("in-0")).resolve("%020d.log".formatted(offset));
        return Files.write(file, Utils.toArray(records.buffer()));
    }

    private final class EmptyKafka implements Logs, Logs.Cursor {
        @Override
        public Map<Partition, Long> ends(List<Partition> partitions) {
            return Map.of();
        }

        @Override
        public Cursor open(Partition partition, long offset) {
            askedOfKafka.add(offset);
            return this;
        }

        @Override
        public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
            return List.of();
        }

        @Override
        public long position() {
            return askedOfKafka.getLast();
        }

        @Override
        public void close() {}
    }
}
