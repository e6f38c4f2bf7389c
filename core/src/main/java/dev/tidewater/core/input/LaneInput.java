package dev.tidewater.core.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.OutputFilter;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Searches;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.RelayHeader;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Rules;
import org.jspecify.annotations.Nullable;

/// Decides what each record of one lane is. A cursor and all that look ahead of it ask here, so they cannot disagree.
///
/// It also keeps what the lane's ledger has said about reading: its losses, its searches and the savepoint in hand.
public final class LaneInput {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    public final BinRunner runner;
    public final Splice splice;
    public final Strays strays;
    public final Forwarder forwarder;
    public final Intake intake;
    public final SourceClock clock;

    private final Layout firstLayout;
    private final LaneId lane;
    private final Stage stage;
    private final Partition partition;
    private final Signer signer;
    private final boolean isHome;
    private final boolean isResized;
    private final boolean hasSourceTime;
    /// See [dev.tidewater.core.model.JobSpec#waitingThroughMs].
    private final long restoredThroughMs;

    private final FormerRecords formerRecords;
    /// Those of them that no loss has taken.
    private FormerRecords formerRecordsLeft;

    private Rewinds rewinds = Rewinds.NONE;
    private boolean hasLosses;
    /// See [#isSurelyPlain].
    private boolean isUsual;

    private Searches.Shared searches = Searches.Shared.NOT;
    private @Nullable SaveOrder saveOrder;
    private long cutMs = Long.MAX_VALUE;

    public LaneInput(Layout layout, LaneId lane, Signer signer) {
        this.firstLayout = layout;
        this.lane = lane;
        this.stage = layout.stage(lane.stage());
        this.partition = stage.partition(lane.index());
        this.signer = signer;
        this.isHome = layout.stageOf(stage.root()) == lane.stage();
        this.isResized = layout.resizingOf(stage) != null && stage.kind() == Stage.Kind.SOURCE;
        this.hasSourceTime = layout.hasSourceTime(stage);
        this.restoredThroughMs = layout.spec().waitingThroughMs(lane.stage());
        this.formerRecords = new FormerRecords(layout, lane, Reuse.NONE);
        this.formerRecordsLeft = formerRecords;
        this.isUsual = stage.kind() == Stage.Kind.SOURCE && !isResized && formerRecords.isEmpty();
        this.splice = new Splice(layout, lane);
        this.runner = new BinRunner(
                layout, lane, layout.resizingOf(stage) == null ? OutputFilter.ALL : new SilentOutput(stage, splice));
        this.strays = new Strays(layout, lane, runner, splice);
        this.forwarder = new Forwarder(layout, lane, signer, runner, strays, this::rewinds);
        this.intake = new Intake(stage, lane, runner, splice, strays, forwarder);
        this.clock = new SourceClock(strays, layout.spec().trialLength());
    }

    /// A place for what [#classify] finds.
    public InputRecord newRecord() {
        return new InputRecord(splice);
    }

    /// Returns `into`, which then describes the record.
    public InputRecord classify(LogRecord record, InputRecord into) {
        boolean isKeyed = record.key().length() > 0;
        boolean isInLane = isKeyed && stage.laneOf(record.keyHash()) == lane.index();
        into.view(record);
        into.bin = isInLane ? stage.binOf(record.keyHash()) : Stage.HOUSEKEEPING_BIN;
        into.isAtHome = isInLane && isHome;
        into.control = !isKeyed && Control.isIn(record) ? Control.read(record.value(), signer, lane) : null;
        // Searching an exchange's headers costs time, and a keyed record's origin matters there only after a loss.
        boolean needsOrigin = stage.kind() != Stage.Kind.EXCHANGE || !isKeyed || hasLosses;
        readOrigin(needsOrigin ? record.header(ORIGIN_HEADER) : null, into);
        into.kind = kindOf(into, isKeyed);
        into.isVoid = isVoid(into);
        return into;
    }

    /// Whether a record [InputRecord#isPlain], where that takes no closer look: in a source that has had no loss,
    /// resize or earlier job.
    boolean isSurelyPlain(LogRecord record) {
        return isUsual
                && record.key().length() > 0
                && stage.laneOf(record.keyHash()) == lane.index()
                && record.header(ORIGIN_HEADER) == null;
    }

    /// The same for [InputRecord#isRunnable], with a broker's stamp.
    public boolean isSurelyRunnable(LogRecord record) {
        return record.isStampedByBroker() && !InputRecord.isTooLarge(record) && isSurelyPlain(record);
    }

    /// Whether a lane's versions and layout let a plain event wait in the log. Up to a splice, the frontiers are
    /// another
    /// layout's. When a stage stops waiting for its source, its agendas hold events of that very time. A restore
    /// may have left some there too.
    public boolean mayClear(long offset, long timeMs) {
        return strays.areAwaitedWithin(offset, timeMs, timeMs)
                && !splice.isBefore(offset)
                && timeMs > restoredThroughMs
                && !runner.awaitsSourceAt(timeMs)
                && !runner.awaitsSourceAt(timeMs - 1);
    }

    int binOf(int keyHash) {
        return stage.binOf(keyHash);
    }

