package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The log has one segment, which was synced up to offset 10.
class SubtleDamageTest {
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
    void anOffsetThatChangesWithinACompactedGapIsDamage() throws IOException {
        write(0, 4, 8, 9);
        assertThat(isSoundIfCompacted()).isTrue();

        write(0, 5, 8, 9);

        assertThat(!isSoundIfCompacted()).as("the changed offset is noticed").isTrue();
    }

    @Test
    void aLoneBrokerRefusesADiskThatHasLostAFolder() throws IOException {
        Utils.delete(folder().toFile());

        assertThat(refusesAlone()).as("the lost folder is noticed").isTrue();
    }

    @Test
    void aLoneBrokerRefusesALogThatHasLostItsSyncedTail() throws IOException {
        write(0, 1, 2, 3, 4);

        assertThat(refusesAlone()).as("the lost tail is noticed").isTrue();
    }

    @Test
    void aLogThatThePatrolHasCondemnedIsSetAside() throws IOException {
        Triage.run(disk(), 0);
        assertThat(folder()).exists();
        Notes.write(folder().resolve(Triage.CONDEMNED), "lacks offsets");

        Triage.run(disk(), 0);

        assertThat(folder()).doesNotExist();
        assertThat(disk().lack()).contains("damaged");
    }

    @Test
    void compactionAndAppendsAreNoChangedOffsets() throws IOException {
        write(0, 4, 8, 9);
        assertThat(isSoundIfCompacted()).isTrue();
        write(0, 4, 8, 9, 10);
        assertThat(isSoundIfCompacted()).isTrue();

        Files.move(segment(), dir.resolve("replaced"));
        write(4, 8, 9, 10, 11);

        assertThat(isSoundIfCompacted()).isTrue();
    }

    @Test
    void aLoneBrokerRefusesADiskThatHasLostItsMetadata() throws IOException {
        disk().caughtUp().confirm();

        assertThat(LostSegments.find(disk()))
                .extracting(LostSegments.Lost::file)
                .containsExactly(dir.resolve("__cluster_metadata-0"));
    }

    @Test
    void aNoteAboutAnEarlierTopicOfThatNameIsNoLoss() throws IOException {
        write(0);
        Files.createFile(folder().resolve("partition.metadata"));
        for (String note : List.of(Disk.RECOVERY_POINTS, Disk.HIGH_WATERMARKS)) {
            Files.setLastModifiedTime(dir.resolve(note), FileTime.fromMillis(0));
        }

        assertThat(refusesAlone()).isFalse();
    }

    @Test
    void anAppendThatIsTornOrUnderWayIsNoDamage() throws IOException {
        Files.write(segment(), new byte[30], StandardOpenOption.APPEND);

        assertThat(refusesAlone()).isFalse();
        assertThat(patrol().round()).isEmpty();
    }

    @Test
    void everyByteOfACommittedBatchIsCheckedWhileTheBrokerRunsAndWhenItStartsAlone() throws IOException {
        assertThat(patrol().round()).isEmpty();
        byte[] bytes = Files.readAllBytes(segment());
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= 1;
            Files.write(segment(), bytes);
            assertThat(patrol().round()).as("byte %d", at).isPresent();
            assertThat(LostSegments.find(disk())).as("byte %d", at).isNotEmpty();
            bytes[at] ^= 1;
        }
    }

    @Test
    void anOffsetThatChangesWithinAGapIsFoundWhileTheBrokerRuns() throws IOException {
        write(0, 4, 8, 9);
        assertThat(patrol().round()).isEmpty();

        write(0, 5, 8, 9);

        assertThat(patrol().round().orElseThrow()).contains("offset has changed");
    }

    private Patrol patrol() {
        return new Patrol(new Members(0, 1, List.of(), List.of()), disk());
    }

    private Disk disk() {
        return new Disk(List.of(dir), dir);
    }

    private Path segment() {
        return folder().resolve("%020d.log".formatted(0));
    }

    private boolean isSoundIfCompacted() {
        try {
            return Segments.check(new LogFiles(folder()), 10, true).isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    private boolean refusesAlone() throws IOException {
        Disk disk = disk();
        Triage.runAlone(disk);
        return !LostSegments.find(disk).isEmpty();
    }

    private void write(long... offsets) throws IOException {
        try (OutputStream out = Files.newOutputStream(segment())) {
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
