import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Flow;
import dev.tidewater.core.bin.*;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.*;
import dev.tidewater.core.state.*;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.state.StateHost;
import dev.tidewater.state.store.CheckpointStore;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// Erases keys from one bin on the real storage engine, whose memory holds 64 MiB. Each key has 100 cells of 100 bytes.
public final class RemovalCost {
    private static final int CELLS_PER_KEY = 100;

    private static StateBackend state;

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        CheckpointStore store = CheckpointStore.open(Files.createDirectories(dir.resolve("store")).toString());
        Thread main = Thread.currentThread();
        state = StateHost.open("job", dir.resolve("cache"), store, 64 << 20, Long.MAX_VALUE).backend(1, () -> LockSupport.unpark(main));
        Stage stage = new Layout(Flow.graphOf(new FleetJob(), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of())).stage(0);
        for (int round = 0; round < 4; round++) { // The first is for the compiler.
            for (int[] size : new int[][] {{3_000, 1}, {3_000, 300}, {30_000, 1}, {30_000, 3_000}}) {
                if (round > 0 || size[0] == 3_000) {
                    erase(stage, size[0], size[1]);
                }
            }
        }
        System.exit(0);
    }

    private static void erase(Stage stage, int keys, int erased) {
        try (Bin bin = new Bin(state.empty(new LaneId(0, 0), 0), stage, new AgendaBudget(1 << 20), _ -> {})) {
            for (int cell = 0; cell < keys * CELLS_PER_KEY; cell++) {
                await(() -> !state.isFull());
                bin.cells().put(nameOf(cell % keys, cell / keys), Slice.of(new byte[100]));
            }
            bin.cells().compact();
            await(bin.cells()::isCompacted);

            long[] removalNs = {0};
            long startNs = processNs();
            bin.erasing.begin(2, KeyDigests.of(IntStream.range(0, erased).mapToObj(RemovalCost::keyOf).toList())::contains);
            await(() -> {
                long beforeNs = threadNs();
                int items = bin.erasing.advance(512);
                removalNs[0] += items > 0 ? threadNs() - beforeNs : 0;
                if (items > 0) {
                    LockSupport.unpark(Thread.currentThread());
                }
                return bin.erasing.erasedThrough() == 2;
            });
            long erasedNs = processNs();
            await(() -> !bin.erasing.hasTraces());
            System.out.printf("%,9d cells, %,7d erased: search %4d ms, removal %6.1f ms, compaction %4d ms of CPU%n",
                    keys * CELLS_PER_KEY, erased * CELLS_PER_KEY, (erasedNs - startNs - removalNs[0]) / 1_000_000, removalNs[0] / 1e6, (processNs() - erasedNs) / 1_000_000);

            for (int key = Math.max(0, erased - 20); key < erased + 20; key++) {
                if ((bin.cells().getNow(nameOf(key, 7), new ByteWriter()) == BinState.Lookup.FOUND) != (key >= erased)) {
                    throw new AssertionError("key " + key + " is wrong");
                }
            }
        }
    }

    private static byte[] keyOf(int key) {
        return ("k" + key).getBytes(UTF_8);
    }

    private static Slice nameOf(int key, int entry) {
        ByteWriter name = new ByteWriter();
        CellNames.write(name, 1, Slice.of(keyOf(key)));
        name.putInt(entry);
        return new Slice().set(name);
    }

    private static void await(BooleanSupplier condition) {
        for (boolean worked = state.doWork(); !condition.getAsBoolean(); worked = state.doWork()) {
            if (!worked) {
                LockSupport.parkNanos(10_000_000);
            }
        }
    }

    private static long threadNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long processNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
