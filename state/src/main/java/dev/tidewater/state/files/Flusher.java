package dev.tidewater.state.files;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.format.Shard;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.io.SerialJob;
import dev.tidewater.state.memory.CellIndex;
import dev.tidewater.state.memory.Changes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;

/// Writes frozen cells to local runs, strictly in the order in which they were frozen. It never needs the store.
public final class Flusher extends SerialJob {
    /// One bin's changes up to the end of an epoch, or with epoch 0, some that are spilled.
    public record Frozen(BinFiles bin, Changes changes, int epoch) {}

    private record Flush(Deque<Frozen> left, IntToLongFunction addresses, Runnable then) {}

    private record Output(Frozen frozen, List<Run> runs) {}

    private final OpenFiles owner;
    private final Merger merger;
    private final Queue<Flush> queue = new ConcurrentLinkedQueue<>();

    public Flusher(OpenFiles owner, Merger merger) {
        super(owner.jobs, Pool.FLUSH);
        this.owner = owner;
        this.merger = merger;
    }

    /// Runs `then` on the flusher's thread when the bins' trees hold these changes and no later ones.
    public void flush(List<Frozen> bins, IntToLongFunction addresses, Runnable then) {
        queue.add(new Flush(new ArrayDeque<>(bins), addresses, then));
        signal();
    }

    public void afterFlushes(Runnable action) {
        flush(List.of(), _ -> 0, action);
    }

    /// Notes that a bin is to be compacted. Returns what begins that, once its changes have been flushed.
    public Runnable compactionOf(BinFiles bin) {
        bin.awaitedCompactions.incrementAndGet();
        return () -> {
            bin.condemnRuns();
            bin.awaitedCompactions.decrementAndGet();
            merger.consider(bin);
        };
    }

    /// Runs `free` when no flush is reading memory. The writer must be closed, so that none starts afterwards.
    public synchronized void whenStopped(Runnable free) {
        free.run();
    }

    @Override
    public synchronized long work() throws IOException {
        for (Flush flush; !owner.jobs.isClosed() && (flush = queue.peek()) != null; ) {
            if (!flush.left().isEmpty()) {
                writeBatch(flush);
                return 0;
            }
            queue.remove().then().run();
        }
        return Jobs.DONE;
    }

    private void writeBatch(Flush flush) throws IOException {
        List<Output> outputs = new ArrayList<>();
        try (RunBatch batch = new RunBatch(owner)) {
            for (Iterator<Frozen> bins = flush.left().iterator(); bins.hasNext() && !batch.isFull(); ) {
                Frozen frozen = bins.next();
                outputs.add(new Output(frozen, write(frozen.bin(), frozen.changes(), flush.addresses(), batch)));
            }
            batch.finish();
            for (Output output : outputs) {
                BinFiles bin = output.frozen().bin();
                if (!output.runs().isEmpty()) {
                    bin.update(tree -> tree.with(output.runs()));
                    merger.consider(bin);
                }
                bin.onFlushed(output.frozen().epoch());
                flush.left().removeFirst();
            }
        }
    }

    /// Only this job splits shards, so they are still the same when the runs are added.
    private List<Run> write(BinFiles files, Changes changes, IntToLongFunction addresses, RunBatch batch)
            throws IOException {
        files.update(tree -> tree.splitFor(changes, owner.sizes.shardBytes()));
        long[] entries = changes.sorted();
        List<Run> runs = new ArrayList<>();
        int next = 0;
        for (Shard<Run> shard : files.tree().shards()) {
            int from = next;
            while (next < entries.length
                    && CellIndex.hashOf(entries[next]) < shard.range().to()) {
                next++;
            }
            int to = next;
            if (from < to) {
                long expectedBytes = changes.bytes / entries.length * (to - from);
                runs.add(requireNonNull(batch.write(files, shard.range(), expectedBytes, writer -> {
                    for (int i = from; i < to; i++) {
                        writer.add(addresses.applyAsLong((int) entries[i]));
                    }
                })));
            }
        }
        return runs;
    }
}
