package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.wire.Control;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The old owner's side of a move: stop at the agreed time, wait for the acknowledgements, and release.
///
/// If the time does not come within a bound, or has passed, the bins are released where they stand.
final class Handoff {
    /// A planned time is never waited for longer than this, in case this worker's clock is behind.
    private static final long LONGEST_WAIT_MS = 30_000;

    private static final long LONGEST_DELAY_MS = 3_000;

    private final int generation;
    private final BinSet bins;
    private final Outlet outlet;
    private final Host host;
    private final long plannedMs;
    private final long announceByMs;
    private final List<Holding> running;
    private final Map<Integer, Cut> cuts = new TreeMap<>();
    /// Set when the handoff is announced.
    private long deadlineMs = Long.MAX_VALUE;
    /// 0 until the handoff record has been met.
    private long agreedMs;

    private @Nullable Barrier sent;

    Handoff(Host host, Outlet outlet, int generation, List<Holding> holdings, long plannedMs) {
        this.generation = generation;
        this.bins = BinSet.of(holdings.stream().mapToInt(holding -> holding.number));
        this.outlet = outlet;
        this.running = new ArrayList<>(holdings);
        this.host = host;
        this.plannedMs = plannedMs;
        this.announceByMs = host.clock().nowMs() + (plannedMs == Tenure.AT_ONCE ? LONGEST_DELAY_MS : 0);
    }

    /// Returns the record for the lane, once. It waits out a burst of timers, which the bins' events would wait for.
    Control.@Nullable Handoff announce(long nowMs) {
        if (deadlineMs != Long.MAX_VALUE
                || (nowMs < announceByMs
                        && running.stream()
                                .anyMatch(holding -> holding.copy != null && holding.copy.cursor.isDeferring()))) {
            return null;
        }
        deadlineMs = nowMs
                + Math.clamp(plannedMs - host.presentMs(), 0, LONGEST_WAIT_MS)
                + host.settings().handoffBoundMs();
        return new Control.Handoff(bins, generation, plannedMs);
    }

    /// Takes the time from a handoff record, if it is this one's, for the bins on the cursor that met it. A copy of
    /// the record, which a mirroring tool might append, does not change the time.
    void onRecord(Cursor cursor, Control.Handoff record) {
        if (record.generation() != generation || !record.bins().equals(bins)) {
            return;
        }
        if (agreedMs == 0) {
            agreedMs = record.timeMs() == Tenure.AT_ONCE ? cursor.untouchedMs() : record.timeMs();
        }
        for (Holding holding : running) {
            if (cursor.members().contains(holding) && !ownershipOf(holding).endAt(agreedMs, cursor.untouchedMs())) {
                deadlineMs = Math.min(deadlineMs, host.clock().nowMs());
            }
        }
    }

    /// For a bridge, whose lane cannot take a handoff record. Its one bin's own time is the agreed one.
    void stopWhereTheyStand() {
        stop(_ -> true);
        agreedMs = cuts.values().iterator().next().timeMs();
    }

    /// The time that the lane has to reach, or [Long#MAX_VALUE].
    long awaitedMs() {
        return agreedMs == 0 || running.isEmpty() ? Long.MAX_VALUE : agreedMs;
    }

    /// Stops the bins that are due to. Returns the release once all have stopped and their output is acknowledged.
    LedgerRecord.@Nullable Released advance(long nowMs) {
        fireTimersFirst(nowMs);
        stop(holding -> nowMs - (hasPassedTimers(holding) ? LONGEST_DELAY_MS : 0) >= deadlineMs
                || ownershipOf(holding).hasEnded(holding.frontierMs()));
        if (!running.isEmpty()) {
            return null;
        }
        if (sent == null) {
            sent = outlet.urgentBarrier();
        }
        return sent.hasPassed()
                ? new LedgerRecord.Released(generation, bins, agreedMs, List.copyOf(cuts.values()))
                : null;
    }

    /// The successor's output waits for these bins' timers, so they do not queue behind those of the bins that stay.
    private void fireTimersFirst(long nowMs) {
        for (Holding holding : running) {
            Holding.Copy copy = holding.copy;
            if (copy != null
                    && copy.cursor.isDeferring()
                    && (nowMs >= deadlineMs || ownershipOf(holding).hasEnded(copy.cursor.timeMs()))
                    && !copy.cursor.applyDueFirst(holding, host.settings().sliceItems())) {
                return;
            }
        }
    }

    private void stop(Predicate<Holding> isDue) {
        for (Holding holding : running) {
            if (isDue.test(holding)) {
                cuts.put(holding.number, ownershipOf(holding).stop(holding.frontierMs()));
                holding.ownershipChanged();
            }
        }
        running.removeIf(holding -> cuts.containsKey(holding.number));
    }

    /// Whether events have run ahead of the bin's timers, so that there is no one time at which it stands. A copy that
    /// is being loaded again has forgotten, until it is back at what was sent.
    private static boolean hasPassedTimers(Holding holding) {
        Holding.Copy copy = holding.copy;
        Ownership ownership = ownershipOf(holding);
        return holding.frontierMs() < ownership.sentMs()
                || (copy != null && copy.bin.nextDueMs() < Math.min(copy.cursor.timeMs(), ownership.timeMs()));
    }

    private static Ownership ownershipOf(Holding holding) {
        return requireNonNull(holding.ownership);
    }
}
