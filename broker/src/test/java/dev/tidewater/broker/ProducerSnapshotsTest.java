package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerSnapshotsTest {
    private final SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), new byte[1]);

    enum Harm {
        NONE,
        ALL_GONE,
        LATEST_GONE,
        EMPTIED
    }

    @ParameterizedTest
    @CsvSource({"NONE,false", "ALL_GONE,false", "ALL_GONE,true", "LATEST_GONE,false", "EMPTIED,false"})
    void aLogKnowsItsProducersAfterACleanStop(Harm harm, boolean alone, @TempDir Path dir) throws IOException {
        Path folder = dir.resolve("events-0");
        Files.createDirectory(dir.resolve("__cluster_metadata-0"));
        try (UnifiedLog log = BareLog.open(folder, Map.of())) {
            log.appendAsLeader(plain(), 0);
            log.producerStateManager().takeSnapshot();
            log.appendAsLeader(MemoryRecords.withTransactionalRecords(Compression.NONE, 8, (short) 0, 0, record), 0);
            log.prepareActiveSegmentForClose();
        }
        Files.createFile(BareLog.cleanStop(folder));
        List<Path> snapshots = new LogFiles(folder).files(LogFileUtils.PRODUCER_SNAPSHOT_FILE_SUFFIX);
        assertThat(snapshots).hasSize(2);
        switch (harm) {
            case NONE -> {}
            case ALL_GONE -> {
                Files.delete(snapshots.getFirst());
                Files.delete(snapshots.getLast());
            }
            case LATEST_GONE -> Files.delete(snapshots.getLast());
            case EMPTIED -> Files.write(snapshots.getLast(), new byte[0]);
        }

        Disk disk = new Disk(List.of(dir), dir);
        if (alone) {
            Triage.runAlone(disk);
        } else {
            Triage.run(disk, 0);
        }

        try (UnifiedLog log = BareLog.open(folder, Map.of())) {
            log.updateHighWatermark(2);
            assertThat(log.lastStableOffset())
                    .as("where the open transaction begins")
                    .isEqualTo(1);
            log.appendAsLeader(plain(), 0);
            assertThat(log.logEndOffset()).as("the end after a repeat").isEqualTo(2);
        }
        if (harm == Harm.NONE) {
            assertThat(BareLog.cleanStop(folder)).exists();
        }
    }

    private MemoryRecords plain() {
        return MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record);
    }
}
