package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The log has three segments of ten records, one to a batch, and each batch is in the index.
class DamagedLogTest {
    private static final Partition PARTITION =
            new Partition("events", Uuid.randomUuid().toString(), 0, List.of(0, 1, 2));
    private static final String LOG = "events-0";
    private static final String METADATA = "__cluster_metadata-0";

    @TempDir
    Path dir;

    private Disk disk;

    @BeforeEach
    void fill() throws IOException {
        disk = new Disk(List.of(dir), dir);
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=0\nversion=1\n");
        for (int base = 0; base < 30; base += 10) {
            segment(LOG, base);
        }
        Files.writeString(dir.resolve(LOG).resolve("leader-epoch-checkpoint"), "0\n1\n0 0\n");
        segment(METADATA, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20})
    void aLogThatLacksASegmentIsSetAside(int base) throws IOException {
        Files.delete(file(LOG, base, ".log"));
        assertThat(lackAtStart()).contains("damaged", LOG);
        assertThat(end()).isZero();
    }

    @Test
    @KnownBug(id = "disks-2", failsWith = "the lost segment is noticed")
    void aSegmentThatIsLostWithItsIndexesIsNoticed() throws IOException {
        Files.delete(file(LOG, 0, ".log"));
        Files.delete(file(LOG, 0, ".index"));
        assertThat(lackAtStart()).as("the lost segment is noticed").isNotNull();
    }

    /// Kafka's notes of where the log starts are from before the trim.
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aLogThatWasTrimmedOrCompactedJustBeforeACrashIsSound(int base) throws IOException {
        Files.writeString(dir.resolve("log-start-offset-checkpoint"), "0\n1\nevents 0 3\n");
        Files.move(file(LOG, base, ".log"), file(LOG, base, ".log.deleted"));
        assertThat(lackAtStart()).isNull();
        Files.move(file(LOG, base, ".index"), file(LOG, base, ".index.deleted"));
        Files.delete(file(LOG, base, ".log.deleted"));
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    @Test
    void aCrashAmidTheCleanersSwapOrATopicsDeletionIsNoDamage() throws IOException {
        Files.move(file(LOG, 0, ".log"), file(LOG, 0, ".log.swap"));
        String deleted = "gone-0." + "a".repeat(32) + "-delete";
        segment(deleted, 0);
        Files.delete(file(deleted, 0, ".log"));
        assertThat(lackAtStart()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 28, 30})
    void aLogEndsWhereKafkaWillCutIt(int recoveryPoint) throws IOException {
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 " + recoveryPoint + "\n");
        assertThat(end()).isEqualTo(30);
        damage(file(LOG, 20, ".log"), 3);
        assertThat(end()).isEqualTo(23);
    }

    @Test
    void aBadBitInTheMetadataLogIsDamage() throws IOException {
        damage(file(METADATA, 0, ".log"), 3);
        assertThat(lackAtStart()).contains("damaged", METADATA);
    }

    @Test
    void aTornEndOfTheMetadataLogIsNoDamage() throws IOException {
        damage(file(METADATA, 0, ".log"), 9);
        assertThat(lackAtStart()).isNull();
    }

    @Test
    void aBadBitInASnapshotIsDamage() throws IOException {
        Path snapshot = Files.copy(file(METADATA, 0, ".log"), file(METADATA, 10, "-0000000000.checkpoint"));
        assertThat(lackAtStart()).isNull();
        damage(snapshot, 3);
        assertThat(lackAtStart()).contains("damaged", METADATA);
    }

    @Test
    void anIdentityWithoutItsVersionIsDamage() throws IOException {
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=0\n");
        assertThat(lackAtStart()).contains("damaged");
    }

    @Test
    @KnownBug(id = "disks-3", failsWith = "the changed id is noticed")
    void aBadBitInTheNodesIdIsDamage() throws IOException {
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=8\nversion=1\n");
        assertThat(lackAtStart()).as("the changed id is noticed").isNotEmpty();
    }

    private @Nullable String lackAtStart() throws IOException {
        Triage.run(disk, 0);
        return disk.lack();
    }

    private long end() throws IOException {
        return disk.ends(List.of(PARTITION)).getFirst().offset();
    }

    private Path file(String log, int base, String suffix) {
        return dir.resolve(log).resolve("%020d%s".formatted(base, suffix));
    }

    private void segment(String log, int base) throws IOException {
        Files.createDirectories(dir.resolve(log));
        ByteBuffer records = ByteBuffer.allocate(4096);
        ByteBuffer index = ByteBuffer.allocate(9 * 8);
        for (int i = 0; i < 10; i++) {
            if (i > 0) {
                index.putInt(i).putInt(records.position());
            }
            MemoryRecords batch = log.equals(METADATA)
                    ? MemoryRecords.withLeaderChangeMessage(
                            base + i, 0, 0, ByteBuffer.allocate(256), new LeaderChangeMessage())
                    : MemoryRecords.withRecords(base + i, Compression.NONE, 0, new SimpleRecord(new byte[8]));
            records.put(batch.buffer());
        }
        Files.write(file(log, base, ".log"), Arrays.copyOf(records.array(), records.position()));
        Files.write(file(log, base, ".index"), index.array());
    }

    private static void damage(Path file, int batch) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 10 * (batch + 1) - 1] ^= 1;
        Files.write(file, bytes);
    }
}
