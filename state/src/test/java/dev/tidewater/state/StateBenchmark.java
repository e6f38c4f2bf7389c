package dev.tidewater.state;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Collector;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/// Measures one writer's state alone, under the fleet job's pattern: three reads and writes an event, of 8, 50 and
/// 1,040 bytes, on uneven keys, with a checkpoint every 5 s. Every read is checked.
///
/// Arguments: an empty folder, memory in MiB, vehicles (12.6 kB each), events a second (0 for no limit), seconds,
/// and optionally MiB of page cache.
final class StateBenchmark {
    private static final int BINS = 32;
    private static final int[] VALUE_BYTES = {8, 50, 1_040};
    private static final int LARGE_CELLS = 12;
    private static final int BATCH = 256;

    private final Backend backend;
    private final List<BinState> bins;
    private final int[] writes;
    private final SplittableRandom random = new SplittableRandom();
    private final ByteWriter key = new ByteWriter();
    private final ByteWriter value = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private final Slice keySlice = new Slice();
    private final Slice valueSlice = new Slice();
    private final Histogram upkeepNs = new Histogram(3);
    private final int[] batch = new int[BATCH];
    private long coldEvents;

    private StateBenchmark(Backend backend, int vehicles) {
        this.backend = backend;
        bins = IntStream.range(0, BINS)
                .mapToObj(bin -> backend.empty(Driver.LANE, bin))
                .toList();
        writes = new int[vehicles * (LARGE_CELLS + 2)];
    }

    public static void main(String[] args) throws IOException {
        Thread thread = Thread.currentThread();
        try (CheckpointStore store = CheckpointStore.open(args[0] + "/store");
                StateHost host = StateHost.open(
                        "job",
                        Path.of(args[0], "disk"),
                        store,
                        Long.parseLong(args[1]) << 20,
                        args.length > 5 ? Long.parseLong(args[5]) << 20 : Long.MAX_VALUE);
                Backend backend = host.backend(1, () -> LockSupport.unpark(thread))) {
            new StateBenchmark(backend, Integer.parseInt(args[2]))
                    .run(store, Long.parseLong(args[3]), Long.parseLong(args[4]));
        }
    }

    private void run(CheckpointStore store, long rate, long seconds) throws IOException {
        int vehicles = writes.length / (LARGE_CELLS + 2);
        for (int event = 0; event < vehicles * LARGE_CELLS; event++) {
            while (!apply(event, true) || backend.isFull()) {
                upkeep();
            }
            backend.doWork();
        }
        long sequence = 1;
        CompletableFuture<Void> stored = checkpoint(sequence);
        while (!stored.isDone()) {
            upkeep();
        }
        upkeepNs.reset();
        coldEvents = 0;
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long processNs = system.getProcessCpuTime();
        long threadNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startNs = System.nanoTime();
        long events = 0;
        for (long elapsedNs; (elapsedNs = System.nanoTime() - startNs) < seconds * 1_000_000_000; ) {
            if (stored.isDone() && elapsedNs > sequence * 5_000_000_000L - 2_500_000_000L) {
                Retained retained = new Retained(
                        Map.of(new CheckpointId(1, sequence), BinSet.range(0, BINS)), Map.of(1L, sequence), Set.of());
                Collector.collect(store, Driver.LANE, retained);
                stored = checkpoint(++sequence);
            }
            if (rate > 0 && events > elapsedNs / 1e9 * rate) {
                LockSupport.parkNanos(1_000_000);
            } else {
                applyBatch(vehicles);
                events += BATCH;
            }
        }
        System.out.printf(
                "%,d events/s; CPU ns/event: process %d, event thread %d; cold %.1f%%; checkpoints %d; upkeep us: p99.9 %d, max %d%n",
                events / seconds,
                (system.getProcessCpuTime() - processNs) / events,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadNs) / events,
                100.0 * coldEvents / events,
                sequence - 1,
                upkeepNs.getValueAtPercentile(99.9) / 1_000,
                upkeepNs.getMaxValue() / 1_000);
    }

    /// Vehicles are uneven, and nine events in ten use their vehicle's usual large cell.
    private void applyBatch(int vehicles) {
        for (int i = 0; i < BATCH; i++) {
            double draw = random.nextDouble();
            int vehicle = (int) (draw * draw * draw * vehicles);
            batch[i] = vehicle * LARGE_CELLS + (random.nextInt(10) == 0 ? random.nextInt(LARGE_CELLS) : 0);
        }
        boolean lookedAhead = false;
        for (int i = 0; i < BATCH; i++) {
            while (!apply(batch[i], true)) {
                for (int ahead = i; ahead < BATCH && !lookedAhead; ahead++) {
                    coldEvents += apply(batch[ahead], false) ? 0 : 1;
                }
                lookedAhead = true;
                upkeep();
            }
        }
        do {
            timed(backend::doWork);
        } while (backend.isFull() && upkeep());
    }

    /// Returns false, having written nothing, if a cell is cold.
    private boolean apply(int event, boolean write) {
        int vehicle = event / LARGE_CELLS;
        BinState bin = bins.get(vehicle % BINS);
        boolean ready = true;
        for (int kind = 0; kind < 3; kind++) {
            int cell = cell(event, kind);
            value.truncate(0);
            Lookup lookup = bin.get(key(cell), value);
            ready &= lookup != Lookup.COLD;
            if (lookup != Lookup.COLD
                    && writes[cell]
                            != (lookup == Lookup.ABSENT
                                    ? 0
                                    : reader.reset(value.array(), 0, 4).getInt())) {
                throw new AssertionError("cell " + cell + " is wrong");
            }
        }
        for (int kind = 0; kind < 3 && ready && write; kind++) {
            int cell = cell(event, kind);
            value.truncate(0);
            value.putInt(++writes[cell]);
            value.reserve(VALUE_BYTES[kind] - Integer.BYTES);
            bin.put(key(cell), valueSlice.set(value));
        }
        return ready;
    }

    private static int cell(int event, int kind) {
        return event / LARGE_CELLS * (LARGE_CELLS + 2) + kind + (kind == 2 ? event % LARGE_CELLS : 0);
    }

    private Slice key(int cell) {
        key.truncate(0);
        key.putLong(0x76656869636c652dL);
        key.putLong(cell);
        key.putLong(~cell);
        return keySlice.set(key);
    }

    private CompletableFuture<Void> checkpoint(long sequence) {
        List<Capture> captures = IntStream.range(0, BINS)
                .mapToObj(bin -> new Capture(bin, bins.get(bin), () -> new byte[0]))
                .toList();
        return timed(() -> backend.checkpoint(Driver.LANE, new CheckpointId(1, sequence), captures));
    }

    private boolean upkeep() {
        if (!timed(backend::doWork)) {
            LockSupport.parkNanos(1_000_000);
        }
        return true;
    }

    private <T> T timed(Supplier<T> step) {
        long startNs = System.nanoTime();
        T result = step.get();
        upkeepNs.recordValue(System.nanoTime() - startNs);
        return result;
    }
}
