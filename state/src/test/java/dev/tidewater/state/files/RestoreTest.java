package dev.tidewater.state.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.core.state.StoreNotice;
import dev.tidewater.state.Driver;
import dev.tidewater.state.OnFakeTime;
import dev.tidewater.state.disk.DiskCache;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// How a checkpoint comes back: what is read from the store, and what has to wait for it.
class RestoreTest extends OnFakeTime {
    @Test
    void aTakeoverLoadsTheLatestChangesIntoAFullMemory() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState bin = a.filled(0, 3_000, 1_000);
        a.checkpoint(List.of(bin));
        a.pass(1_000);
        IntStream.range(0, 150).forEach(key -> a.put(bin, key, Driver.value(-1, 1_000)));
        a.checkpoint(List.of(bin));
        IntStream.range(50, 200).forEach(key -> a.put(bin, key, Driver.value(-2, 1_000)));
        bin.remove(Driver.key(0));
        CheckpointId id = a.checkpoint(List.of(bin));

        Driver b = boot(otherDisk, 8 * MIB);
        b.filled(1, 12_000, 1_000);
        BinState taken = b.restore(id, 0, Urgency.NOW);
        b.pass(1_000);
        assertThat(taken.get(Driver.key(0), new ByteWriter())).isEqualTo(Lookup.ABSENT);
        for (int key = 1; key < 200; key++) {
            ByteWriter value = new ByteWriter();
            assertThat(taken.get(Driver.key(key), value)).as("cell %d", key).isEqualTo(Lookup.FOUND);
            assertThat(value.toArray()).isEqualTo(Driver.value(key < 50 ? -1 : -2, 1_000));
        }
        assertThat(b.get(taken, 2_999)).isEqualTo(Driver.value(2_999, 1_000));
    }

    @Test
    void aRestoreServesReadsAtOnceThenCopiesAtItsRateAndWarms() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 10_000, 1_000)));
        Driver b = boot(otherDisk, 32 * MIB);
        b.backend.setCopyRate(MIB);
        BinState bin = b.restore(id, 0, Urgency.PACED);
        b.assertFilled(bin, 10, 1_000);
        assertThat(store.bytesRead).isLessThan(MIB / 4);

        b.pass(3_000);
        assertThat(store.bytesRead).isBetween(2L * MIB, 4L * MIB);
        assertThat(bin.missingBytes()).isBetween(5L * MIB, bin.sizeBytes() - MIB);
        b.backend.hurry(bin);
        b.pass(500);
        assertThat(bin.isWarm()).isTrue();
        assertThat(bin.missingBytes()).isZero();
        assertThat(IntStream.range(0, 10_000).mapToObj(key -> bin.get(Driver.key(key), new ByteWriter())))
                .containsOnly(Lookup.FOUND);
    }

    @Test
    void aRestartReusesTheDiskAndRefetchesWhatIsCorrupt() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 5_000, 1_000)));
        a.close();
        drivers.clear();
        disk.files.firstEntry().getValue()[10] ^= 1;
        Driver b = boot(disk, 2 * MIB);
        BinState bin = b.restore(id, 0, Urgency.PACED);
        b.await(bin::isWarm);
        assertThat(store.bytesRead).isBetween(20_000L, 300_000L);

        disk.files.values().forEach(file -> Arrays.fill(file, (byte) 7));
        b.assertFilled(bin, 5_000, 1_000);
        b.pass(1_000);
        store.away = true;
        b.assertFilled(bin, 5_000, 1_000);
    }

    @Test
    void aCapturedBinMayBeClosedAndACancelledRestoreFreesItsFiles() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState bin = a.filled(0, 3_000, 1_000);
        CheckpointId id = a.nextId();
        CompletableFuture<Void> stored = a.start(id, List.of(bin));
        bin.close();
        a.filled(1, 3_000, 900);
        a.await(stored);

        Driver b = boot(otherDisk, 8 * MIB);
        CompletableFuture<List<Restored>> cancelled = b.backend.restore(Driver.LANE, id, BinSet.of(0), Urgency.NOW);
        IntStream.range(0, 100).forEach(_ -> time.step(0));
        assertThat(otherDisk.files).isNotEmpty();
        assertThat(cancelled.cancel(false)).isTrue();
        b.pass(DiskCache.SPARE_MS + 5_000);
        b.backend.heed(new StoreNotice(true, 0, List.of()));
        b.pass(2_000);
        assertThat(otherDisk.files).isEmpty();
        b.assertFilled(b.restore(id, 0, Urgency.NOW), 3_000, 1_000);
    }

    @Test
    void aWorkerThatWasCutOffForLongStillHasItsFilesWhenItIsGivenTheirBins() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState bin = a.filled(0, 3_000, 1_000);
        CheckpointId id = a.checkpoint(List.of(bin));
        bin.close();
        a.pass(DiskCache.SPARE_MS + 5_000);

        a.retire(99);
        a.backend.heed(new StoreNotice(true, 0, List.of()));
        a.pass(5_000);
        assertThat(a.restore(id, 0, Urgency.PACED).missingBytes()).isZero();
    }

    @Test
    void aTakeoverOntoAFullDiskReadsItsCellsFromTheStore() throws IOException {
        Driver a = boot(disk, 32 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 3_000, 1_000)));
        otherDisk.full = true;
        Driver b = boot(otherDisk, 2 * MIB);
        b.assertFilled(b.restore(id, 0, Urgency.NOW), 100, 1_000);
        assertThat(b.backend.trouble()).contains("No space");
    }

    @Test
    void aSmallTakeoverDoesNotWaitForALargeOne() throws IOException {
        Driver a = boot(disk, 64 * MIB);
        CheckpointId large = a.checkpoint(List.of(a.filled(0, 1_500, 100_000)));
        CheckpointId small = a.checkpoint(List.of(a.filled(0, 900, 1_000)));
        Driver b = boot(otherDisk, 2 * MIB);
        BinState first = b.restore(large, 0, Urgency.NOW);
        b.assertFilled(b.restore(small, 0, Urgency.NOW), 1, 1_000);
        assertThat(first.missingBytes()).isGreaterThan(first.sizeBytes() / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 8, 12})
    void aPreloadKeepsItsOrderWhileTheRestoringThreadIsHeldUp(int steps) throws IOException {
        Driver a = boot(disk, 32 * MIB);
        BinState bin = a.filled(0, 2_000, 8);
        a.checkpoint(List.of(bin));
        IntStream.range(0, 500).forEach(key -> a.put(bin, key, Driver.value(-1, 8)));
        a.checkpoint(List.of(bin));
        IntStream.range(500, 3_000).forEach(key -> a.put(bin, key, Driver.value(-1, 8)));
        BinState tooLargeToCopyFirst = a.filled(1, 1, 3 * MIB);
        CheckpointId id = a.checkpoint(List.of(bin, tooLargeToCopyFirst));

        Driver b = boot(otherDisk, 32 * MIB);
        time.meanwhile = () -> IntStream.range(0, steps).forEach(_ -> b.step());
        BinState taken = b.await(b.backend.restore(Driver.LANE, id, BinSet.range(0, 2), Urgency.NOW))
                .getFirst()
                .state();
        b.await(taken::isWarm);
        time.meanwhile = () -> {};
        assertThat(IntStream.range(0, 3_000)).allMatch(key -> Arrays.equals(b.get(taken, key), Driver.value(-1, 8)));
    }
}
