package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.internal.graph.Rules;
import org.jspecify.annotations.Nullable;

/// Lets the events of a lane that waits stay in the log until a frontier has passed them, and then run from there.
///
/// The cursor stands at such an event while this reads on. A frontier past the event's time *clears* it, and it then
/// runs as a declared source's does. If an *obstacle* comes first, the event goes to its bin's agenda instead. That is
/// any record whose effect could tell the two ways apart, such as a misplaced one or its copy.
///
/// The verdict follows from the lane alone, and a cursor always awaits it. So all holders of a bin come to the same
/// time at each offset, which their checkpoints and held output count on. See `journal/gate.md`.
final class FrontierGate implements AutoCloseable {
    enum Verdict {
        RUNS,
        IS_KEPT,
        /// Neither a frontier past it nor an obstacle has been found.
        WAITS
    }

    /// Reading a record costs about this much less than running it.
    private static final int RECORDS_PER_ITEM = 16;

    private static final long NO_STAMP = Long.MIN_VALUE;

    private final WriterContext context;
    private final LaneId lane;
    private final LaneInput input;
    private final Upgrades upgrades;
    private final InputRecord ahead;
    private final LaneScan scan;

    /// As the cursor's will be where the scan stands. Null while there is no scan.
    private @Nullable Stamps stamps;

    private boolean isAtObstacle;
    /// The lane's stamp where the scan stands.
    private long stampMs;
    /// The largest frontier that the scan has passed. It is never beyond [#stampMs].
    private long clearedBeforeMs;
    /// The time of the last event that the scan has passed, and one no later than the first that is not cleared.
    private long lastEventMs;

    private long firstUnclearedMs;
    /// That of the last record, if it was a plain event whose stamp is beyond doubt.
    private long plainStampMs = NO_STAMP;

    FrontierGate(WriterContext context, LaneId lane, LaneInput input, Upgrades upgrades) {
        this.context = context;
        this.lane = lane;
        this.input = input;
        this.upgrades = upgrades;
        this.ahead = input.newRecord();
        this.scan =
                new LaneScan(context.log(), context.layout().stage(lane.stage()).partition(lane.index()), this::pass);
    }

    /// For the event at which the cursor stands.
    ///
    /// @param eventMs the lane's stamp with that event
    Verdict judge(long offset, long eventMs, boolean distrustsStamps) {
        if (stamps == null || offset >= scan.position()) {
            beginAfter(offset, eventMs, distrustsStamps);
        }
        if (eventMs < clearedBeforeMs) {
            return Verdict.RUNS;
        }
        return isAtObstacle ? Verdict.IS_KEPT : Verdict.WAITS;
    }

    private void beginAfter(long offset, long eventMs, boolean distrustsStamps) {
        close();
        stamps = new Stamps(context, lane, input, context.scheduler().quantum(), distrustsStamps);
        scan.beginAt(offset + 1);
        stampMs = eventMs;
        lastEventMs = eventMs;
        firstUnclearedMs = eventMs;
    }

    /// Reads on, and returns whether it has learnt anything. Call [LogReader#peek] afterwards.
    ///
    /// @param isAwaited whether the cursor can do nothing until it has
    boolean advance(LogReader records, int items, boolean isAwaited) {
        if (records.position() > scan.position()) {
            close();
        }
        if (stamps == null || isAtObstacle) {
            return false;
        }
        boolean worked = scan.advance(records, RECORDS_PER_ITEM * items, isAwaited);
        if (isAtObstacle) {
            scan.close();
        } else if (scan.isAtEnd(records)) {
            stamps.onEnd(scan.position());
        }
        return worked || isAtObstacle;
    }

    /// Returns false at an obstacle, and while a record's stamp is in doubt.
    private boolean pass(LogRecord stamped) {
        if (stamped.offset() >= upgrades.announcements.nextOffset()) {
            isAtObstacle = true;
            return false;
        }
        if (stamped.timestampMs() == plainStampMs && input.isSurelyRunnable(stamped)) {
            return true;
        }
        Stamps judge = requireNonNull(stamps);
        boolean isSound = judge.passes(stamped, stampMs, context.presentMs());
        LogRecord record = isSound ? stamped : judge.dated(stamped, stampMs, Rules.SEVENTH);
        if (record == null) {
            return false;
        }
        input.classify(record, ahead);
        Control control = ahead.control();
        isAtObstacle = isObstacle(ahead);
        plainStampMs = isSound && ahead.isRunnable() ? record.timestampMs() : NO_STAMP;
        if (isAtObstacle || ahead.isVoid()) {
            return !isAtObstacle;
        }
        if (control instanceof Control.Frontier(long passedMs)) {
            clearedBeforeMs = Math.max(clearedBeforeMs, passedMs);
            firstUnclearedMs = Math.max(firstUnclearedMs, passedMs);
        } else {
            stampMs = Math.max(stampMs, record.timestampMs());
        }
        if (control != null) {
            judge.onApplied(control, record);
        } else {
            firstUnclearedMs = lastEventMs < clearedBeforeMs ? stampMs : firstUnclearedMs;
            lastEventMs = stampMs;
        }
        return true;
    }

    /// A reject or a forward has the lane's time, a copy may come before an event, and a version begins by the stamp.
    private boolean isObstacle(InputRecord record) {
        return switch (record.control()) {
            case null -> !record.isVoid() && !record.isRunnable();
            case Control.Frontier(long passedMs) -> !record.isVoid() && passedMs > stampMs;
            case Control.Upgrade _, Control.FencingFrontier _ -> true;
            default -> false;
        };
    }

    /// The events before this time are cleared, if the scan has passed them.
    long clearedBeforeMs() {
        return clearedBeforeMs;
    }

    /// Whether it is known that an event with this offset and time would run.
    boolean clears(long offset, long timeMs) {
        return timeMs < clearedBeforeMs && offset < scan.position() && input.mayClear(offset, timeMs);
    }

    /// The lane's stamp as far as it has found nothing to forward, or 0.
    long stampMs() {
        return stampMs;
    }

    /// The time that a frontier has to pass to clear another event, or [Long#MAX_VALUE].
    long awaitedMs() {
        return stamps == null || lastEventMs < clearedBeforeMs ? Long.MAX_VALUE : firstUnclearedMs;
    }

    boolean isAtEnd(LogReader records) {
        return scan.isAtEnd(records);
    }

    /// See [LaneScan#extend]. Bins that have run ahead of a frontier count on the lane up to there.
    @Nullable
    Landmark extend(@Nullable Landmark near) {
        return scan.extend(near);
    }

    /// Takes in what a cursor at the same place has found, if that is more.
    void absorb(FrontierGate other) {
        scan.absorb(other.scan);
        if (other.stamps != null && (stamps == null || other.scan.position() > scan.position())) {
            beginAfter(other.scan.position() - 1, other.stampMs, other.stamps.areDistrusted());
            requireNonNull(stamps).absorb(other.stamps);
            isAtObstacle = other.isAtObstacle;
            clearedBeforeMs = other.clearedBeforeMs;
            lastEventMs = other.lastEventMs;
            firstUnclearedMs = other.firstUnclearedMs;
        }
    }

    /// Ends the scan. The next [#judge] begins another.
    @Override
    public void close() {
        if (stamps != null) {
            stamps.close();
            stamps = null;
            scan.close();
            isAtObstacle = false;
            stampMs = 0;
            clearedBeforeMs = 0;
            plainStampMs = NO_STAMP;
        }
    }
}
