package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.DatedRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.resize.Splice;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// Keeps a single clock from moving a source's lane into the future.
///
/// A stamp is in doubt if it is the producer's, or leaps beyond the lane's largest so far. Its record then waits for
/// the first later record that settles it: a [Control.Confirmation] of that stamp, or a [Control.Ruling] on its offset.
/// Both are in the lane, so every reader comes to the same time. Clocks only decide which of them a writer asks for.
///
/// A clock can also run away in small steps. So a ruling that contradicts its own stamp has the lane distrust every
/// stamp that would move it on at all, until a confirmation or a ruling bears its own stamp out.
///
/// If a lane has leapt all the same, an operator can put a [Rollback.Ceiling] on its records, which overrides all that.
final class Stamps implements AutoCloseable {
    private static final long ASK_AGAIN_MS = 250;
    private static final long UNKNOWN = Long.MIN_VALUE;

    private record Settler(long offset, Control control) {}

    private final WriterContext context;
    private final LaneId lane;
    private final Rewinds rewinds;
    private final Partition partition;
    /// An open transaction must not hold up the records before it, so this one reads past those.
    private final ReadAhead forSettlers;

    private final ReadAhead forSoundStamps;
    /// Those that `forSettlers` has passed, in their order.
    private final Deque<Settler> settlers = new ArrayDeque<>();

    /// The last record that was in doubt, with its time. Applying it moves the lane's time, and may have to be resumed.
    private long datedOffset = -1;

    private long datedMs;
    private boolean areDistrusted;
    private Control.@Nullable Ruling searchedUnder;
    private long confirmedOffset = -1;
    private long askedBefore = Offsets.BEFORE_ALL;
    private long askedMs = Long.MIN_VALUE / 2;

    Stamps(WriterContext context, LaneId lane, Rewinds rewinds, Quantum quantum, boolean areDistrusted) {
        this.context = context;
        this.lane = lane;
        this.rewinds = rewinds;
        this.areDistrusted = areDistrusted;
        this.partition = context.layout().stage(lane.stage()).partition(lane.index());
        this.forSettlers = new ReadAhead(context.log(), partition, Log.Isolation.REPLICATED, quantum);
        this.forSoundStamps = new ReadAhead(context.log(), partition, Log.Isolation.COMMITTED, quantum);
    }

    /// Whether a broker has stamped the record, and not much later than a time that is known to have come.
    private static boolean isBorneOut(LogRecord record, long byMs) {
        return record.isStampedByBroker() && record.timestampMs() <= byMs + AgreedClock.TOLERANCE_MS;
    }

    /// Whether the record's stamp is beyond doubt, given the lane's largest before it.
    boolean isSound(LogRecord record, long largestMs) {
        return isBorneOut(record, areDistrusted ? largestMs - AgreedClock.TOLERANCE_MS : largestMs)
                && rewinds.ceilingBelow(record.timestampMs(), record.offset()) == null;
    }

    /// Whether the record can be applied as it is. Otherwise it has to be [#dated].
    boolean passes(LogRecord record, long largestMs, long presentMs) {
        if (record.offset() == datedOffset || !isSound(record, largestMs)) {
            return false;
        }
        if (record.timestampMs() > largestMs && !isBorneOut(record, presentMs) && mayAskAgain()) {
            askForRuling(record.offset());
        }
        forSettlers.closeIfAtOrBefore(record.offset() + 1);
        forSoundStamps.close();
        return true;
    }

    /// @param record as it was applied, and so perhaps [#dated]
    void onApplied(Control control, LogRecord record) {
        LogRecord stamped = record instanceof DatedRecord dated ? dated.record() : record;
        if (control instanceof Control.Ruling ruling) {
            areDistrusted = !isBorneOut(stamped, ruling.timeMs());
        } else if (control instanceof Control.Confirmation(long timeMs) && isBorneOut(stamped, timeMs)) {
            areDistrusted = false;
        }
    }

    boolean areDistrusted() {
        return areDistrusted;
    }

