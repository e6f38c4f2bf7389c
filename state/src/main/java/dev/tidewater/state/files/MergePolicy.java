package dev.tidewater.state.files;

import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.memory.Cell;
import java.util.List;
import java.util.function.Function;

/// Chooses which runs of a shard to merge. Runs of a size are merged in tiers, so that a cell is rewritten only a
/// few times, and the whole shard is merged once the newer runs outweigh the oldest, which bounds the wasted space.
///
/// Each merge is uploaded, so a large bin has wider tiers, and a cell passes through two. See
/// `journal/full-density.md`.
final class MergePolicy {
    private static final int TIER_RUNS = 6;
    private static final int WIDE_TIER_RUNS = 12;
    private static final int MIN_RUNS_FOR_FULL = 4;

    private MergePolicy() {}

    /// With so many runs a shard is merged whatever their sizes, and the merger stops pausing.
    static boolean isCrowded(Shard<?> shard) {
        return shard.runs().size() > (isOfLargeBin(shard) ? 3 * WIDE_TIER_RUNS : 3 * TIER_RUNS - 2);
    }

    private static boolean isOfLargeBin(Shard<?> shard) {
        return !shard.range().equals(Range.ALL);
    }

    /// The newest runs share packs with other shards', and have to be merged away with those, or the packs would be
    /// written again. Older tiers are spread out, since together they would make one checkpoint of gigabytes.
    private static int tierRuns(Shard<?> shard, boolean isNewest, double spread) {
        if (!isOfLargeBin(shard)) {
            return TIER_RUNS;
        }
        return isNewest ? WIDE_TIER_RUNS : (int) (WIDE_TIER_RUNS * (0.75 + 0.75 * spread));
    }

    /// Returns adjacent runs, newest first, or none. `salt` staggers shards that would otherwise all fall due at once.
    static <R> List<R> choose(Shard<R> shard, Function<R, RunInfo> infoOf, long salt) {
        List<R> runs = shard.runs();
        int count = runs.size();
        if (count < 2) {
            return List.of();
        }
        long[] sizes = new long[count];
        long newerBytes = 0;
        long removals = 0;
        for (int i = 0; i < count; i++) {
            RunInfo info = infoOf.apply(runs.get(i));
            sizes[i] = info.range().share(info.length(), shard.range());
            newerBytes += i < count - 1 ? sizes[i] : 0;
            removals += info.range().share(info.removals(), shard.range());
        }
        RunInfo oldest = infoOf.apply(runs.getLast());
        double spread = (Cell.mix(salt + shard.range().from()) & 0xff) / 256.0;
        double threshold = 1 + spread;
        if ((count >= MIN_RUNS_FOR_FULL && newerBytes >= threshold * sizes[count - 1])
                || removals * 2 > oldest.range().share(oldest.cells(), shard.range())) {
            return runs;
        }
        for (int first = 0, end; first < count; first = end) {
            long largest = sizes[first];
            for (end = first + 1; end < count && sizes[end] <= 2 * largest; end++) {
                largest = Math.max(largest, sizes[end]);
            }
            if (end - first >= tierRuns(shard, first == 0 && largest < sizes[count - 1] / 64, spread)) {
                return runs.subList(first, end);
            }
        }
        return isCrowded(shard) ? runs.subList(0, count - 1) : List.of();
    }
}
