package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Stage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// Has a ferry take its records in the order of the [ArrivalLog], and adds an entry for those that have none.
final class ArrivalOrder {
    /// How often an idle bridge's time moves on.
    static final long IDLE_MS = 25;

    private static final long PATIENCE_MS = 1_000;

    /// Passing over a copy in the log costs about this much less than making one.
    private static final int PASSED_PER_ITEM = 8;

    private final Log log;
    private final Stage bridge;
    private final ArrivalLog entries;
    private final Merge merge;
    private final Consumer<Arrivals> append;

    /// The ends of the partitions that have long failed to show what the present entry names.
    private final Map<Integer, CompletableFuture<Long>> provenEnds = new HashMap<>();

    private long proposedMs;
    private long movedMs;

    ArrivalOrder(Log log, Stage bridge, ArrivalLog entries, Merge merge, Consumer<Arrivals> append) {
        this.log = log;
        this.bridge = bridge;
        this.entries = entries;
        this.merge = merge;
        this.append = append;
    }

    /// Hands on up to `limit` records. Time moves only by `onTime`, which hears of each entry before its records.
    Merge.Turn take(int limit, long nowMs, long presentMs, LongConsumer onTime, Inflow.Receiver receiver) {
        int taken = 0;
        for (int left = limit; left > 0 && taken < limit; left--) {
            Arrivals entry = entries.peek(PASSED_PER_ITEM * limit, presentMs);
            if (entry == null) {
                if (entries.isBusy() || !propose(nowMs, presentMs)) {
                    return new Merge.Turn(taken, entries.isBusy() ? 1 : 0, 0);
                }
                continue;
            }
            onTime.accept(entry.timeMs());
            int count = merge.takeBefore(entry.ends(), limit - taken, receiver);
            taken += count;
            movedMs = count > 0 ? nowMs : movedMs;
            if (!isCarriedOut(entry, nowMs)) {
                return new Merge.Turn(taken, 0, 0);
            }
            entries.advance(entry);
            provenEnds.clear();
            movedMs = nowMs;
        }
        return new Merge.Turn(taken, 1, 0);
    }

    /// It has one entry under way at a time. Returns whether it has added one.
    private boolean propose(long nowMs, long presentMs) {
        boolean isUnderWay = proposedMs > entries.lastMs() && nowMs - movedMs < PATIENCE_MS;
        if (isUnderWay || presentMs <= entries.lastMs() || !entries.isOpen()) {
            return false;
        }
        Map<Integer, Long> ends = merge.fetchedEnds();
        if (ends.isEmpty() && presentMs - entries.lastMs() < IDLE_MS) {
            return false;
        }
        append.accept(new Arrivals(presentMs, ends));
        proposedMs = presentMs;
        movedMs = nowMs;
        return true;
    }

    private boolean isCarriedOut(Arrivals entry, long nowMs) {
        for (Map.Entry<Integer, Long> end : entry.ends().entrySet()) {
            long position = merge.positionIn(end.getKey());
            if (position < end.getValue() && !endsAt(end.getKey(), position, nowMs)) {
                return false;
            }
        }
        return true;
    }

    /// A partition may have lost the records that an entry names, before this ferry has seen any of them.
    private boolean endsAt(int partition, long position, long nowMs) {
        CompletableFuture<Long> end = provenEnds.get(partition);
        if (end != null && end.state() == Future.State.SUCCESS && end.resultNow() <= position) {
            return true;
        }
        if (nowMs - movedMs >= PATIENCE_MS && (end == null || end.isDone())) {
            movedMs = nowMs;
            log.recountPartitions();
            provenEnds.put(partition, log.provenEnd(bridge.partition(partition)));
        }
        return false;
    }
}
