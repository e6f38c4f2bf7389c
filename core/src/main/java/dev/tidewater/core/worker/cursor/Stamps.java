package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.DatedRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.schedule.Quantum;
import dev.tidewater.internal.graph.Rules;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// Keeps a single clock from misdating the records of a source's lane.
///
/// A stamp is in doubt if it is the producer's, or leaps beyond the lane's largest so far. Its record then waits for
/// the first later record that settles it: a [Control.Confirmation] of that stamp, or a [Control.Ruling] on its offset.
/// Both are in the lane, so every reader comes to the same time. Clocks only decide which of them a writer asks for.
///
/// A clock can also run away in small steps. So a ruling that contradicts its own stamp has the lane distrust every
/// stamp that would move it on at all, until a confirmation or a ruling bears its own stamp out.
///
/// From the sixth rules on, a stamp far behind the lane's largest is in doubt too. A ruling's own stamp shows how wrong
/// the broker's clock is, and that error is taken off the stamps that it settles. The distrust then begins with the
/// first of those, since a whole backlog may lie before the ruling. If the clock has been set right before any ruling
/// could measure it, a [Control.Correction] names the error.
///
/// If a lane has leapt all the same, an operator can put a [Rollback.Ceiling] on its records, which overrides all that.
final class Stamps implements AutoCloseable {
    private static final long ASK_AGAIN_MS = 250;
    private static final long UNKNOWN = RuledRecords.UNKNOWN;

    /// A stamp that is older than a ruling's by more may be from before the broker's clock fell behind.
    private static final long SAME_CLOCK_MS = 15_000;

    /// @param errorMs by how much its stamp is ahead of the time that it names, or 0 if the two agree
    private record Settler(long offset, Control control, long errorMs) {}

    private final WriterContext context;
    private final LaneId lane;
    private final Rewinds rewinds;
    private final Partition partition;
    /// An open transaction must not hold up the records before it, so this one reads past those.
    private final ReadAhead forSettlers;

    private final KnownSearches known;
    private final RuledRecords forSoundStamps;
    private final RuledRecords forLaterStamps;
    /// A record may need a search under its ruling and then one under a ceiling, which must not undo the first.
    private final RuledRecords forCeilings;
    /// Those that `forSettlers` has passed, in their order.
    private final Deque<Settler> settlers = new ArrayDeque<>();

    /// Where the last known search that it has looked up ends, and what lies there.
    private long knownOffset = -1;

    private @Nullable Settler knownSettler;

    private final Backlog backlog = new Backlog();
    private final ClockSteps steps = new ClockSteps();

    /// The last record that was in doubt, with its time. Applying it moves the lane's time, and may have to be resumed.
    private long datedOffset = -1;

    private long datedMs;
    private boolean areDistrusted;
    private boolean wasLastOld;
    private boolean hasSearched;
    private long confirmedOffset = -1;
    private long tickedAt = Offsets.BEFORE_ALL;
    private long correctedBefore;
    private long askedBefore = Offsets.BEFORE_ALL;
    private long askedMs = Long.MIN_VALUE / 2;

    Stamps(WriterContext context, LaneId lane, LaneInput input, Quantum quantum, boolean areDistrusted) {
        this.context = context;
        this.lane = lane;
        this.rewinds = input.rewinds();
        this.areDistrusted = areDistrusted;
        this.partition = context.layout().stage(lane.stage()).partition(lane.index());
        this.forSettlers = new ReadAhead(context.log(), partition, Log.Isolation.REPLICATED, quantum);
        this.known = new KnownSearches(input.searches(), rewinds.rollbackNumber(), context.log(), partition, quantum);
        this.forSoundStamps = new RuledRecords(context.log(), partition, quantum);
        this.forCeilings = new RuledRecords(context.log(), partition, quantum);
        this.forLaterStamps = new RuledRecords(context.log(), partition, quantum);
    }

    /// Whether a broker has stamped the record, and not much later than a time that is known to have come.
    private static boolean isBorneOut(LogRecord record, long byMs) {
        return record.isStampedByBroker() && record.timestampMs() <= byMs + AgreedClock.TOLERANCE_MS;
    }

    /// Whether the record's stamp is beyond doubt, given the lane's largest before it.
    boolean isSound(LogRecord record, long largestMs) {
        return !isAhead(record, largestMs) && !isBehind(record, largestMs);
    }

    private boolean isAhead(LogRecord record, long largestMs) {
        return !isBorneOut(record, areDistrusted ? largestMs - AgreedClock.TOLERANCE_MS : largestMs)
                || rewinds.ceilingBelow(record.timestampMs(), record.offset()) != null;
    }

    private static boolean isBehind(LogRecord record, long largestMs) {
        return record.timestampMs() + AgreedClock.TOLERANCE_MS < largestMs;
    }