    private void readOrigin(@Nullable Slice header, InputRecord into) {
        boolean isBridged = header != null && hasSourceTime;
        into.claimsOrigin = header != null;
        into.origin = header == null ? null : Origin.read(header, signer, lane, into.key(), into.value());
        into.mayWait = isBridged && Origin.claimsToWait(requireNonNull(header));
        into.undeclaredOrigin = isBridged && !Origin.claimsTiming(requireNonNull(header)) ? into.origin : null;
        into.foreignFromRules =
                header != null && into.origin == null ? foreignFromRules(into.record()) : InputRecord.NEVER;
    }

    /// A mirror of another job's source brings that job's copies along with their originals.
    private int foreignFromRules(LogRecord record) {
        Leftovers.Kind kind = Leftovers.kindOf(record, partition, stage.lanes());
        return stage.kind() == Stage.Kind.SOURCE && kind.mayBeForward()
                ? Leftovers.rejectedFromRules(kind, partition)
                : InputRecord.NEVER;
    }

    private InputRecord.Kind kindOf(InputRecord record, boolean isKeyed) {
        if (record.control != null) {
            return InputRecord.Kind.CONTROL;
        }
        if (isResized && !record.isAtHome && isAnotherLanes(record, isKeyed)) {
            return InputRecord.Kind.ELSEWHERE;
        }
        if (!isKeyed) {
            return InputRecord.Kind.KEYLESS;
        }
        if (stage.kind() == Stage.Kind.EXCHANGE) {
            return InputRecord.Kind.EXCHANGED;
        }
        return record.isAtHome ? InputRecord.Kind.EVENT : InputRecord.Kind.MISPLACED;
    }

    /// That is also so for a copy which any earlier layout has sent late, since its successor makes it again.
    private boolean isAnotherLanes(InputRecord record, boolean isKeyed) {
        return (splice.isBefore(record.offset()) && !splice.keepsHouseFor(record.record()))
                || (isKeyed && record.origin != null);
    }

    private boolean isVoid(InputRecord classified) {
        LogRecord record = classified.record();
        if (!hasLosses) {
            return formerRecords.contains(record);
        }
        Rewinds bearing = rewinds.of(record);
        boolean isCopyOrFrontier = classified.control != null
                ? classified.control.isFrontier()
                : classified.origin != null || RelayHeader.isIn(record);
        return bearing.passesOver(lane.index(), record.offset())
                || isFormer(record)
                || (bearing.isStale(record) && isCopyOrFrontier);
    }

    /// Earlier rules also took a new record at a reused offset for one.
    private boolean isFormer(LogRecord record) {
        return formerRecords.contains(record)
                && (formerRecordsLeft.contains(record) || runner.rulesAt(record.timestampMs()) < Rules.SIXTH);
    }

    /// Whether a record that takes the lane's time from `beforeMs` to `atMs` may be applied ahead of the cursor, as far
    /// as the record and the lane go. If not, neither may any later one.
    ///
    /// @param isCleared whether the lane waits, and is known to have a frontier past that time
    public boolean mayRunAhead(InputRecord record, long beforeMs, long atMs, boolean isCleared) {
        // A record without a key may be a handoff or an upgrade, which must find that no later record has been applied.
        boolean mayBeOrder =
                record.key().isNull() && !record.isTick() && !(isCleared && record.control instanceof Control.Frontier);
        boolean isBeyondCut = beforeMs < cutMs && atMs >= cutMs;
        boolean mayBeFencedOff = record.undeclaredOrigin != null;
        boolean mayBeginToWait = record.mayWait
                || strays.areShownBy(record, atMs)
                || strays.beginToBeDated(beforeMs, atMs)
                || (!isCleared && strays.areAwaitedWithin(record.offset(), beforeMs, atMs));
        return !(mayBeOrder || isBeyondCut || mayBeFencedOff || mayBeginToWait || record.isVoid);
    }

    /// Whether a plain event gets the time and treatment of one just before it with the same stamp. After a loss, and
    /// up to a resize's splice, its offset can matter too.
    boolean treatsLikeNeighbour(long offset, long neighbourOffset) {
        return !hasLosses && splice.isBefore(offset) == splice.isBefore(neighbourOffset);
    }

    /// Gives back the memory that large inputs have made its buffers take. No input may be under way.
    public void trim() {
        runner.trim();
        forwarder.trim();
    }

    public boolean hasRewound() {
        return !rewinds.all().isEmpty();
    }

    /// Says where the lane's offsets have been used again.
    public void setRewinds(Rewinds accepted) {
        if (!accepted.all().equals(rewinds.all())) {
            formerRecordsLeft = new FormerRecords(firstLayout, lane, accepted.reuse());
        }
        rewinds = accepted;
        hasLosses = !accepted.equals(Rewinds.NONE);
        isUsual &= !hasLosses;
        if (accepted.hasRemadeForKept()) {
            splice.heedLoss(accepted.reusedFrom(splice.former().index()));
        }
    }

    public void setSearches(Searches.Shared shared) {
        searches = shared;
    }

    public Searches.Shared searches() {
        return searches;
    }

    public Rewinds rewinds() {
        return rewinds;
    }

    /// Says which savepoint the lane's cursors are to cut their bins for, if any.
    public void setSaveOrder(@Nullable SaveOrder order) {
        saveOrder = order;
        cutMs = order == null ? Long.MAX_VALUE : order.timeMs();
    }

    public @Nullable SaveOrder saveOrder() {
        return saveOrder;
    }

    /// That savepoint's time, or [Long#MAX_VALUE].
    public long cutMs() {
        return cutMs;
    }
}
