package dev.tidewater.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.disk.DirectoryDisk;
import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.io.ThreadScheduler;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// Plays the engine's part for one writer, on fake time or on real threads.
public final class Driver implements AutoCloseable {
    public static final LaneId LANE = new LaneId(0, 3);
    static final Sizes SMALL = new Sizes(128 << 10, 256 << 10);

    /// So little that some files go through the page cache and some past it.
    private static final long PAGE_CACHE_BYTES = 512 << 10;

    private static final AtomicLong SEEDS = new AtomicLong();

    final StateHost host;
    public Backend backend;
    long writer;

    private final FakeTime time;
    private final Clock clock;
    private long sequence;

    /// On fake time.
    Driver(FakeTime time, Disk disk, CheckpointStore store, long memoryBytes, long writer) throws IOException {
        this(time, disk, store, memoryBytes, SMALL, writer);
    }

    Driver(FakeTime time, Disk disk, CheckpointStore store, long memoryBytes, Sizes sizes, long writer)
            throws IOException {
        this(time, new StateHost("job", disk, store, memoryBytes, time, time, sizes, writer), writer);
    }

    private Driver(FakeTime time, StateHost host, long writer) {
        this.time = time;
        this.host = host;
        this.writer = writer;
        clock = time == null ? new SystemClock() : time;
        backend = host.backend(writer, () -> {});
    }

    public static Driver onThreads(Path disk, CheckpointStore store, long memoryBytes, long writer) throws IOException {
        Clock clock = new SystemClock();
        long seed = SEEDS.incrementAndGet();
        return new Driver(
                null,
                new StateHost(
                        "job",
                        new DirectoryDisk(disk, PAGE_CACHE_BYTES),
                        store,
                        memoryBytes,
                        new ThreadScheduler(),
                        clock,
                        SMALL,
                        seed),
                writer);
    }

    public static Slice key(int number) {
        return Slice.of((number % 3 == 0 ? "" + number : "vehicle/" + number + "/cell").getBytes(UTF_8));
    }

    public static byte[] value(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    /// Starts another writer in the same process.
    public void retire(long newWriter) {
        backend.close();
        writer = newWriter;
        backend = host.backend(writer, () -> {});
    }

    public void step() {
        backend.doWork();
        if (time != null) {
            time.step(0);
        }
    }

    public void await(BooleanSupplier condition) {
        long deadlineMs = clock.nowMs() + (time == null ? 120_000 : 1_000_000);
        while (!condition.getAsBoolean()) {
            if (clock.nowMs() > deadlineMs) {
                throw new AssertionError("waited in vain; trouble: " + backend.trouble());
            }
            boolean worked = backend.doWork();
            if (time != null) {
                time.step(worked ? 0 : 100_000_000);
            } else if (!worked) {
                LockSupport.parkNanos(10_000);
            }
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        await(future::isDone);
        return future.join();
    }

    public void pass(long ms) {
        long untilMs = clock.nowMs() + ms;
        await(() -> clock.nowMs() >= untilMs);
    }

    public void put(BinState bin, int key, byte[] value) {
        await(() -> !backend.isFull());
        bin.put(key(key), Slice.of(value));
    }

    /// A bin whose cell `i` is `value(i, valueBytes)`.
    public BinState filled(int bin, int cells, int valueBytes) {
        BinState state = backend.empty(LANE, bin);
        for (int i = 0; i < cells; i++) {
            put(state, i, value(i, valueBytes));
            step();
        }
        return state;
    }

    public void assertFilled(BinState bin, int cells, int valueBytes) {
        for (int i = 0; i < cells; i++) {
            assertThat(Arrays.equals(get(bin, i), value(i, valueBytes)))
                    .as("cell %d", i)
                    .isTrue();
        }
    }

    /// Null if the cell is absent. Throws if it stays cold because the bin is damaged.
    public byte[] get(BinState bin, int key) {
        ByteWriter value = new ByteWriter();
        Lookup[] lookup = new Lookup[1];
        await(() -> (lookup[0] = bin.get(key(key), value)) != Lookup.COLD || bin.damage() != null);
        if (lookup[0] == Lookup.COLD) {
            throw new DamagedCheckpointException(bin.damage(), null);
        }
        return lookup[0] == Lookup.FOUND ? value.toArray() : null;
    }

    public CheckpointId nextId() {
        return new CheckpointId(writer, ++sequence);
    }

    /// Captures the bins as numbers 0, 1 and so on.
    public CompletableFuture<Void> start(CheckpointId id, List<BinState> bins) {
        return backend.checkpoint(
                LANE,
                id,
                IntStream.range(0, bins.size())
                        .mapToObj(i -> new Capture(i, bins.get(i), () -> new byte[0]))
                        .toList());
    }

    public CheckpointId checkpoint(List<BinState> bins) {
        CheckpointId id = nextId();
        await(start(id, bins));
        return id;
    }

    public BinState restore(CheckpointId id, int bin, Urgency urgency) {
        return await(backend.restore(LANE, id, BinSet.of(bin), urgency))
                .getFirst()
                .state();
    }

    @Override
    public void close() throws IOException {
        backend.close();
        if (time != null) {
            // The next millisecond may begin before the task that frees the memory is due.
            pass(2);
        }
        host.close();
    }
}