    /// Whether the record can be applied as it is. Otherwise it has to be [#dated].
    boolean passes(LogRecord record, long largestMs, long presentMs) {
        Settler own = settlerIn(record);
        if (record.offset() == datedOffset || !isSound(record, largestMs) || (own != null && own.errorMs() < 0)) {
            return false;
        }
        if (record.timestampMs() > largestMs && !isBorneOut(record, presentMs) && mayAskAgain()) {
            askForRuling(record.offset());
        }
        wasLastOld = isBehind(record, presentMs)
                && (!record.key().isNull() || record.value().isNull());
        forSettlers.closeIfAtOrBefore(record.offset() + 1);
        if (hasSearched) {
            endSearches();
        }
        return true;
    }

    /// For a cursor at its lane's end. If the last event or tick was old when it came, the broker's clock may be losing
    /// time in small steps, which a ruling would show.
    void onEnd(long position) {
        if (wasLastOld && mayAskAgain()) {
            askForRuling(position);
        }
        wasLastOld = false;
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
    /// @param rules those before the fifth believed every stamp
    @Nullable
    LogRecord dated(LogRecord record, long largestMs, int rules) {
        if (record.offset() != datedOffset) {
            hasSearched = true;
            boolean corrects = rules >= Rules.SIXTH;
            long timeMs = corrects || (rules == Rules.FIFTH && isAhead(record, largestMs))
                    ? timeOf(record, largestMs, corrects)
                    : record.timestampMs();
            if (rewinds.ceilingBelow(timeMs, record.offset())
                    instanceof Rollback.Ceiling(long topMs, long before, var _, var _)) {
                timeMs = forCeilings.nextSoundMs(record.offset(), new Control.Ruling(topMs, before));
            }
            if (timeMs == UNKNOWN) {
                return null;
            }
            datedOffset = record.offset();
            datedMs = timeMs;
        }
        return datedMs == record.timestampMs() ? record : new DatedRecord(record, datedMs);
    }

    private long timeOf(LogRecord record, long largestMs, boolean corrects) {
        Settler said = settlerIn(record);
        Settler own = said != null && said.control() instanceof Control.Correction ? null : said;
        Settler settler = own != null ? own : settlerOf(record, largestMs, corrects);
        if (settler == null) {
            return UNKNOWN;
        }
        if (settler.control() instanceof Control.Confirmation(long timeMs)) {
            return isBorneOut(record, timeMs) ? record.timestampMs() : 0;
        }
        if (settler.control() instanceof Control.Correction correction) {
            areDistrusted = true;
            return Math.min(record.timestampMs() - correction.aheadMs(), correction.timeMs());
        }
        Control.Ruling ruling = (Control.Ruling) settler.control();
        long timeMs;
        if (corrects && sharesError(record, largestMs, ruling, settler.errorMs())) {
            timeMs = correctedMs(record, ruling, settler.errorMs());
        } else if (isBorneOut(record, ruling.timeMs())) {
            timeMs = record.timestampMs();
        } else {
            timeMs = own != null ? ruling.timeMs() : forSoundStamps.nextSoundMs(record.offset(), ruling);
        }
        areDistrusted |= corrects && timeMs != UNKNOWN;
        return timeMs;
    }

    /// If a later stamp is beyond the ruling's own, the clock fell behind only after this record.
    private long correctedMs(LogRecord record, Control.Ruling ruling, long errorMs) {
        long mostMs = ruling.timeMs() + errorMs + AgreedClock.TOLERANCE_MS;
        long beyondMs = errorMs > 0 || record.offset() + 1 >= ruling.beforeOffset()
                ? RuledRecords.NONE
                : forLaterStamps.firstMs(record.offset(), ruling, stampMs -> stampMs > mostMs);
        if (beyondMs == RuledRecords.NONE) {
            return Math.min(record.timestampMs() - errorMs, ruling.timeMs());
        }
        return beyondMs == UNKNOWN ? UNKNOWN : record.timestampMs();
    }

    /// Whether a stamp fits between the lane's largest and a ruling, once the error of the ruling's own is taken off.
    private static boolean sharesError(LogRecord record, long largestMs, Control.Ruling ruling, long errorMs) {
        long correctedMs = record.timestampMs() - errorMs;
        if (errorMs == 0 || !isBorneOut(record, ruling.timeMs() + errorMs)) {
            return false;
        }
        return errorMs > 0
                ? correctedMs + AgreedClock.TOLERANCE_MS >= largestMs
                : isBehind(record, largestMs) || correctedMs + SAME_CLOCK_MS >= ruling.timeMs();
    }

    private @Nullable Settler settlerIn(LogRecord record) {
        if (!Control.isIn(record)) {
            return null;
        }
        return switch (Control.read(record.value(), context.signer(), lane)) {
            case Control.Confirmation said -> new Settler(record.offset(), said, errorMs(record, said.timeMs()));
            case Control.Ruling(long timeMs, long before) ->
                new Settler(
                        record.offset(),
                        new Control.Ruling(timeMs, record.offset() < 0 ? before + Splice.SHIFT : before),
                        errorMs(record, timeMs));
            case Control.Correction said ->
                new Settler(record.offset(), said.shifted(record.offset() < 0 ? Splice.SHIFT : 0), 0);
            default -> null;
        };
    }

    private static long errorMs(LogRecord record, long timeMs) {
        return !record.isStampedByBroker() || AgreedClock.agree(record.timestampMs(), timeMs)
                ? 0
                : record.timestampMs() - timeMs;
    }

    private @Nullable Settler settlerOf(LogRecord record, long largestMs, boolean corrects) {
        settlers.removeIf(settler -> settler.offset() <= record.offset());
        for (Settler settler : settlers) {
            if (settles(settler, record, corrects)) {
                return settler;
            }
        }
        long endOffset = known.endOfSearchFrom(record.offset());
        if (endOffset >= 0 && !lookUp(endOffset)) {
            return null;
        }
        if (endOffset >= 0 && knownSettler != null && settles(knownSettler, record, corrects)) {
            return knownSettler;
        }
        backlog.beginAt(record);
        steps.beginAt(record, largestMs);
        for (LogRecord later; (later = forSettlers.peekAfter(record.offset())) != null; ) {
            Settler settler = settlerIn(later);
            backlog.add(later);
            steps.add(later);
            forSettlers.advance();
            if (settler != null) {
                if (settlers.isEmpty()) {
                    known.onFound(record.offset(), settler.offset());
                }
                settlers.add(settler);
                if (settles(settler, record, corrects)) {
                    return settler;
                }
            }
        }
        if (forSettlers.isAtEnd()) {
            ask(record, corrects);
        }
        return null;
    }

    /// Returns false if it has to wait for that record.
    private boolean lookUp(long offset) {
        if (offset != knownOffset) {
            LogRecord there = known.peekAt(offset);
            if (there == null && !known.isAtEnd()) {
                return false;
            }
            knownOffset = offset;
            knownSettler = there == null || there.offset() != offset ? null : settlerIn(there);
            known.close();
        }
        return true;
    }

    private static boolean settles(Settler settler, LogRecord record, boolean corrects) {
        return switch (settler.control()) {
            case Control.Confirmation(long timeMs) ->
                isBorneOut(record, timeMs) && !(corrects && settler.errorMs() < 0);
            case Control.Ruling ruling -> record.offset() < ruling.beforeOffset();
            case Control.Correction(long _, long from, long before, long _) ->
                corrects && record.isStampedByBroker() && from <= record.offset() && record.offset() < before;
            default -> false;
        };
    }

    /// Only the leader contradicts a stamp, since this writer cannot tell whose clock is wrong.
    private void ask(LogRecord record, boolean corrects) {
        boolean isBrokerBehind = corrects && settlers.stream().anyMatch(settler -> settler.errorMs() < 0);
        if (record.offset() == confirmedOffset && !isBrokerBehind) {
            return;
        }
        long vouchedMs = context.time().vouchedMs();
        context.time().onDoubt(steps.hasStepBack());
        if (vouchedMs == 0) {
            return;
        }
        if (corrects
                && !isBrokerBehind
                && steps.mayEndWrong(vouchedMs, context.time().mendedClock())) {
            if (!hasFreshStamp(record)) {
                return;
            }
            isBrokerBehind = steps.lastMs() < vouchedMs;
        } else if (corrects && AgreedClock.agree(steps.lastMs(), vouchedMs)) {
            appendCorrections();
        }
        long timeMs = corrects ? backlog.believedThroughMs(vouchedMs) : vouchedMs;
        if (isBorneOut(record, timeMs) && !isBrokerBehind) {
            confirmedOffset = record.offset();
            append(new Control.Confirmation(timeMs));
        } else if (record.offset() >= askedBefore || mayAskAgain()) {
            askForRuling(forSettlers.position());
        }
    }

    /// Whether a stamp has come that shows the broker's clock as it is now. It sees to it that one will.
    private boolean hasFreshStamp(LogRecord doubted) {
        if (doubted.offset() >= tickedAt) {
            tickedAt = forSettlers.position();
            append(new Control.Tick());
        }
        return forSettlers.position() > tickedAt;
    }

    private void appendCorrections() {
        for (Control.Correction correction : steps.corrections(context.time().mendedClock())) {
            if (correction.fromOffset() >= correctedBefore) {
                correctedBefore = correction.beforeOffset();
                append(correction);
            }
        }
    }

    private void append(Control control) {
        control.appendTo(context.log().appender(partition), context.signer(), lane);
    }

    private boolean mayAskAgain() {
        return context.clock().nowMs() - askedMs >= ASK_AGAIN_MS;
    }

    private void askForRuling(long beforeOffset) {
        askedBefore = beforeOffset;
        askedMs = context.clock().nowMs();
        context.time().askForRuling(lane, beforeOffset);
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
        endSearches();
    }

    private void endSearches() {
        hasSearched = false;
        known.close();
        forCeilings.close();
        forLaterStamps.close();
        forSoundStamps.close();
    }
}
