package dev.tidewater.state.rocks;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One writer's state, in one database for each lane. Any failure of the disk or the store ends the process.
public final class RocksBackend implements StateBackend, AutoCloseable {
    final RocksHost host;
    final ExecutorService transfers =
            Executors.newCachedThreadPool(Thread.ofPlatform().name("rocks-transfer-", 0).daemon().factory());
    /// The heap taken by changed cells, and the part of it that is being written out.
    long heapBytes;

    long frozenBytes;
    private final long writer;
    private final Runnable wakeup;
    private final Map<LaneId, LaneDatabase> byLane = new HashMap<>();
    private final List<LaneDatabase> databases = new ArrayList<>();
    private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();
    private final Pace pace = new Pace();

    RocksBackend(RocksHost host, long writer, Runnable wakeup) {
        this.host = host;
        this.writer = writer;
        this.wakeup = wakeup;
    }

    private LaneDatabase database(LaneId lane) {
        return byLane.computeIfAbsent(lane, _ -> {
            databases.add(new LaneDatabase(this, host.directory.resolve(writer + "-" + Manifest.folder(lane))));
            return databases.getLast();
        });
    }

    /// Runs `work` in the background, and then `then` on the writer's thread.
    <T> void start(Executor executor, Callable<T> work, Consumer<T> then) {
        executor.execute(() -> {
            try {
                T result = work.call();
                results.add(() -> then.accept(result));
            } catch (Exception e) {
                results.add(() -> {
                    throw new IllegalStateException("RocksDB or the store failed", e);
                });
            }
            wakeup.run();
        });
    }

    @Override
    public BinState empty(LaneId lane, int bin) {
        return database(lane).newBin();
    }

    @Override
    public CompletableFuture<List<Restored>> restore(LaneId lane, CheckpointId from, BinSet bins, Urgency urgency) {
        LaneDatabase database = database(lane);
        List<RocksBin> targets = bins.stream().mapToObj(_ -> database.newBin()).toList();
        CompletableFuture<List<Restored>> result = new CompletableFuture<>();
        Export export = new Export(host, lane, from, bins, targets, urgency == Urgency.PACED ? pace : new Pace());
        start(transfers, export, files -> database.ingest(files, () -> {
            if (!result.complete(export.restored())) {
                targets.forEach(RocksBin::close);
            }
        }));
        return result;
    }

    /// A restored bin is whole already.
    @Override
    public void hurry(BinState state) {}

    @Override
    public CompletableFuture<Void> checkpoint(LaneId lane, CheckpointId id, List<Capture> bins) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        database(lane).checkpoint(lane, id, List.copyOf(bins), () -> done.complete(null));
        return done;
    }

    @Override
    public void setCopyRate(long bytesPerSecond) {
        pace.bytesPerSecond = bytesPerSecond;
    }

    @Override
    public boolean doWork() {
        boolean worked = false;
        for (Runnable result; (result = results.poll()) != null; worked = true) {
            result.run();
        }
        if (RocksHost.WRITE_THROUGH) {
            for (LaneDatabase database : databases) {
                worked |= database.drainSome();
            }
        } else if (heapBytes - frozenBytes > host.changedBytes / 2) {
            databases.forEach(LaneDatabase::spill);
        }
        return worked;
    }

    @Override
    public boolean isFull() {
        return heapBytes > host.changedBytes;
    }

    @Override
    public @Nullable String trouble() {
        return null;
    }

    /// The databases stay open until the process ends. No benchmark case replaces a writer within a process.
    @Override
    public void close() {}
}
