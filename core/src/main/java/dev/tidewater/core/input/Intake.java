package dev.tidewater.core.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.bin.Passing;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;

/// Gives a classified record its effect on its bin: it is run, kept for later, forwarded, rejected or dropped.
public final class Intake {
    static final String TOO_LARGE = "the record has more than " + Graph.MAX_RECORD_BYTES + " bytes";

    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);
    private static final String FOREIGN_COPY =
            "the record is the copy of a misplaced event, made for another job or partition, and no event itself";

    /// What has come of a record.
    public enum Outcome {
        DONE,
        /// It is an exchange's, and waits for the frontier.
        BUFFERED,
        /// It does not count as an event here: a bridge's copy that waits for its time, or an exchange's late repeat.
        KEPT,
        /// It has met a cold cell and changed nothing, so it has to be applied again.
        COLD;

        static Outcome of(boolean isDone) {
            return isDone ? DONE : COLD;
        }
    }

    /// What an event that is at home gets at some time.
    private enum Fate {
        RUNS,
        IS_REPEAT,
        WAITS_FOR_ITS_TIME,
        IS_LATE,
        WAS_NOT_AWAITED,
        IS_TOO_LARGE,
        WAITS_FOR_SOURCE
    }

    private final Stage stage;
    private final LaneId lane;
    private final BinRunner runner;
    private final Splice splice;
    private final Strays strays;
    private final Forwarder forwarder;
    private final ByteWriter cause = new ByteWriter();
    private final Slice causeBytes = new Slice();
    private final ExchangeValue exchanged = new ExchangeValue();

    Intake(Stage stage, LaneId lane, BinRunner runner, Splice splice, Strays strays, Forwarder forwarder) {
        this.stage = stage;
        this.lane = lane;
        this.runner = runner;
        this.splice = splice;
        this.strays = strays;
        this.forwarder = forwarder;
    }

    /// Applies a record other than a control record to its bin, at the lane's time.
    public Outcome apply(Bin bin, InputRecord record, long timeMs) {
        if (record.foreignFromRules != InputRecord.NEVER
                && rejectIfForeign(bin, record, timeMs, runner.rulesAt(timeMs))) {
            return Outcome.DONE;
        }
        return switch (record.kind) {
            case EVENT -> applyEvent(bin, record, timeMs);
            case EXCHANGED -> buffer(bin, record, timeMs);
            case MISPLACED -> Outcome.of(forwarder.forward(bin, record, timeMs, 0));
            case KEYLESS -> rejectKeyless(bin, record, timeMs);
            case ELSEWHERE -> Outcome.DONE;
            case CONTROL -> throw new IllegalArgumentException("a control record has no bin");
        };
    }

    private boolean rejectIfForeign(Bin bin, InputRecord record, long timeMs, int rules) {
        boolean isRejected = rules >= record.foreignFromRules && record.kind != InputRecord.Kind.ELSEWHERE;
        if (isRejected) {
            runner.reject(bin, record, timeMs, RejectReason.FOREIGN, FOREIGN_COPY);
        }
        return isRejected;
    }

    /// Like [#apply], in a source's lane that waits. A misplaced record is forwarded at once, or lanes would wait for
    /// each other. An event is kept until the lane reaches its time, which is `stampMs` unless it is a copy.
    /// Returns false if a cell is cold.
    public boolean applyOrKeep(Bin bin, InputRecord record, long timeMs, long stampMs) {
        if (rejectIfForeign(bin, record, timeMs, Math.max(Rules.FOURTH, runner.rulesAt(timeMs)))) {
            return true;
        }
        if (record.kind == InputRecord.Kind.MISPLACED) {
            return forwarder.forward(bin, record, timeMs, stampMs);
        }
        Origin copied = record.origin;
        long dueMs = copied != null ? copied.timeMs() : stampMs;
        // The lane can have come that far only before it began to wait.
        if (record.kind != InputRecord.Kind.EVENT || dueMs <= timeMs || record.isTooLarge()) {
            return apply(bin, record, timeMs) != Outcome.COLD;
        }
        if (copied == null) {
            strays.onPlaced(stampMs);
        } else if (!bin.isFirstCopy(copied)) {
            return true;
        }
        Envelope envelope = copied != null || runner.keepsEnvelopesAt(stampMs) ? record.envelope() : Envelope.NONE;
        boolean isImplied = envelope.timestampMs() == dueMs
                && Headers.NONE.equals(envelope.headers())
                && runner.rulesAt(dueMs) >= Rules.SIXTH;
        runner.keep(
                bin,
                dueMs,
                originalsCause(record),
                record.key(),
                record.value(),
                isImplied ? Entries.IMPLIED : envelope);
        noteCopy(bin, record);
        return true;
    }

    /// An event that waits is named by its original's place.
    private Slice originalsCause(InputRecord event) {
        Origin copied = event.origin;
        cause.truncate(0);
        if (copied == null) {
            Entries.writeEventCause(cause, splice.laneAt(event.offset()), Splice.inPartition(event.offset()));
        } else {
            Entries.writeEventCause(cause, copied.lane(), copied.offset());
        }
        return causeBytes.set(cause);
    }

    private static void noteCopy(Bin bin, InputRecord event) {
        if (event.origin != null) {
            bin.noteCopy(event.origin);
        }
    }

    private Fate fateOf(Bin bin, InputRecord event, long timeMs) {
        Origin origin = event.origin;
        if (origin != null) {
            if (!bin.isFirstCopy(origin)) {
                return Fate.IS_REPEAT;
            }
            if (origin.timing() != null && origin.dueMs(timeMs) > timeMs) {
                return Fate.WAITS_FOR_ITS_TIME;
            }
            if (origin.timing() != null && origin.isRejectedIfLate()) {
                return Fate.IS_LATE;
            }
            if (origin.timeMs() != 0 && strays.isUnawaited(origin, event.offset(), timeMs)) {
                return Fate.WAS_NOT_AWAITED;
            }
        }
        if (event.isTooLarge() && runner.rulesAt(timeMs) >= Rules.FOURTH) {
            return Fate.IS_TOO_LARGE;
        }
        return runner.awaitsSourceAt(timeMs) ? Fate.WAITS_FOR_SOURCE : Fate.RUNS;
    }

    private Outcome applyEvent(Bin bin, InputRecord event, long timeMs) {
        Fate fate = fateOf(bin, event, timeMs);
        Outcome outcome = switch (fate) {
            case RUNS -> Outcome.of(runner.apply(bin, event, timeMs));
            case IS_REPEAT -> Outcome.DONE;
            case WAITS_FOR_ITS_TIME -> keepBridged(bin, event, requireNonNull(event.origin), timeMs);
            case IS_LATE -> rejectLate(bin, event, requireNonNull(event.origin), timeMs);
            case WAS_NOT_AWAITED -> refuseUnawaited(bin, event, requireNonNull(event.origin), timeMs);
            case IS_TOO_LARGE -> Outcome.of(runner.refuse(bin, event, timeMs, RejectReason.TOO_LARGE, TOO_LARGE));
            case WAITS_FOR_SOURCE -> keepForSource(bin, event, timeMs);
        };
        if (outcome != Outcome.COLD && fate != Fate.IS_REPEAT) {
            noteCopy(bin, event);
        }
        return outcome;
    }

    private Outcome keepBridged(Bin bin, InputRecord copy, Origin origin, long timeMs) {
        cause.truncate(0);
        Entries.writeOriginalsCause(cause, stage, origin);
        runner.keep(bin, origin.dueMs(timeMs), causeBytes.set(cause), copy.key(), copy.value(), copy.envelope());
        return Outcome.KEPT;
    }

    private Outcome rejectLate(Bin bin, InputRecord copy, Origin origin, long timeMs) {
        runner.reject(bin, copy, timeMs, RejectReason.LATE, Copies.whyLate(origin, timeMs) + Copies.whereFrom(origin));
        return Outcome.DONE;
    }

    private Outcome refuseUnawaited(Bin bin, InputRecord copy, Origin origin, long timeMs) {
        String why = strays.reject(origin.lane(), Origin.plainOffset(origin.offset()), lane, timeMs);
        return Outcome.of(runner.refuse(bin, copy, timeMs, RejectReason.MISPLACED, why));
    }

    private Outcome keepForSource(Bin bin, InputRecord event, long timeMs) {
        runner.keep(
                bin,
                Graph.endOfWaitMs(timeMs + 1),
                originalsCause(event),
                event.key(),
                event.value(),
                event.envelope());
        return Outcome.DONE;
    }

    /// A bridge leaves it to this lane to reject what cannot be an event. See [Copies].
    private Outcome rejectKeyless(Bin bin, InputRecord record, long timeMs) {
        Origin origin = record.origin;
        Slice tooLarge = record.record().header(TOO_LARGE_HEADER);
        RejectReason kind = tooLarge != null ? RejectReason.TOO_LARGE : RejectReason.NO_KEY;
        if (origin == null) {
            String where = "; see offset " + record.offset() + " of " + stage.partition(lane.index());
            runner.reject(bin, record, timeMs, kind, tooLarge != null ? TOO_LARGE + where : "the key is null or empty");
        } else if (bin.isFirstCopy(origin)) {
            bin.noteCopy(origin);
            // Releases before 0.4.0 mark nothing.
            String why = tooLarge != null
                    ? Copies.whyTooLarge(runner.layoutAt(timeMs).spec(), tooLarge)
                    : "the key is null or empty, or the record is too large to copy";
            runner.reject(bin, record, timeMs, kind, why + Copies.whereFrom(origin));
        }
        return Outcome.DONE;
    }

    /// Keeps a record of an exchange until the frontier passes it. One that it has passed already is a repeat.
    private Outcome buffer(Bin bin, InputRecord record, long frontierMs) {
        try {
            exchanged.read(record.value());
        } catch (IndexOutOfBoundsException _) {
            runner.reject(
                    bin,
                    record,
                    frontierMs,
                    RejectReason.FOREIGN,
                    "not a record that Tidewater wrote to " + stage.topic());
            return Outcome.BUFFERED;
        }
        if (exchanged.timeMs < frontierMs) {
            return Outcome.KEPT;
        }
        runner.keep(bin, exchanged.timeMs, exchanged.cause, record.key(), exchanged.content, Envelope.NONE);
        return Outcome.BUFFERED;
    }

    /// Whether the plain events of an [EventBlock] can go straight to the [BinRunner] at a time. A block has no
    /// envelopes, which a job may read, and which an event keeps while it waits for its source.
    public boolean takesBlocksAt(long timeMs) {
        return !runner.readsEnvelopesAt(timeMs) && !runner.awaitsSourceAt(timeMs);
    }

    private boolean runs(Bin bin, InputRecord record, long timeMs) {
        return record.isOwnEvent() && fateOf(bin, record, timeMs) == Fate.RUNS;
    }

    /// See [BinRunner#applyAhead]. A record that does not simply run waits for the timers.
    public Passing applyAhead(Bin bin, InputRecord record, long timeMs) {
        if (!runs(bin, record, timeMs)) {
            boolean isRepeat = record.isOwnEvent() && fateOf(bin, record, timeMs) == Fate.IS_REPEAT;
            return isRepeat ? Passing.APPLIED : Passing.WAITS_FOR_TIMERS;
        }
        Passing passing = runner.applyAhead(bin, record, timeMs);
        if (passing == Passing.APPLIED) {
            noteCopy(bin, record);
        }
        return passing;
    }

    /// See [BinRunner#applyPastWindows].
    public boolean applyPastWindows(Bin bin, InputRecord record, long timeMs) {
        boolean isApplied = runs(bin, record, timeMs) && runner.applyPastWindows(bin, record, timeMs);
        if (isApplied) {
            noteCopy(bin, record);
        }
        return isApplied;
    }

    /// See [BinRunner#applyOutOfTurn]. A bin takes copies in their order, since it tells repeats by that.
    public boolean applyOutOfTurn(Bin bin, InputRecord record, long timeMs) {
        return record.origin == null && runs(bin, record, timeMs) && runner.applyOutOfTurn(bin, record, timeMs);
    }

    /// See [BinRunner#rehearse].
    public boolean rehearse(Bin bin, InputRecord record, long timeMs) {
        return !record.isOwnEvent() || runner.rehearse(bin, record, timeMs);
    }

    /// See [BinRunner#tryEvent].
    public void tryEvent(Bin bin, InputRecord record, long timeMs) {
        if (runs(bin, record, timeMs)) {
            runner.tryEvent(bin, record, timeMs);
        }
    }
}
