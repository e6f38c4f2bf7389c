package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.io.ReleasedException;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// How little is asked of a store for which requests are dear, and what goes first.
class SlowStoreTest extends OnFakeTime {
    private static final int CELLS = 20_000;

    @ParameterizedTest
    @EnumSource
    void cellsWaitForASmallCopyEvenWhileTheStoreFails(Urgency atFirst) throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 500, 1_000)));
        Driver b = boot(otherDisk, 8 * MIB);
        BinState taken = stuckTakeover(b, id, atFirst);
        IntStream.range(0, 500).forEach(key -> taken.get(Driver.key(key), new ByteWriter()));
        b.pass(3_000);
        assertThat(b.backend.trouble()).isNotNull();
        assertThat(store.refusedReads).isLessThan(100);

        store.unreadable = _ -> false;
        b.assertFilled(taken, 500, 1_000);
    }

    @Test
    void aTakeoverThatIsStuckStopsNeitherCheckpointsNorPacedCopies() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId lost = a.checkpoint(List.of(a.filled(0, 500, 1_000)));
        CheckpointId moving = a.checkpoint(List.of(a.filled(0, 500, 1_000)));
        Driver b = boot(otherDisk, 8 * MIB);
        BinState own = b.filled(1, 100, 1_000);
        stuckTakeover(b, lost, Urgency.NOW);

        BinState followed = b.restore(moving, 0, Urgency.PACED);
        CompletableFuture<Void> stored = b.start(b.nextId(), List.of(own));
        b.pass(1_000);

        assertThat(stored).isCompleted();
        assertThat(followed.isWarm()).isTrue();
    }

    @Test
    void aLargeTakeoverFetchesItsIndexesBeforeAnyCell() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        BinState bin = a.filled(0, 5_000, 1_000);
        a.checkpoint(List.of(bin));
        IntStream.range(0, 200).forEach(key -> a.put(bin, key, Driver.value(-1, 10)));
        CheckpointId id = a.checkpoint(List.of(bin));
        Driver b = boot(otherDisk, 8 * MIB);

        BinState taken = b.restore(id, 0, Urgency.NOW);
        assertThat(b.get(taken, 300)).isEqualTo(Driver.value(300, 1_000));

        assertThat(taken.missingBytes()).isGreaterThan(MIB);
        assertThat(IntStream.range(10_000, 11_000)
                        .filter(key -> taken.get(Driver.key(key), new ByteWriter()) == BinState.Lookup.ABSENT))
                .as("keys that the filters rule out")
                .hasSizeGreaterThan(980);
    }

    /// Each request takes the store 20 ms, one after the other.
    @Test
    void aColdStartUnderLoadAsksLittleMoreOfTheStoreThanOneWhoseInputIsHeldBack() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, CELLS, 1_000)));
        store.requestBytes = MIB;
        store.whileReading = () -> time.skip(20);

        long heldBack = requestsOfAColdStart(id, CELLS / 10, true);
        long loaded = requestsOfAColdStart(id, CELLS / 10, false);

        assertThat(loaded).as("the requests until a backlog has its cells").isLessThanOrEqualTo(heldBack * 5 / 4);
    }

    @Test
    void aFewCellsStillGoAheadOfALongCopy() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, CELLS, 1_000)));
        store.requestBytes = MIB;
        store.whileReading = () -> time.skip(100);

        assertThat(requestsOfAColdStart(id, 20, false) - requestsOfAColdStart(id, 20, true))
                .as("the reads of single cells")
                .isGreaterThan(15);
    }

    /// The backlog needs so many cells, each tenth one.
    private long requestsOfAColdStart(CheckpointId id, int cells, boolean isHeldBack) throws IOException {
        store.reads = 0;
        Driver taker = boot(new FakeFiles(), 32 * MIB);
        BinState bin = taker.restore(id, 0, Urgency.NOW);
        taker.await(() -> !isHeldBack || bin.isWarm());
        int[] needed = IntStream.range(0, cells).map(i -> 10 * i).toArray();
        IntStream.of(needed).forEach(key -> bin.get(Driver.key(key), new ByteWriter()));
        IntStream.of(needed).forEach(key -> assertThat(taker.get(bin, key)).isEqualTo(Driver.value(key, 1_000)));
        long requests = store.reads;
        taker.await(bin::isWarm);
        return requests;
    }

    @Test
    void aCheckpointGoesOnWhenTheTakeoverIsCopied() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId lost = a.checkpoint(List.of(a.filled(0, 500, 1_000)));
        Driver b = boot(otherDisk, 8 * MIB);
        BinState own = b.filled(1, 100, 1_000);
        b.restore(lost, 0, Urgency.NOW);
        CompletableFuture<Void> stored = b.start(b.nextId(), List.of(own));
        b.pass(1_000);
        assertThat(stored).isCompleted();
    }

    @ParameterizedTest
    @EnumSource
    void binsThatLieApartInAFileAreReadOnceAndTogether(Urgency urgency) throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(
                IntStream.range(0, 5).mapToObj(bin -> a.filled(bin, 50, 1_000)).toList());
        store.requestBytes = MIB;
        Driver b = boot(otherDisk, 8 * MIB);
        b.backend.setCopyRate(MIB);
        store.reads = 0;
        List<Restored> ends = b.await(b.backend.restore(Driver.LANE, id, BinSet.of(IntStream.of(0, 4)), urgency));
        b.await(() -> ends.stream().allMatch(bin -> bin.state().isWarm()));
        assertThat(store.reads).as("the manifest and one file").isEqualTo(2);
        ends.forEach(bin -> b.assertFilled(bin.state(), 50, 1_000));
    }

    @Test
    void smallExtrasNeedNoFileOfTheirOwn() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        byte[] extra = Driver.value(1, 1_000);
        CheckpointId id = a.nextId();
        a.await(a.backend.checkpoint(Driver.LANE, id, List.of(new Capture(0, a.filled(0, 10, 10), () -> extra))));
        assertThat(store.puts).isEqualTo(2);
        List<Restored> restored = a.await(a.backend.restore(Driver.LANE, id, BinSet.of(0), Urgency.NOW));
        assertThat(restored.getFirst().extra().array()).isEqualTo(extra);
    }

    @Test
    void checkpointsAreStretchedWhileMostWritesAreSlow() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        assertThat(stretchAfter(a, 5, 100)).isOne();
        assertThat(stretchAfter(a, 2, 14_000)).isOne();
        assertThat(stretchAfter(a, 5, 400)).isEqualTo(4);
        assertThat(stretchAfter(a, 5, 14_000)).isEqualTo(6);
        assertThat(stretchAfter(a, 3, 100)).isOne();
    }

    @Test
    void aRunThatIsGoneIsNotBlamedOnTheStore() {
        assertThatThrownBy(() -> new StoreClient(store, time).put(Driver.LANE, "any", _ -> {
                    throw new ReleasedException();
                }))
                .isInstanceOf(ReleasedException.class);
    }

    /// Output waits for the bin, and its checkpoint's runs cannot be read.
    private BinState stuckTakeover(Driver taker, CheckpointId id, Urgency atFirst) {
        store.unreadable = name -> name.endsWith(".pack") && id.equals(StoreFile.checkpointOf(name));
        BinState taken = taker.restore(id, 0, atFirst);
        taker.backend.hurry(taken);
        return taken;
    }

    private double stretchAfter(Driver driver, int checkpoints, long eachWriteMs) {
        store.whileWriting = () -> time.skip(eachWriteMs);
        BinState bin = driver.filled(0, 1, 1);
        IntStream.range(0, checkpoints).forEach(_ -> driver.checkpoint(List.of(bin)));
        return driver.backend.checkpointStretch();
    }
}
