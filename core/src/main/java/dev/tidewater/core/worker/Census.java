package dev.tidewater.core.worker;

import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;

/// One pass over all of a writer's bins that takes their figures. A writer may have 100,000, so it goes in steps.
final class Census {
    private static final int BINS_PER_STEP = 1024;

    private static final class Tally {
        final LaneWorker lane;
        final List<Integer> bins = new ArrayList<>();
        final List<Long> events = new ArrayList<>();
        final List<Long> items = new ArrayList<>();
        final List<Long> bytes = new ArrayList<>();
        long timeMs;

        Tally(LaneWorker lane) {
            this.lane = lane;
        }
    }

    private final List<Tally> tallies;
    private int tallying;
    private int nextBin;
    /// Of followed bins too, since they take the thread's time as well.
    private long allItems;

    private long sourceEvents;
    private long stateBytes;

    Census(List<LaneWorker> lanes) {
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
        if (holding.ownership != null) {
            long size = holding.copy == null ? 0 : holding.copy.bin.cells().sizeBytes();
            tally.bins.add(holding.number);
            tally.events.add(holding.events);
            tally.items.add(holding.items);
            tally.bytes.add(size);
            tally.timeMs = Math.max(tally.timeMs, holding.frontierMs());
            stateBytes += size;
            sourceEvents += tally.lane.stage.kind() == Stage.Kind.SOURCE ? holding.events : 0;
        }
        allItems += holding.items;
        holding.events = 0;
        holding.items = 0;
    }

    long sourceEvents() {
        return sourceEvents;
    }

    long stateBytes() {
        return stateBytes;
    }

    int ownedBins() {
        return tallies.stream().mapToInt(tally -> tally.bins.size()).sum();
    }

    /// Each bin's figures, with the thread's time since the last census shared out by events and timers.
    List<WorkerMessage.LaneLoad> detail(float seconds, long busyNs) {
        float microsPerItem = busyNs / 1e3f / Math.max(allItems, 1);
        return tallies.stream()
                .filter(tally -> !tally.bins.isEmpty())
                .map(tally -> new WorkerMessage.LaneLoad(
                        tally.lane.id,
                        tally.timeMs,
                        BinSet.of(tally.bins.stream().mapToInt(Integer::intValue)),
                        tally.events.stream().map(events -> events / seconds).toList(),
                        tally.items.stream()
                                .map(items -> items * microsPerItem / seconds)
                                .toList(),
                        tally.bytes))
                .toList();
    }
}
