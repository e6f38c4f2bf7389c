package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingReadTest extends OnFakeTime {
    private static final int CELLS = 1_000;
    private static final int CELL_BYTES = 20_000;

    @Test
    void oneCallReadsTheLatestOfFarMoreCellsThanMemoryHolds() throws IOException {
        Driver driver = boot(disk, 4 * MIB);
        BinState bin = driver.filled(0, CELLS, CELL_BYTES);
        driver.checkpoint(List.of(bin));
        bin.remove(Driver.key(1));
        driver.put(bin, 2, Driver.value(-2, CELL_BYTES));
        driver.checkpoint(List.of(bin));
        bin.remove(Driver.key(3));
        driver.put(bin, 4, Driver.value(-4, CELL_BYTES));
        assertThat(bin.get(Driver.key(5), new ByteWriter())).isEqualTo(Lookup.COLD);

        for (int i = 0; i < 10 * CELLS; i++) {
            ByteWriter value = new ByteWriter();
            boolean exists = i != 1 && i != 3 && i < CELLS;
            assertThat(bin.getNow(Driver.key(i), value)).isEqualTo(exists ? Lookup.FOUND : Lookup.ABSENT);
            assertThat(value.toArray())
                    .isEqualTo(exists ? Driver.value(i == 2 || i == 4 ? -i : i, CELL_BYTES) : new byte[0]);
        }
    }

    @Test
    void soDoesOneOnAWorkerWhoseIndexesDoNotFit() throws IOException {
        Driver first = boot(disk, 64 * MIB);
        var checkpoint = first.checkpoint(List.of(first.filled(0, 600_000, 8)));
        Driver small = boot(otherDisk, MIB);
        BinState bin = small.restore(checkpoint, 0, Urgency.NOW);
        small.await(bin::isWarm);

        for (int i = 0; i < 600_000; i += 3_000) {
            ByteWriter value = new ByteWriter();
            assertThat(bin.getNow(Driver.key(i), value)).isEqualTo(Lookup.FOUND);
            assertThat(value.toArray()).isEqualTo(Driver.value(i, 8));
        }
    }

    @Test
    void aBinWhoseFilesAFullDiskLosesSaysThatItNeedsRoom() throws IOException {
        Driver driver = boot(disk, 4 * MIB);
        BinState bin = driver.filled(0, CELLS, CELL_BYTES);
        driver.checkpoint(List.of(bin));
        driver.pass(10_000);
        driver.checkpoint(List.of(bin));
        disk.full = true;
        disk.files.clear();

        assertThat(bin.getNow(Driver.key(0), new ByteWriter())).isEqualTo(Lookup.COLD);
        driver.pass(2_000);
        assertThat(driver.backend.mayLackRoom()).isTrue();
        assertThat(bin.needsRoom()).isTrue();

        disk.full = false;
        driver.await(() -> !bin.needsRoom());
        assertThat(bin.damage()).isNull();
    }

    /// A call that is told `COLD` starts again.
    @Test
    @KnownBug(id = "jobs-11", failsWith = "cells that are only in the store")
    void soDoesOneOnANewOwnerThatHasNotCopiedTheFiles() throws IOException {
        Driver first = boot(disk, 4 * MIB);
        var checkpoint = first.checkpoint(List.of(first.filled(0, CELLS, CELL_BYTES)));
        BinState bin = boot(otherDisk, 4 * MIB).restore(checkpoint, 0, Urgency.NOW);

        assertThat(IntStream.range(0, CELLS)
                        .mapToObj(i -> bin.getNow(Driver.key(i), new ByteWriter()))
                        .distinct())
                .as("cells that are only in the store")
                .containsExactly(Lookup.FOUND);
    }
}
