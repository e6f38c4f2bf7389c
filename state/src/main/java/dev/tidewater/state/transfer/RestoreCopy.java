package dev.tidewater.state.transfer;

import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.files.Tree;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler.Pool;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/// Brings the runs of bins that were restored together to the disk, the newest first. Thread-safe.
///
/// The newest runs hold what the last checkpoints changed, which is what the replay is about to ask for, a cell and a
/// request at a time. So once output waits for the bins, single reads wait for those runs, and for the indexes of the
/// others. Of a small checkpoint, all runs count as the newest.
///
/// Reads wait for all the rest too, once the store has fallen so far behind with them that the copy would end sooner.
public final class RestoreCopy {
    /// Is told of its progress, on a background thread.
    public interface Listener {
        /// Output waits, and these runs are on the disk while older ones are not.
        ///
        /// @param bin its place in the list of trees
        void onNewestCopied(int bin, List<Shard<Run>> newest);

        void onCopied();
    }

    /// Much more than the newest run is a merge of cells that have mostly gone cold.
    private static final int MOST_TIMES_NEWEST = 5;

    /// A store that keeps up gives a read its turn well within this time.
    private static final long BEHIND_MS = 1_000;

    private final Jobs jobs;
    private final Copier copier;
    private final Listener listener;
    private final List<Tree> trees;
    private final Set<Run> newest = new LinkedHashSet<>();
    private final Set<Run> older = new LinkedHashSet<>();
    /// How many of the newest runs' copy and the indexes' fetch are under way. It never rises from 0.
    private final AtomicInteger firstParts = new AtomicInteger(1);

    private volatile boolean isUrgent;
    private volatile boolean hasOvertaken;
    private volatile boolean isCopied;

    /// @param trees the bins', as they were restored
    /// @param memoryBytes how much of the newest runs of a large checkpoint is worth loading
    public RestoreCopy(Jobs jobs, Copier copier, Sizes sizes, List<Tree> trees, long memoryBytes, Listener listener) {
        this.jobs = jobs;
        this.copier = copier;
        this.listener = listener;
        this.trees = trees;
        List<Shard<Run>> shards =
                trees.stream().flatMap(tree -> tree.shards().stream()).collect(Collectors.toCollection(ArrayList::new));
        boolean isSmall = trees.stream().mapToLong(Tree::bytes).sum() <= sizes.quickCopyBytes();
        long shardBytes = Math.min(memoryBytes, sizes.quickCopyBytes()) / shards.size();
        for (int level = 0; !shards.isEmpty(); level++) {
            int depth = level + 1;
            shards.removeIf(shard -> shard.runs().size() < depth);
            for (Shard<Run> shard : shards) {
                List<Run> runs = shard.runs().subList(0, depth);
                (isSmall || areNewest(runs, shardBytes) ? newest : older).add(runs.getLast());
            }
        }
        older.removeAll(newest);
    }

    private static boolean areNewest(List<Run> runs, long maxBytes) {
        return runs.stream().mapToLong(run -> run.info.length()).sum()
                <= Math.min(
                        maxBytes,
                        (long) MOST_TIMES_NEWEST * runs.getFirst().info.length());
    }

    public void start() {
        copier.copy(newest, () -> isUrgent ? StoreUse.AWAITED : StoreUse.COPY, this::onFirstPartEnded);
    }

    /// Lifts the pace, since output waits for the bins. It may come before the start.
    public void hurry() {
        if (!isUrgent) {
            isUrgent = true;
            boolean isFirstPart = firstParts.getAndUpdate(parts -> parts == 0 ? 0 : parts + 1) > 0;
            jobs.start(Pool.TRANSFER, () -> {
                copier.reconsider();
                copier.fetchIndexes(older, isFirstPart ? this::onFirstPartEnded : () -> {});
                return Jobs.DONE;
            });
        }
    }

    /// Whether single reads should leave the store to it. A slow store is no reason not to, since they would only add
    /// to its load. A full disk is, since they need none.
    public boolean holdsReadsBack() {
        return isUrgent && (firstParts.get() > 0 || (hasOvertaken && !isCopied)) && !copier.diskFails();
    }

    /// Decides whether a read that has its turn at the store should wait for the copy instead, as later ones then do.
    ///
    /// @param reads how many of the writer's reads wait for the store
    public boolean overtakes(int reads, long waitedMs) {
        if (isUrgent && !isCopied && !hasOvertaken && waitedMs > BEHIND_MS && copier.endsSoonerThan(reads)) {
            hasOvertaken = true;
        }
        return hasOvertaken && holdsReadsBack();
    }

    private void onFirstPartEnded() {
        if (firstParts.decrementAndGet() == 0) {
            for (int bin = 0; isUrgent && !older.isEmpty() && bin < trees.size(); bin++) {
                listener.onNewestCopied(
                        bin,
                        trees.get(bin).shards().stream()
                                .map(shard -> shard.newest(newest::contains))
                                .toList());
            }
            jobs.wake();
            copier.copy(older, () -> isUrgent ? StoreUse.RECOVERY : StoreUse.COPY, this::onCopied);
        }
    }

    private void onCopied() {
        isCopied = true;
        listener.onCopied();
        jobs.wake();
    }
}
