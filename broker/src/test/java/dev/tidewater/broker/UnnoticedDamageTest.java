package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The log has one segment, which was synced up to offset 10.
class UnnoticedDamageTest {
    @TempDir
    Path dir;

    @BeforeEach
    void prepare() throws IOException {
        Files.writeString(dir.resolve(Disk.IDENTITY), "cluster.id=ours\nnode.id=0\nversion=1\n");
        for (String note : List.of(Disk.RECOVERY_POINTS, Disk.HIGH_WATERMARKS)) {
            Files.writeString(dir.resolve(note), "0\n1\nevents 0 10\n");
        }
        Files.writeString(Files.createDirectory(folder()).resolve("leader-epoch-checkpoint"), "0\n1\n0 0\n");
        write(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
        Files.createFile(folder().resolve(SegmentList.KEPT));
        Files.writeString(folder().resolve(SegmentList.FILE), "0 0\n");
        assertThat(refusesAlone()).isFalse();
    }

    @Test
    @KnownBug(id = "late-1", failsWith = "the changed offset is noticed")
    void anOffsetThatChangesWithinACompactedGapIsDamage() throws IOException {
        write(0, 4, 8, 9);
        assertThat(isSoundIfCompacted()).isTrue();

        write(0, 5, 8, 9);

        assertThat(!isSoundIfCompacted()).as("the changed offset is noticed").isTrue();
    }

    @Test
    @KnownBug(id = "segments-2", failsWith = "the lost folder is noticed")
    void aLoneBrokerRefusesADiskThatHasLostAFolder() throws IOException {
        Utils.delete(folder().toFile());

        assertThat(refusesAlone()).as("the lost folder is noticed").isTrue();
    }

    @Test
    @KnownBug(id = "segments-2", failsWith = "the lost tail is noticed")
    void aLoneBrokerRefusesALogThatHasLostItsSyncedTail() throws IOException {
        write(0, 1, 2, 3, 4);

        assertThat(refusesAlone()).as("the lost tail is noticed").isTrue();
    }

    private boolean isSoundIfCompacted() {
        try {
            return Segments.check(new LogFiles(folder()), 10, true).isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    private boolean refusesAlone() throws IOException {
        Disk disk = new Disk(List.of(dir), dir);
        Triage.runAlone(disk);
        return !LostSegments.find(disk).isEmpty();
    }

    private void write(long... offsets) throws IOException {
        try (OutputStream out = Files.newOutputStream(folder().resolve("%020d.log".formatted(0)))) {
            for (long offset : offsets) {
                out.write(Utils.toArray(
                        MemoryRecords.withRecords(offset, Compression.NONE, 0, new SimpleRecord(new byte[8]))
                                .buffer()));
            }
        }
    }

    private Path folder() {
        return dir.resolve("events-0");
    }
}
