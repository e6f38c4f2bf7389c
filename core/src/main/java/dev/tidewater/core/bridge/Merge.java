package dev.tidewater.core.bridge;

import static dev.tidewater.core.bridge.Ferry.HISTORY_MS;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.wire.SourceTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Takes the records of a topic's partitions in order of time, and keeps the topic's time. It holds no record itself:
/// a partition that is ahead is simply not read.
///
/// While there are records, time follows them. When every partition is drained, it follows the clock instead, unless
/// the
/// source is *behind*: its latest record did not come in time. More such are then expected, and time rests until every
/// partition has been seen to get none for [Ferry#HISTORY_MS].
final class Merge implements AutoCloseable {
    /// Longer than a record that came in time waits for idle partitions, and than a running ferry leaves between
    /// probes.
    private static final long PROMPT_MS = 1_000;

    /// Takes the merged records.
    interface Receiver {
        void accept(int partition, LogRecord record, long timeMs);
    }

    private final List<Inflow> all = new ArrayList<>();
    private final List<Inflow> headless = new ArrayList<>();
    private final Queue<Inflow> heads = new PriorityQueue<>(
            Comparator.comparingLong(Inflow::headMs).thenComparingInt(inflow -> inflow.partition.index()));
    /// Those that have no more to copy again, while others have.
    private final List<Inflow> recopied = new ArrayList<>();

    private final boolean isAwaited;
    /// Null once all that it names has been handed on.
    private @Nullable Recopy recopy;
    /// See [Recopy#passedMs].
    private long passedMs;

    private long timeMs;
    private long heardMs;
    /// The latest of the records' own times.
    private long datedMs;

    private long probedMs;
    /// Since when it has watched the partitions without a break.
    private long watchedMs;

    /// @param heardMs see [#heardMs]
    /// @param isAwaited whether other input waits for its time, which then cannot wait for the topic's first record
    Merge(long timeMs, long heardMs, boolean isAwaited) {
        this.timeMs = timeMs;
        this.heardMs = heardMs;
        this.datedMs = timeMs;
        this.isAwaited = isAwaited;
    }

    /// Has it begin with the records that were copied before.
    void beginWith(Recopy earlier) {
        recopy = earlier;
    }

    void add(Inflow inflow) {
        all.add(inflow);
        headless.add(inflow);
    }

    void probe(long presentMs) {
        watchedMs = Math.abs(presentMs - probedMs) > PROMPT_MS ? presentMs : watchedMs;
        probedMs = presentMs;
        all.forEach(inflow -> inflow.probe(presentMs));
    }

    /// Hands on up to `limit` records that nothing earlier can follow, and returns how many.
    ///
    /// @throws LogGapException if a partition is no longer the one that was being read
    int take(int limit, long presentMs, Receiver receiver) {
        // Only a clock that was wrong can have taken these further.
        long latestMs = presentMs + SourceTime.SKEW_MS;
        timeMs = Math.min(timeMs, latestMs);
        heardMs = Math.min(heardMs, latestMs);
        datedMs = Math.min(datedMs, latestMs);
        long quietMs = Long.MAX_VALUE;
        for (int i = headless.size() - 1; i >= 0; i--) {
            if (findPlace(headless.get(i), presentMs)) {
                headless.remove(i);
            } else {
                quietMs = Math.min(quietMs, quietMs(headless.get(i)));
            }
        }
        int taken = 0;
        for (; taken < limit && !heads.isEmpty() && mayGo(heads.element(), quietMs, presentMs); taken++) {
            Inflow first = heads.remove();
            followRecord(first, presentMs);
            receiver.accept(first.partition.index(), first.head(), timeMs);
            first.passHead();
            if (!findPlace(first, presentMs)) {
                headless.add(first);
                quietMs = Math.min(quietMs, quietMs(first));
            }
        }
        if (recopy != null && !all.isEmpty() && recopied.size() == all.size()) {
            endRecopy(recopy);
        }
        return taken;
    }

