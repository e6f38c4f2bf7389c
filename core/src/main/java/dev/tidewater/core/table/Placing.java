package dev.tidewater.core.table;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.internal.table.DeclaredTable;
import java.util.List;
import java.util.function.LongUnaryOperator;

/// When an update of the table log counts, given that the job's time may have been set back since it was made.
///
/// The input of a leap counts again at the leap's end, and must find all the changes that it found before. So those
/// count by then, and the time that they had settled is open again.
sealed interface Placing {
    /// It settles this span.
    record Span(long fromMs, long untilMs) implements Placing {}

    /// Its changes count from the first time that is not settled, and it settles none.
    record Unsettled() implements Placing {}

    /// It does not count, and its changes are read again.
    record Dropped() implements Placing {}

    static Placing of(TableUpdate.Head head, List<SetBack> setBacks) {
        Placing place = new Span(head.fromMs(), head.untilMs());
        long madeMs = head.made().atMs();
        for (int index = head.made().setBacks(); index < setBacks.size(); index++) {
            SetBack setBack = setBacks.get(index);
            SetBack.Reach reach = setBack.reach();
            if (madeMs > (reach == null ? setBack.presentMs() : reach.furthestMs()) + AgreedClock.TOLERANCE_MS) {
                return new Dropped();
            }
            if (reach != null && place instanceof Span span) {
                place = broughtBack(span, madeMs, setBack.presentMs(), reach);
            }
        }
        return place;
    }

    /// A short leap's first updates were made at times that have since come, and so look like any others. Where too
    /// little input shows whether it was short, those from just before its end are taken for such.
    private static Placing broughtBack(Span span, long madeMs, long presentMs, SetBack.Reach reach) {
        long endMs = Math.floorDiv(reach.endMs(), DeclaredTable.STEP_MS) * DeclaredTable.STEP_MS;
        if (span.untilMs > endMs && madeMs > presentMs) {
            return new Unsettled();
        }
        LongUnaryOperator back = timeMs -> timeMs <= reach.furthestMs() ? Math.min(timeMs, endMs) : timeMs;
        return reach.wasShort() || madeMs > endMs - 2 * AgreedClock.TOLERANCE_MS
                ? new Span(back.applyAsLong(span.fromMs), back.applyAsLong(span.untilMs))
                : span;
    }
}
