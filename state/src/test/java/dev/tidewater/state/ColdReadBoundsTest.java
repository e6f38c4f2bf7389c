package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Urgency;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Asks for far more cold cells than memory holds, as a writer does that rehearses a backlog.
class ColdReadBoundsTest extends OnFakeTime {
    private static final int CELLS = 2_000;
    private static final int CELL_BYTES = 20_000;

    @Test
    void answersWaitOnTheDiskWhileTheEventThreadIsBusy() throws IOException {
        Driver driver = boot(disk, 4 * MIB);
        BinState bin = askForAll(driver);
        driver.backend.doWork();
        for (int i = 0; i < 1_000; i++) {
            time.step(1_000_000);
        }
        assertThat(driver.backend.coldReadBytes()).isBetween(MIB / 4L, (long) MIB);

        driver.await(() -> driver.backend.coldReadBytes() == 0);
        driver.assertFilled(bin, CELLS, CELL_BYTES);
    }

    @Test
    void cellsThatNobodyComesForDoNotOutgrowMemory() throws IOException {
        Driver driver = boot(disk, 4 * MIB);
        askForAll(driver);
        driver.pass(1_000);
        driver.host.resize(4 * MIB);

        assertThat(driver.host.residentBytes()).isLessThanOrEqualTo(4 * MIB);
    }

    @Test
    void readingAheadStopsWhileManyReadsWait() throws IOException {
        Driver driver = boot(disk, 2 * MIB);
        BinState bin = driver.filled(0, 10_000, 1_000);
        int asked = 0;
        while (asked < 10_000 && bin.mayReadAhead()) {
            bin.get(Driver.key(asked++), new ByteWriter());
        }
        assertThat(asked).isBetween(1_000, 4_000);

        driver.pass(1_000);
        assertThat(bin.mayReadAhead()).isTrue();
    }

    /// Each read from the store lasts while the others that have been started get their turns.
    @Test
    void largeCellsAreNotAllReadFromTheStoreAtOnce() throws IOException {
        Driver gone = boot(disk, 64 * MIB);
        CheckpointId id = gone.checkpoint(List.of(gone.filled(0, 20, MIB)));
        otherDisk.full = true;
        Driver heir = boot(otherDisk, 8 * MIB);
        BinState bin = heir.restore(id, 0, Urgency.NOW);
        heir.assertFilled(bin, 20, MIB);
        AtomicInteger reading = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        store.unreadable = _ -> {
            if (StackWalker.getInstance()
                    .walk(all -> all.takeWhile(frame -> !frame.getClassName().endsWith("FakeTime"))
                            .anyMatch(frame -> frame.getClassName().endsWith("ColdReads")))) {
                most.accumulateAndGet(reading.incrementAndGet(), Math::max);
                IntStream.range(0, 20).forEach(_ -> time.step(0));
                reading.decrementAndGet();
            }
            return false;
        };
        IntStream.range(0, 20).forEach(key -> bin.get(Driver.key(key), new ByteWriter()));
        heir.pass(1_000);

        assertThat(most).hasValue(1);
        heir.assertFilled(bin, 20, MIB);
    }

    private static BinState askForAll(Driver driver) {
        BinState bin = driver.filled(0, CELLS, CELL_BYTES);
        driver.checkpoint(List.of(bin));
        for (int i = 0; i < CELLS; i++) {
            bin.get(Driver.key(i), new ByteWriter());
        }
        return bin;
    }
}