    /// The record with the time that it is to have, or null while that is not known.
    ///
    /// @param isChecked false under rules before the fifth, which believed every stamp
    @Nullable
    LogRecord dated(LogRecord record, boolean isChecked) {
        if (record.offset() != datedOffset) {
            long timeMs = isChecked ? timeOf(record) : record.timestampMs();
            if (rewinds.ceilingBelow(timeMs, record.offset()) instanceof Rollback.Ceiling(long topMs, long before)) {
                timeMs = nextSoundMs(record.offset(), new Control.Ruling(topMs, before));
            }
            if (timeMs == UNKNOWN) {
                return null;
            }
            datedOffset = record.offset();
            datedMs = timeMs;
        }
        return datedMs == record.timestampMs() ? record : new DatedRecord(record, datedMs);
    }

    private long timeOf(LogRecord record) {
        Control own = settlerIn(record);
        return switch (own != null ? own : settlerOf(record)) {
            case Control.Confirmation(long timeMs) -> isBorneOut(record, timeMs) ? record.timestampMs() : 0;
            case Control.Ruling ruling when isBorneOut(record, ruling.timeMs()) -> record.timestampMs();
            case Control.Ruling ruling -> own != null ? ruling.timeMs() : nextSoundMs(record.offset(), ruling);
            case null, default -> UNKNOWN;
        };
    }

    private @Nullable Control settlerIn(LogRecord record) {
        Control control = Control.isIn(record) ? Control.read(record.value(), context.signer(), lane) : null;
        if (record.offset() < 0 && control instanceof Control.Ruling(long timeMs, long beforeOffset)) {
            return new Control.Ruling(timeMs, beforeOffset + Splice.SHIFT);
        }
        return control instanceof Control.Confirmation || control instanceof Control.Ruling ? control : null;
    }

    private @Nullable Control settlerOf(LogRecord record) {
        settlers.removeIf(settler -> settler.offset() <= record.offset());
        for (Settler settler : settlers) {
            if (settles(settler.control(), record)) {
                return settler.control();
            }
        }
        for (LogRecord later; (later = forSettlers.peekAfter(record.offset())) != null; ) {
            Control control = settlerIn(later);
            if (control != null) {
                settlers.add(new Settler(later.offset(), control));
            }
            forSettlers.advance();
            if (settles(control, record)) {
                return control;
            }
        }
        if (forSettlers.isAtEnd()) {
            ask(record);
        }
        return null;
    }

    private static boolean settles(@Nullable Control control, LogRecord record) {
        return switch (control) {
            case Control.Confirmation(long timeMs) -> isBorneOut(record, timeMs);
            case Control.Ruling ruling -> record.offset() < ruling.beforeOffset();
            case null, default -> false;
        };
    }

    /// Only the leader contradicts a stamp, since this writer cannot tell whose clock is wrong.
    private void ask(LogRecord record) {
        if (record.offset() == confirmedOffset) {
            return;
        }
        long presentMs = context.presentMs();
        if (isBorneOut(record, presentMs)) {
            confirmedOffset = record.offset();
            new Control.Confirmation(presentMs).appendTo(context.log().appender(partition), context.signer(), lane);
        } else if (record.offset() >= askedBefore || mayAskAgain()) {
            askForRuling(forSettlers.position());
        }
    }

    private boolean mayAskAgain() {
        return context.clock().nowMs() - askedMs >= ASK_AGAIN_MS;
    }

    private void askForRuling(long beforeOffset) {
        askedBefore = beforeOffset;
        askedMs = context.clock().nowMs();
        context.time().askForRuling(lane, beforeOffset);
    }

    /// The earliest time by which an overruled record is known to have arrived. If the job was down then, the ruling's
    /// own time would be far too late.
    private long nextSoundMs(long offset, Control.Ruling ruling) {
        if (!ruling.equals(searchedUnder)) {
            searchedUnder = ruling;
            forSoundStamps.close();
        }
        for (LogRecord later; (later = forSoundStamps.peekAfter(offset)) != null; forSoundStamps.advance()) {
            if (later.offset() >= ruling.beforeOffset()) {
                return ruling.timeMs();
            }
            if (later.isStampedByBroker() && later.timestampMs() <= ruling.timeMs()) {
                return later.timestampMs();
            }
        }
        return forSoundStamps.position() >= ruling.beforeOffset() ? ruling.timeMs() : UNKNOWN;
    }

    /// Takes in what a cursor at the same place knows, which may have begun the next record.
    void absorb(Stamps other) {
        if (other.datedOffset > datedOffset) {
            datedOffset = other.datedOffset;
            datedMs = other.datedMs;
        }
    }

    @Override
    public void close() {
        forSettlers.close();
        forSoundStamps.close();
    }
}
