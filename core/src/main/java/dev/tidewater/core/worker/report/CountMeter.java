package dev.tidewater.core.worker.report;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.model.Counts;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps the sums of what a writer's own bins in one lane have counted. It looks only at bins that have changed.
final class CountMeter {
    /// One kind of count.
    private static final class Sum {
        final Map<String, Long> byName = new TreeMap<>();
        final Map<Integer, Counts> byBin = new HashMap<>();

        void set(int bin, @Nullable Counts counts) {
            Counts before = byBin.remove(bin);
            if (before != null) {
                before.forEach((name, amount) -> byName.merge(name, -amount, Counts::sum));
            }
            if (counts != null && counts.size() > 0) {
                counts.forEach((name, amount) -> byName.merge(name, amount, Counts::sum));
                byBin.computeIfAbsent(bin, _ -> new Counts()).addAll(counts);
            }
        }

        Map<String, Long> total() {
            return Counts.total(Stream.of(byName));
        }
    }

    private final LaneWorker lane;
    private final BitSet included = new BitSet();
    private final Sum rejects = new Sum();
    private final Sum counters = new Sum();

    CountMeter(LaneWorker lane) {
        this.lane = lane;
    }

    /// A copy that has yet to replay what earlier owners sent is left out, since its counts are of the past.
    void update(int number, @Nullable Holding holding) {
        Ownership tenure = holding == null ? null : holding.ownership();
        Holding.Copy copy = holding == null ? null : holding.copy();
        Bin bin = tenure != null && copy != null && tenure.hasReplayed(copy) ? copy.bin : null;
        included.set(number, bin != null);
        rejects.set(number, bin == null ? null : bin.rejects);
        counters.set(number, bin == null ? null : bin.counters);
    }

    Stream<Usage.LaneCounts> report() {
        return included.isEmpty()
                ? Stream.empty()
                : Stream.of(new Usage.LaneCounts(
                        lane.id,
                        lane.outlet.rollbackNumber(),
                        BinSet.copyOf(included),
                        rejects.total(),
                        counters.total()));
    }
}
