package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.kafka.ScriptedBroker.Belief;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Three replicas have four batches, and broker 0 leads. Each batch's one record is its true offset.
class StandInTest {
    private static final Partition PARTITION = new Partition(ScriptedBroker.TOPIC, 0);
    /// The lowest byte of a batch's offset.
    private static final int OFFSET = 7;

    /// The lowest byte of its length.
    private static final int LENGTH = 11;

    private static final int EPOCH = 15;
    private static final int TIME = 40;

    private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
    private KafkaLog log;

    @BeforeEach
    void start() throws IOException {
        for (int id = 0; id < 3; id++) {
            cluster.add(new ScriptedBroker(cluster, new Belief(0, 4, List.of(0, 1, 2), 4, 4)));
            cluster.getLast().batches = batches(4);
        }
        log = KafkaLog.open(new KafkaConfig(cluster.getFirst().address()));
    }

    @AfterEach
    void stop() throws IOException {
        log.close();
        for (ScriptedBroker broker : cluster) {
            broker.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, " + TIME + ", 1", "1, " + OFFSET + ", 64", "2, " + OFFSET + ", 2", "3, " + OFFSET + ", 64"})
    void aBadBatchIsReadFromAFollowerAndIsNoLoss(int batch, int at, int bits) {
        flip(0, batch, at, bits);

        assertThat(read(open(), 4)).containsExactly("0 at 0", "1 at 1", "2 at 2", "3 at 3");
        assertThat(log.landmarks().holes()).isEmpty();
        assertThat(log.landmarks().losses()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({TIME + ", 1", OFFSET + ", 64"})
    void aLandmarkWhoseBatchHasGoneBadIsConfirmedByAFollower(int at, int bits) {
        Landmark last = lastLandmark();
        flip(0, 3, at, bits);

        assertThat(isLost(last)).isFalse();
        LogReader resumed = log.read(PARTITION, 4, Isolation.COMMITTED, last);
        log.await("the end", Rig.TIMEOUT, resumed::atEnd);
        cluster.forEach(broker -> broker.batches = batches(5));
        flip(0, 3, at, bits);
        assertThat(read(resumed, 5)).containsExactly("4 at 4");

        cluster.getFirst().batches = batches(6);
        assertThat(read(resumed, 6)).as("what only the leader serves yet").containsExactly("5 at 5");
    }

    @ParameterizedTest
    @CsvSource({"0, " + LENGTH, "7, " + LENGTH, "18, " + LENGTH, "7, " + (LENGTH - 2), "19, " + (LENGTH - 2)})
    void aLandmarkThatABadLengthHidesIsNoLoss(int batch, int at) {
        cluster.forEach(broker -> broker.batches = batches(20));
        LogReader before = open();
        read(before, 20);
        before.close();
        Landmark last = requireNonNull(before.landmark());
        cluster.forEach(broker -> broker.batches = batches(21));
        flip(0, batch, at, 1);

        assertThat(isLost(last)).isFalse();
        assertThat(read(log.read(PARTITION, 20, Isolation.COMMITTED, last), 21)).containsExactly("20 at 20");
        assertThat(log.landmarks().losses()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void aHoleAtTheEndOfTheLeaderAloneIsALoss(int kept) {
        Landmark last = lastLandmark();
        cluster.getFirst().batches = batches(kept);
        cluster.getFirst().missingBatches = 4 - kept;

        assertThat(isLost(last)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void aLogThatEndsInsideABatchOnEveryReplicaHasLostIt(int replicas) {
        List<Integer> inSync = List.of(0, 1, 2).subList(0, replicas);
        cluster.forEach(broker -> broker.belief = new Belief(0, 4, inSync, 4, 4));
        Landmark last = lastLandmark();
        List<byte[]> cut = new ArrayList<>(batches(3));
        cut.set(2, Arrays.copyOf(cut.get(2), TIME));
        for (ScriptedBroker broker : cluster) {
            broker.batches = cut;
            broker.missingBatches = 1;
        }

        assertThat(isLost(last)).isTrue();
    }

    @Test
    void whatAFollowerLacksIsNoLossAndNoEnd() {
        Landmark last = lastLandmark();
        flip(0, 3, TIME, 1);
        cluster.get(1).batches = batches(2);
        CompletableFuture<Boolean> isLost = log.landmarks().isLost(new Sighting(PARTITION, last));
        LogReader reader = log.read(PARTITION, 3, Isolation.COMMITTED);

        log.await("the last record", Rig.TIMEOUT, () -> reader.atEnd() || reader.peek() != null);

        assertThat(read(reader, 4)).containsExactly("3 at 3");
        log.await("the verdict", Rig.TIMEOUT, isLost::isDone);
        assertThat(isLost.join()).isFalse();
    }

    @Test
    void aBatchThatIsBadOnEveryReplicaStopsTheReader() {
        for (int id = 0; id < 3; id++) {
            flip(id, 2, TIME, 1);
        }

        assertThatThrownBy(() -> read(open(), 4))
                .isInstanceOf(LogGapException.class)
                .hasMessageContaining("cannot be read beyond offset 2");
    }

    /// The leader skips that batch, and its answer is then the same as if it had lost it.
    @Test
    @KnownBug(id = "late-1", failsWith = "the records behind a lowered offset")
    void aFetchThatBeginsAtABatchWhoseOffsetHasFallenMissesNothing() {
        cluster.forEach(broker -> broker.batches = batches(2));
        LogReader lane = open();
        read(lane, 2);
        List<byte[]> grown = batches(4);
        grown.get(2)[OFFSET] = 0;
        cluster.get(1).batches = batches(4);
        cluster.getFirst().batches = grown;

        assertThat(read(lane, 4)).as("the records behind a lowered offset").containsExactly("2 at 2", "3 at 3");
        assertThat(log.landmarks().holes()).isEmpty();
    }

    /// A sink's consumers get only what its leader has.
    @Test
    void aHoleOnTheLeaderAloneIsALoss() {
        List<byte[]> holed = new ArrayList<>(batches(5));
        holed.remove(2);
        cluster.getFirst().batches = holed;
        cluster.getFirst().missingBatches = 1;

        assertThat(read(open(), 5)).containsExactly("0 at 0", "1 at 1", "3 at 3", "4 at 4");
        assertThat(log.landmarks().holes()).containsExactly(new Hole(PARTITION, 2, 3));
    }

    /// A follower that has yet to copy the leader's new history must not vouch for the old one.
    @Test
    void aLeaderThatHasAnotherSoundBatchHasLostTheLandmarkWhateverItsFollowersHave() {
        Landmark last = lastLandmark();
        List<byte[]> regrown = new ArrayList<>(batches(3));
        regrown.add(Utils.toArray(MemoryRecords.withRecords(3, Compression.NONE, 4, new SimpleRecord(2, new byte[1]))
                .buffer()));
        cluster.getFirst().batches = regrown;

        assertThat(isLost(last)).isTrue();
    }

    /// The leader's answer is the same as if it had lost that batch, and its producer had sent it again.
    @Test
    @KnownBug(id = "late-1", failsWith = "a loss for one bad bit in an epoch")
    void aLandmarkWhoseEpochHasGoneBadIsNoLoss() {
        Landmark last = lastLandmark();
        flip(0, 3, EPOCH, 4);

        assertThat(isLost(last)).as("a loss for one bad bit in an epoch").isFalse();
    }

    private static List<byte[]> batches(int count) {
        return LongStream.range(0, count)
                .mapToObj(offset -> MemoryRecords.withRecords(
                        offset,
                        Compression.NONE,
                        4,
                        new SimpleRecord(1, Long.toString(offset).getBytes(UTF_8))))
                .map(batch -> Utils.toArray(batch.buffer()))
                .toList();
    }

    private void flip(int broker, int batch, int at, int bits) {
        List<byte[]> copy = batches(cluster.get(broker).batches.size());
        copy.get(batch)[at] ^= (byte) bits;
        cluster.get(broker).batches = copy;
    }

    private LogReader open() {
        return log.read(PARTITION, 0, Isolation.COMMITTED);
    }

    private Landmark lastLandmark() {
        try (LogReader reader = open()) {
            read(reader, 4);
            return requireNonNull(reader.landmark());
        }
    }

    private boolean isLost(Landmark seen) {
        CompletableFuture<Boolean> answer = log.landmarks().isLost(new Sighting(PARTITION, seen));
        log.await("the verdict", Rig.TIMEOUT, answer::isDone);
        return answer.join();
    }

    private List<String> read(LogReader reader, long end) {
        List<String> seen = new ArrayList<>();
        log.await("offset " + end, Rig.TIMEOUT, () -> {
            for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
                seen.add(new String(record.value().toArray(), UTF_8) + " at " + record.offset());
            }
            return reader.position() >= end;
        });
        return seen;
    }
}
