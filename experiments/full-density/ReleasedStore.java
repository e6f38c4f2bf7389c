package dev.tidewater.state;

import dev.tidewater.state.Driver;
import dev.tidewater.state.store.CheckpointStore;

import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.StateBackend.Capture;
import java.nio.file.Path;
import java.util.List;

/// Writes the store that `ReleasedStoresTest` opens. Compile it with a release's `api`, `core` and `state`, and the
/// latter's tests. Arguments: folders for the disk and the store.
public final class ReleasedStore {
    public static void main(String[] args) throws Exception {
        try (Driver driver = Driver.onThreads(Path.of(args[0]), CheckpointStore.open(args[1]), 8 << 20, 1)) {
            BinState bin = driver.backend.empty(Driver.LANE, 0);
            for (int step : new int[] {1, 7, 10}) {
                for (int cell = 0; cell < 1_000; cell += step) {
                    if (step == 10) {
                        bin.remove(Driver.key(cell));
                    } else {
                        driver.put(bin, cell, "%d/%-200d".formatted(step, cell).getBytes());
                    }
                }
                driver.await(driver.backend.checkpoint(
                        Driver.LANE, driver.nextId(), List.of(new Capture(0, bin, () -> new byte[5_000]))));
            }
        }
    }
}
