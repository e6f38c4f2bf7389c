package dev.tidewater.core.input;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.SourceOrder.Mode;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.FerryFence;

/// What a record of a source does to its lane's [SourceOrder] and time. A record that is resumed gets the same
/// answers, although the time may have moved.
///
/// @param trialEvents see [dev.tidewater.core.model.JobSpec#trialLength]
public record SourceClock(Strays strays, int trialEvents) {
    /// Whether a record is to have no effect. See [FerryFence].
    public boolean isFencedOff(InputRecord record, SourceOrder order) {
        return order.mode() == Mode.FENCED && FerryFence.stops(record.control, record.undeclaredOrigin);
    }

    /// A lane waits for as long as it could not go on to its largest timestamp without passing a time at which the
    /// source takes any partitioner.
    public SourceOrder orderAfter(InputRecord record, SourceOrder before, long timeMs) {
        if (before.mode() == Mode.FENCED || record.control instanceof Control.FencingFrontier) {
            return SourceOrder.FENCED;
        }
        if (before.mode() == Mode.SORTING || record.mayWait) {
            return SourceOrder.SORTING;
        }
        long stampMs = Math.max(before.stampMs(), timeMs);
        long reachedMs = timeMs;
        if (before.waits() && record.control instanceof Control.Frontier(long passedMs)) {
            // Its own timestamp would call for the next frontier, for ever.
            reachedMs = Math.clamp(passedMs - 1, timeMs, stampMs);
        } else {
            stampMs = Math.max(stampMs, record.record().timestampMs());
        }
        if (strays.areAwaitedWithin(record.offset(), reachedMs, stampMs)) {
            return new SourceOrder(Mode.WAITING, stampMs, 0, keptThroughMs(before, timeMs, stampMs));
        }
        return strays.areRejectedAt(record.offset(), before.waits() ? reachedMs : stampMs)
                ? SourceOrder.INDEPENDENT
                : undeclaredOrderAfter(record, before, timeMs, stampMs);
    }

    /// Earlier rules did not note the times of copies, which can be as far ahead of the lane's stamp as clocks may
    /// differ.
    private long keptThroughMs(SourceOrder before, long timeMs, long stampMs) {
        if (before.hasGate() || !strays.mayWaitInLogAt(timeMs)) {
            return before.keptThroughMs();
        }
        boolean isFirst = Math.max(before.stampMs(), timeMs) <= SourceOrder.FIRST_MS;
        return isFirst ? SourceOrder.FIRST_MS : stampMs + 2 * AgreedClock.TOLERANCE_MS;
    }

    /// For input from before the fifth rules. Under the fourth, a lane waited on trial at first, and for good once its
    /// source had had a misplaced record.
    private SourceOrder undeclaredOrderAfter(InputRecord record, SourceOrder before, long timeMs, long stampMs) {
        if (before.mode() == Mode.WAITING
                || (record.control == null
                        ? strays.areShownBy(record, stampMs)
                        : record.control instanceof Control.Await)) {
            return new SourceOrder(Mode.WAITING, stampMs, 0);
        }
        if (before.mode() == Mode.INDEPENDENT && !strays.beginToBeDated(timeMs, stampMs)) {
            return before;
        }
        int events = before.events() + (record.key().length() > 0 ? 1 : 0);
        return record.control instanceof Control.Proceed || events >= trialEvents
                ? SourceOrder.INDEPENDENT
                : new SourceOrder(Mode.UNPROVEN, stampMs, events);
    }

    /// Where a lane's time stops if the record makes it wait for the first time: at the end of the third rules,
    /// however long the lane has been idle. Copies from under those have no time of their own, and count there.
    public long undatedThroughMs(SourceOrder before, SourceOrder after, long timeMs) {
        long oldMs = timeMs;
        if (!before.waits() && after.waits() && strays.beginToBeDated(timeMs, after.stampMs())) {
            for (long newMs = after.stampMs(); newMs - oldMs > 1; ) {
                long middleMs = (oldMs + newMs) / 2;
                if (strays.beginToBeDated(oldMs, middleMs)) {
                    newMs = middleMs;
                } else {
                    oldMs = middleMs;
                }
            }
        }
        return oldMs;
    }

    /// The time that the record takes the lane to, if that is later. All records up to it are in the lane.
    public static long timeAfter(InputRecord record, SourceOrder before, SourceOrder after) {
        if (before.waits() && record.control instanceof Control.Frontier(long passedMs)) {
            return after.waits() ? passedMs - 1 : Math.max(passedMs - 1, before.stampMs());
        }
        return after.waits()
                ? SourceOrder.FIRST_MS
                : Math.max(before.stampMs(), record.record().timestampMs());
    }
}
