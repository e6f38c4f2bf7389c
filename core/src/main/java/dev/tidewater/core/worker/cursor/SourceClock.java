package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bridge.FerryFence;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.SourceOrder.Mode;
import dev.tidewater.core.wire.Control;
import org.jspecify.annotations.Nullable;

/// What a record of a source does to its lane's [SourceOrder] and time. A record that is resumed gets the same
/// answers, although the time may have moved.
///
/// @param trialEvents see [dev.tidewater.core.model.JobSpec#trialLength]
record SourceClock(BinRunner runner, int trialEvents) {
    /// Whether a record is to have no effect. See [FerryFence].
    boolean isFencedOff(LogRecord record, @Nullable Control control, SourceOrder order) {
        return order.mode() == Mode.FENCED && FerryFence.stops(control, runner.undeclaredOriginOf(record));
    }

    /// A lane waits for as long as it could not go on to its largest timestamp without passing a time at which the
    /// source takes any partitioner.
    SourceOrder orderAfter(LogRecord record, @Nullable Control control, SourceOrder before, long timeMs) {
        if (before.mode() == Mode.FENCED || control instanceof Control.FencingFrontier) {
            return SourceOrder.FENCED;
        }
        if (before.mode() == Mode.SORTING || runner.mayKeep(record)) {
            return SourceOrder.SORTING;
        }
        long stampMs = Math.max(before.stampMs(), timeMs);
        long reachedMs = timeMs;
        if (before.waits() && control instanceof Control.Frontier(long passedMs)) {
            // Its own timestamp would call for the next frontier, for ever.
            reachedMs = Math.clamp(passedMs - 1, timeMs, stampMs);
        } else {
            stampMs = Math.max(stampMs, record.timestampMs());
        }
        if (runner.strays().areAwaitedWithin(record.offset(), reachedMs, stampMs)) {
            return new SourceOrder(Mode.WAITING, stampMs, 0);
        }
        return runner.strays().areRejectedAt(record.offset(), before.waits() ? reachedMs : stampMs)
                ? SourceOrder.INDEPENDENT
                : undeclaredOrderAfter(record, control, before, timeMs, stampMs);
    }

    /// For input from before the fifth rules. Under the fourth, a lane waited on trial at first, and for good once its
    /// source had had a misplaced record.
    private SourceOrder undeclaredOrderAfter(
            LogRecord record, @Nullable Control control, SourceOrder before, long timeMs, long stampMs) {
        if (before.mode() == Mode.WAITING
                || (control == null ? runner.showsStrays(record, stampMs) : control instanceof Control.Await)) {
            return new SourceOrder(Mode.WAITING, stampMs, 0);
        }
        if (before.mode() == Mode.INDEPENDENT && !runner.strays().beginToBeDated(timeMs, stampMs)) {
            return before;
        }
        int events = before.events() + (record.key().length() > 0 ? 1 : 0);
        return control instanceof Control.Proceed || events >= trialEvents
                ? SourceOrder.INDEPENDENT
                : new SourceOrder(Mode.UNPROVEN, stampMs, events);
    }

    /// Where a lane's time stops if the record makes it wait for the first time: at the end of the third rules,
    /// however long the lane has been idle. Copies from under those have no time of their own, and count there.
    long undatedThroughMs(SourceOrder before, SourceOrder after, long timeMs) {
        long oldMs = timeMs;
        if (!before.waits() && after.waits() && runner.strays().beginToBeDated(timeMs, after.stampMs())) {
            for (long newMs = after.stampMs(); newMs - oldMs > 1; ) {
                long middleMs = (oldMs + newMs) / 2;
                if (runner.strays().beginToBeDated(oldMs, middleMs)) {
                    newMs = middleMs;
                } else {
                    oldMs = middleMs;
                }
            }
        }
        return oldMs;
    }

    /// The time that the record takes the lane to, if that is later. All records up to it are in the lane.
    static long timeAfter(LogRecord record, @Nullable Control control, SourceOrder before, SourceOrder after) {
        if (before.waits() && control instanceof Control.Frontier(long passedMs)) {
            return after.waits() ? passedMs - 1 : Math.max(passedMs - 1, before.stampMs());
        }
        return after.waits() ? SourceOrder.FIRST_MS : Math.max(before.stampMs(), record.timestampMs());
    }
}
