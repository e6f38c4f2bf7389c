package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// One pass over all of a writer's bins that takes their figures. A writer may have 100,000, so it goes in steps.
final class BinCensus {
    private static final int BINS_PER_STEP = 512;

    /// Some of a lane's bins, whose figures are worked out only when they are sent.
    record Piece(int bins, Supplier<WorkerMessage.LaneLoad> figures) {}

    private static final class Tally {
        final LaneWorker lane;
        final IntStream.Builder bins = IntStream.builder();
        final LongStream.Builder events = LongStream.builder();
        final LongStream.Builder items = LongStream.builder();
        final LongStream.Builder bytes = LongStream.builder();
        long timeMs;

        Tally(LaneWorker lane) {
            this.lane = lane;
        }
    }

    private final List<Tally> tallies;
    private int tallying;
    private int nextBin;
    private int ownedBins;
    /// Of followed bins too, since they take the thread's time as well.
    private long allItems;

    private long sourceEvents;
    private long stateBytes;

    BinCensus(List<LaneWorker> lanes) {
        this.tallies = lanes.stream().map(Tally::new).toList();
    }

    /// Counts some more bins, and returns whether all have been counted.
    boolean advance() {
        int left = BINS_PER_STEP;
        for (; tallying < tallies.size(); tallying++, nextBin = 0) {
            Tally tally = tallies.get(tallying);
            for (Holding holding : tally.lane.holdingsFrom(nextBin)) {
                if (left-- == 0) {
                    nextBin = holding.number;
                    return false;
                }
                count(tally, holding);
            }
        }
        return true;
    }

    private void count(Tally tally, Holding holding) {
        long events = holding.takeEvents();
        long items = holding.takeItems();
        if (holding.ownership() != null) {
            long size = holding.copy() == null ? 0 : holding.copy().bin.cells().sizeBytes();
            ownedBins++;
            tally.bins.add(holding.number);
            tally.events.add(events);
            tally.items.add(items);
            tally.bytes.add(size);
            tally.timeMs = Math.max(tally.timeMs, holding.frontierMs());
            stateBytes += size;
            sourceEvents += tally.lane.stage.kind() == Stage.Kind.SOURCE ? events : 0;
        }
        allItems += items;
    }

    long sourceEvents() {
        return sourceEvents;
    }

    long stateBytes() {
        return stateBytes;
    }

    int ownedBins() {
        return ownedBins;
    }

    /// Each bin's figures, with the thread's time since the last census shared out by events and timers.
    List<Piece> detail(float seconds, long busyNs, int mostBins) {
        float microsPerItem = busyNs / 1e3f / Math.max(allItems, 1);
        List<Piece> pieces = new ArrayList<>();
        for (Tally tally : tallies) {
            int[] bins = tally.bins.build().toArray();
            long[] events = tally.events.build().toArray();
            long[] items = tally.items.build().toArray();
            long[] bytes = tally.bytes.build().toArray();
            for (int start = 0; start < bins.length; start += mostBins) {
                int from = start;
                int to = Math.min(bins.length, from + mostBins);
                pieces.add(new Piece(
                        to - from,
                        () -> new WorkerMessage.LaneLoad(
                                tally.lane.id,
                                tally.timeMs,
                                BinSet.of(Arrays.stream(bins, from, to)),
                                Arrays.stream(events, from, to)
                                        .mapToObj(count -> count / seconds)
                                        .toList(),
                                Arrays.stream(items, from, to)
                                        .mapToObj(count -> count * microsPerItem / seconds)
                                        .toList(),
                                Arrays.stream(bytes, from, to).boxed().toList())));
            }
        }
        return pieces;
    }
}