    /// Returns false if it has to stay among the headless.
    private boolean findPlace(Inflow inflow, long presentMs) {
        boolean hasHead = inflow.findHead(presentMs);
        if (recopy != null && !inflow.isBefore(recopy.offset(inflow.partition.index()))) {
            return recopied.add(inflow);
        }
        return hasHead && heads.add(inflow);
    }

    private void endRecopy(Recopy ended) {
        timeMs = Math.max(timeMs, ended.timeMs());
        passedMs = ended.passedMs();
        headless.addAll(recopied);
        recopied.clear();
        recopy = null;
    }

    /// A record that the clock has only just overtaken stops it too, so that those which follow keep their times.
    private void followRecord(Inflow first, long presentMs) {
        long headMs = first.headMs();
        if (headMs > datedMs && headMs > timeMs - HISTORY_MS) {
            boolean cameInTime = headMs >= timeMs
                    && first.arrivedMs(presentMs) - headMs <= Inflow.TRANSIT_MS
                    && presentMs - headMs <= PROMPT_MS;
            heardMs = cameInTime ? headMs : presentMs;
        } else if (isBehind() && isRecent(first.head().timestampMs())) {
            heardMs = presentMs;
        }
        datedMs = Math.max(datedMs, headMs);
        timeMs = Math.max(timeMs, headMs);
        if (timeMs < passedMs && Math.abs(first.head().timestampMs() - timeMs) > Inflow.TRANSIT_MS) {
            timeMs = passedMs;
        }
    }

    private boolean isBehind() {
        return heardMs - timeMs >= Inflow.TRANSIT_MS;
    }

    /// Such a record shows that a source goes on, although it is no newer than one before it. One with no stamp, or
    /// with a clock that has never been set, must not hold time for good.
    private boolean isRecent(long stampMs) {
        return stampMs > Dating.EARLIEST_MS && stampMs <= timeMs && stampMs > timeMs - Dating.LEAP_MS;
    }

    /// A late record gains nothing by waiting, and a stream of them would keep the other partitions' records back.
    private boolean mayGo(Inflow first, long quietMs, long presentMs) {
        return first.headMs() <= timeMs || first.arrivedMs(presentMs) <= quietMs;
    }

    private static long quietMs(Inflow headless) {
        return headless.atEnd() ? headless.settledMs() : Long.MIN_VALUE;
    }

    /// Moves time on as far as no record is to be expected.
    void followClock() {
        if (all.isEmpty() || recopy != null || (timeMs == Dating.NONE && !isAwaited)) {
            return;
        }
        long settledMs = Long.MAX_VALUE;
        for (Inflow inflow : all) {
            settledMs = Math.min(settledMs, inflow.settledMs());
        }
        boolean hasRested =
                heads.isEmpty() && settledMs + Inflow.TRANSIT_MS - Math.max(heardMs, watchedMs) >= HISTORY_MS;
        if (!isBehind() || hasRested) {
            timeMs = Math.max(
                    timeMs,
                    Math.min(
                            settledMs,
                            heads.isEmpty() ? settledMs : heads.element().headMs()));
        }
    }

    long timeMs() {
        return timeMs;
    }

    /// When the latest record came, by the log's clock, or its own time if it came in time.
    long heardMs() {
        return heardMs;
    }

    /// Whether it has handed on all that there is.
    boolean isLevel() {
        return heads.isEmpty() && headless.stream().allMatch(Inflow::atEnd);
    }

    /// For each partition, the first offset that has not been handed on.
    Map<Integer, Long> positions() {
        Map<Integer, Long> positions = new TreeMap<>();
        all.forEach(inflow -> positions.put(inflow.partition.index(), inflow.position()));
        return positions;
    }

    @Override
    public void close() {
        all.forEach(Inflow::close);
    }
}
