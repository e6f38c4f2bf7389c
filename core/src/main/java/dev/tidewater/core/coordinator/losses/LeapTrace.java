package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.model.Stage;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/// What the stamps of the sources show of a leap, so that the tables can have its changes before its input.
///
/// @param keptMs the latest stamp that stays
/// @param endMs the earliest time at which input from the leap counts, unless its stamp stays
/// @param furthestMs the latest time that any lane had reached
/// @param isShort whether the clock ran through the present, so that the leap's first stamps stay
record LeapTrace(long keptMs, long endMs, long furthestMs, boolean isShort) {
    /// It covers a keyed table's delay, and the rounding of a shared one's times.
    private static final long MARGIN_MS = 2_000;

    /// Empty if no source has a stamp from the future.
    static Optional<LeapTrace> find(Damage damage, Remains remains) {
        return damage.leaps()
                .filter(leap -> leap.landmark().offset() < remains.end(leap.partition()))
                .map(leap -> inLane(leap, remains))
                .reduce((one, other) -> new LeapTrace(
                        Math.max(one.keptMs, other.keptMs),
                        Math.min(one.endMs, other.endMs),
                        Math.max(one.furthestMs, other.furthestMs),
                        one.isShort || other.isShort));
    }

    private static LeapTrace inLane(Sighting leap, Remains remains) {
        Partition input = leap.partition();
        LongUnaryOperator stampMs = offset -> remains.stampMs(input, offset);
        long presentMs = requireNonNull(leap.ceilingMs());
        long end = remains.end(input);
        long known = leap.landmark().offset();
        long start = remains.firstFrom(input, 0);

        // The command has looked only for stamps that are far ahead. Much earlier ones may be from another leap.
        LongPredicate isAhead = offset -> stampMs.applyAsLong(offset) > presentMs + Log.SKEW_MS;
        long back = 1;
        while (known - back >= start && isAhead.test(known - back)) {
            back *= 2;
        }
        long first = firstOf(Math.max(start, known - back + 1), known, isAhead);
        long firstMs = stampMs.applyAsLong(first);
        long keptMs = first > start ? Math.min(stampMs.applyAsLong(first - 1), presentMs) : 0;

        long mended = firstOf(known + 1, end, offset -> stampMs.applyAsLong(offset) < firstMs);
        long mendedMs = mended < end ? Math.min(stampMs.applyAsLong(mended), presentMs) : presentMs;
        long furthestMs = requireNonNullElse(leap.reachedMs(), stampMs.applyAsLong(mended - 1));
        // The step into a leap is as large as the one out of it.
        boolean isShort = firstMs - keptMs < (furthestMs - mendedMs) / 2;
        return new LeapTrace(keptMs, Math.max(keptMs, mendedMs), furthestMs, isShort);
    }

    /// Finds by halving where the offsets that pass a test begin, or else gives `to`.
    private static long firstOf(long from, long to, LongPredicate test) {
        long low = from;
        long high = to;
        while (low < high) {
            long probe = (low + high) / 2;
            if (test.test(probe)) {
                high = probe;
            } else {
                low = probe + 1;
            }
        }
        return high;
    }

    /// Whether all that lanes had done by a time stays as it is.
    boolean spares(long timeMs) {
        return timeMs <= endMs - MARGIN_MS;
    }

    SetBack.Reach reach() {
        return new SetBack.Reach(endMs, furthestMs, isShort);
    }

    /// The `nowMs` may be long after the command, if that was cut short.
    Rollback.Jump jumpOf(Stage table, long delayMs, long nowMs, Remains remains) {
        long changesMs = keptMs > 0 ? Math.min(keptMs + 1, endMs - delayMs) : endMs - delayMs;
        List<Long> ends = IntStream.range(0, remains.partitions(table.topic()))
                .mapToObj(index -> remains.end(table.partition(index)))
                .toList();
        return isShort
                ? new Rollback.Jump(changesMs, changesMs, furthestMs + AgreedClock.TOLERANCE_MS, ends)
                : new Rollback.Jump(changesMs, nowMs + Log.SKEW_MS, Long.MAX_VALUE, ends);
    }
}
