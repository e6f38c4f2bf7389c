package dev.tidewater.core.worker.report;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/// The figures of a writer's bins. A pass brings them up to date in steps, and looks only at bins that have changed.
final class BinCensus {
    private static final int BINS_PER_STEP = 512;

    /// Some of a lane's bins, whose figures are worked out only when they are sent.
    record Piece(int bins, Supplier<WorkerMessage.LaneLoad> figures) {}

    /// By bin. Events and items are those of all passes since the last detail. One second in three would not do: a
    /// closing would be in some writers' figures, and not in others'.
    private static final class Tally {
        final LaneWorker lane;
        final CountMeter counts;
        final BitSet changed;
        final BitSet owned = new BitSet();
        final long[] bytes;
        final long[] events;
        final long[] items;

        Tally(LaneWorker lane) {
            this.lane = lane;
            this.counts = new CountMeter(lane);
            this.changed = lane.changes().watch(BinChanges.Kind.HOLDING, BinChanges.Kind.LEDGER, BinChanges.Kind.WORK);
            this.bytes = new long[lane.stage.binsPerLane()];
            this.events = new long[bytes.length];
            this.items = new long[bytes.length];
        }

        /// The latest time of any input that its own bins have taken.
        long timeMs() {
            return lane.cursors.all().stream()
                    .filter(cursor ->
                            cursor.following().size() < cursor.members().size())
                    .mapToLong(
                            cursor -> Math.max(cursor.timeMs(), cursor.order().stampMs()))
                    .max()
                    .orElse(0);
        }
    }

    private final List<Tally> tallies = new ArrayList<>();
    private int tallying;
    private int nextBin;
    private long sourceEvents;
    private long stateBytes;
    /// Of followed bins too, since they take the thread's time as well.
    private long allItems;

    /// For a lane that holds no bins yet.
    void add(LaneWorker lane) {
        tallies.add(new Tally(lane));
    }

    /// Counts some more bins, and returns whether that has ended the pass. The next call then begins another.
    boolean advance() {
        int left = BINS_PER_STEP;
        for (; tallying < tallies.size(); tallying++, nextBin = 0) {
            Tally tally = tallies.get(tallying);
            while ((nextBin = tally.changed.nextSetBit(nextBin)) >= 0) {
                if (left-- == 0) {
                    return false;
                }
                tally.changed.clear(nextBin);
                count(tally, nextBin);
            }
        }
        tallying = 0;
        return true;
    }

    private void count(Tally tally, int bin) {
        stateBytes -= tally.bytes[bin];
        tally.bytes[bin] = 0;
        tally.owned.clear(bin);
        Holding holding = tally.lane.holding(bin);
        tally.counts.update(bin, holding);
        if (holding == null) {
            return;
        }
        long events = holding.takeEvents();
        long items = holding.takeItems();
        if (holding.ownership() != null) {
            tally.owned.set(bin);
            tally.events[bin] += events;
            tally.items[bin] += items;
            tally.bytes[bin] =
                    holding.copy() == null ? 0 : holding.copy().bin.cells().sizeBytes();
            stateBytes += tally.bytes[bin];
            sourceEvents += tally.lane.stage.kind() == Stage.Kind.SOURCE ? events : 0;
        }
        allItems += items;
    }

    /// Those that it has counted since the last call.
    long takeSourceEvents() {
        long taken = sourceEvents;
        sourceEvents = 0;
        return taken;
    }

    List<Usage.LaneCounts> counts() {
        return tallies.stream().flatMap(tally -> tally.counts.report()).toList();
    }

    long stateBytes() {
        return stateBytes;
    }

    int ownedBins() {
        return tallies.stream().mapToInt(tally -> tally.owned.cardinality()).sum();
    }

    /// Each bin's figures since the last call, with the thread's time since then shared out by events and timers.
    List<Piece> takeDetail(float seconds, long busyNs, int mostBins) {
        float microsPerItem = busyNs / 1e3f / Math.max(allItems, 1);
        List<Piece> pieces = new ArrayList<>();
        for (Tally tally : tallies) {
            int[] bins = tally.owned.stream().toArray();
            long timeMs = tally.timeMs();
            for (int from = 0; from < bins.length; from += mostBins) {
                int[] some = Arrays.copyOfRange(bins, from, Math.min(bins.length, from + mostBins));
                long[] events = pick(tally.events, some);
                long[] items = pick(tally.items, some);
                long[] bytes = pick(tally.bytes, some);
                pieces.add(new Piece(
                        some.length,
                        () -> new WorkerMessage.LaneLoad(
                                tally.lane.id,
                                timeMs,
                                BinSet.of(some),
                                Arrays.stream(events)
                                        .mapToObj(count -> count / seconds)
                                        .toList(),
                                Arrays.stream(items)
                                        .mapToObj(count -> count * microsPerItem / seconds)
                                        .toList(),
                                Arrays.stream(bytes).boxed().toList())));
            }
            Arrays.fill(tally.events, 0);
            Arrays.fill(tally.items, 0);
        }
        allItems = 0;
        return pieces;
    }

    private static long[] pick(long[] byBin, int[] bins) {
        return Arrays.stream(bins).mapToLong(bin -> byBin[bin]).toArray();
    }
}
