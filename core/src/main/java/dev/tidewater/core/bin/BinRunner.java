package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.api.graph.Envelope;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Searches;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.Splice;
import dev.tidewater.core.savepoint.SaveOrder;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.table.TableCache;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Applies one lane's records, and the timers that they make due, to its bins.
///
/// A call that meets a cold cell changes nothing and says so. The caller makes it again later.
public final class BinRunner {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);
    private static final String TOO_LARGE = "the record has more than " + Graph.MAX_RECORD_BYTES + " bytes";
    private static final String FOREIGN_COPY =
            "the record is the copy of a misplaced event, made for another job or partition, and no event itself";

    private final LaneId lane;
    private final Stage stage;
    private final Partition partition;
    private final Programs programs;
    private final Step step;
    private final Signer signer;
    private final int forwardChannel;
    private final Stage home;
    private final Strays strays;
    private final Splice splice;
    private final boolean isResized;
    private final Layout firstLayout;
    private final FormerRecords formerRecords;
    /// Those of them that no loss has taken.
    private FormerRecords formerRecordsLeft;

    private final boolean hasSourceTime;
    private final boolean wasAdded;

    private final Committer committer;
    private final DueRunner dueRunner;

    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter keptCause = new ByteWriter();
    private final ExchangeValue exchanged = new ExchangeValue();
    private final Slice entry = new Slice();
    private final int[] habits = new int[Prefetcher.MAX_EXPECTED];
    private final Consumer<ByteWriter> eventCause;
    private final Consumer<ByteWriter> arrivalCause;

    private Rewinds rewinds = Rewinds.NONE;
    private Searches.Shared searches = Searches.Shared.NOT;
    private boolean hasLosses;
    private boolean hasKeptLast;
    private @Nullable SaveOrder saveOrder;
    private long cutMs = Long.MAX_VALUE;

    public BinRunner(Layout layout, LaneId lane, Signer signer) {
        this.lane = lane;
        this.stage = layout.stage(lane.stage());
        this.partition = stage.partition(lane.index());
        this.programs = new Programs(layout, stage, lane.index());
        this.step = programs.step;
        this.signer = signer;
        this.splice = new Splice(layout, lane);
        this.isResized = layout.resizingOf(stage) != null && stage.kind() == Stage.Kind.SOURCE;
        this.committer = new Committer(layout, lane, programs, splice);
        this.dueRunner = new DueRunner(stage.index(), programs, committer);
        this.home = layout.stage(layout.stageOf(stage.root()));
        this.forwardChannel = stage.channels().indexOf(new Channel.Forward(home.index()));
        this.strays = new Strays(layout, lane, programs, splice);
        this.formerRecords = new FormerRecords(layout, lane, Reuse.NONE);
        this.formerRecordsLeft = formerRecords;
        this.firstLayout = layout;

        this.eventCause = out ->
                Entries.writeEventCause(out, splice.laneAt(committer.offset), Splice.inPartition(committer.offset));
        this.arrivalCause = out ->
                Entries.writeArrivalCause(out, splice.laneAt(committer.offset), Splice.inPartition(committer.offset));
        this.wasAdded = layout.graph().wiring().stages().get(stage.index()).keepsEarly();
        this.hasSourceTime = layout.hasSourceTime(stage);
        setFormat(layout.spec().format());
    }

    /// Says which of the [Formats] its bins' checkpoints may have from now on.
    public void setFormat(int format) {
        committer.mayAddRows = format >= Formats.THIRD;
    }

    /// Throws [IllegalArgumentException] if a runner could not be made for one of a job's stages.
    public static void check(Layout layout) {
        layout.stages().forEach(stage -> new Programs(layout, stage, 0));
    }

    /// Gives back the memory that large inputs have made its buffers take. No input may be under way.
    public void trim() {
        step.trim();
        committer.trim();
        dueRunner.trim();
        Buffers.trim(scratch);
        Buffers.trim(entry);
    }

    /// Says where its inputs find the job's shared tables.
    public void readTables(TableCache tables) {
        step.tables = tables;
    }

    public Suspects suspects() {
        return programs.suspects;
    }

    public Profiler profiler() {
        return step.profiler;
    }

    public Strays strays() {
        return strays;
    }

    public Splice splice() {
        return splice;
    }

    public boolean hasVersion(int number) {
        return programs.has(number);
    }

    /// Has a later version, with the same stages and channels, run the events and timers from its time on.
    public void addVersion(JobVersion version, Layout layout, Graph loaded) {
        programs.add(version.number(), version.fromMs(), layout, loaded);
    }

    /// Leaves it as if it had been made for a checkpoint of this version. Returns whether it had earlier ones.
    public boolean dropVersionsBefore(int number) {
        return programs.dropBefore(number);
    }

    /// See [Graph#awaits].
    public boolean awaitsSourceAt(long timeMs) {
        return wasAdded && programs.at(timeMs).awaitsSource;
    }

    /// A version as it applies in a lane that learns of it at a time.
    public JobVersion timed(JobVersion version, long laneMs) {
        return awaitsSourceAt(laneMs) ? version.notBefore(Graph.endOfWaitMs(version.fromMs())) : version;
    }

    /// The number of the version that is in force at a time.
    public int versionAt(long timeMs) {
        return programs.at(timeMs).version;
    }

    /// The number of the [dev.tidewater.api.graph.Rules] for an input of this time.
    public int rulesAt(long timeMs) {
        return programs.rulesAt(timeMs);
    }

    public Layout layoutAt(long timeMs) {
        return programs.at(timeMs).layout;
    }

    /// The bin that handles a record other than a control record.
    public int binOf(LogRecord record) {
        if (isKeyless(record.key())) {
            return Stage.HOUSEKEEPING_BIN;
        }
        int hash = record.keyHash();
        return stage.laneOf(hash) == lane.index() ? stage.binOf(hash) : Stage.HOUSEKEEPING_BIN;
    }

    private static boolean isKeyless(Slice key) {
        return key.length() <= 0;
    }

    /// Whether a record is an event just as a producer sent it to its key's lane, as nearly all of a source's are.
    public boolean isPlain(LogRecord record) {
        return stage.kind() == Stage.Kind.SOURCE
                && isAtHome(record)
                && record.header(ORIGIN_HEADER) == null
                && !passesOver(record);
    }

    /// Applies a record to the bin that [#binOf] gave, at the lane's time. Returns false if a cell is cold.
    public boolean apply(Bin bin, int number, LogRecord record, long timeMs) {
        committer.offset = record.offset();
        hasKeptLast = false;
        if (isResized && isAnotherLanes(record)) {
            return true;
        }
        Slice key = record.key();
        if (isKeyless(key)) {
            rejectKeyless(bin, record, timeMs);
        } else if (stage.kind() == Stage.Kind.EXCHANGE) {
            buffer(bin, record, timeMs);
        } else if (isForeignCopy(record) && rejectsForeignCopy(record, rulesAt(timeMs))) {
            committer.reject(bin, timeMs, record, RejectReason.FOREIGN, FOREIGN_COPY);
        } else if (number == Stage.HOUSEKEEPING_BIN && !isAtHome(record)) {
            return forward(bin, record, timeMs, 0);
        } else {
            return event(bin, record, timeMs, false);
        }
        return true;
    }

    /// Whether a resize has left a record to another lane. That is also so for a copy which any earlier layout has sent
    /// late, since its successor makes it again.
    private boolean isAnotherLanes(LogRecord record) {
        if (isAtHome(record)) {
            return false;
        }
        return (splice.isBefore(record.offset()) && !splice.keepsHouseFor(record))
                || (!isKeyless(record.key()) && originOf(record) != null);
    }

    /// Whether a record other than a control record is misplaced, or the copy of one that was, from the fourth rules
    /// on.
    public boolean showsStrays(LogRecord record, long stampMs) {
        if (!strays.arePossible() || isKeyless(record.key())) {
            return false;
        }
        if (!isAtHome(record)) {
            return rulesAt(stampMs) >= Rules.FOURTH;
        }
        Origin origin = originOf(record);
        return origin != null && origin.timeMs() != 0;
    }

    /// Whether a record may be a bridge's copy that is to wait for its time.
    public boolean mayKeep(LogRecord record) {
        Slice header = hasSourceTime ? record.header(ORIGIN_HEADER) : null;
        return header != null && Origin.claimsToWait(header);
    }

    /// Null unless the record is a bridge's copy in a form from before the fifth format.
    public @Nullable Origin undeclaredOriginOf(LogRecord record) {
        Slice header = hasSourceTime ? record.header(ORIGIN_HEADER) : null;
        return header == null || Origin.claimsTiming(header) ? null : originOf(record);
    }

    /// Whether the record that [#apply] took last was a bridge's copy, and now waits.
    public boolean hasKeptLast() {
        return hasKeptLast;
    }

    /// Like [#apply], in a source's lane that waits. A misplaced record is forwarded at once, or lanes would wait for
    /// each other. An event is kept until the lane reaches its time, which is `stampMs` unless it is a copy.
    public boolean applyOrKeep(Bin bin, int number, LogRecord record, long timeMs, long stampMs) {
        if (isKeyless(record.key()) || (isResized && isAnotherLanes(record))) {
            return apply(bin, number, record, timeMs);
        }
        committer.offset = record.offset();
        if (isForeignCopy(record) && rejectsForeignCopy(record, Math.max(Rules.FOURTH, rulesAt(timeMs)))) {
            committer.reject(bin, timeMs, record, RejectReason.FOREIGN, FOREIGN_COPY);
            return true;
        }
        if (!isAtHome(record)) {
            return forward(bin, record, timeMs, stampMs);
        }
        Origin copied = originOf(record);
        Origin place = copied != null
                ? copied
                : new Origin(splice.laneAt(record.offset()), Splice.inPartition(record.offset()), stampMs);
        // The lane can have come that far only before it began to wait.
        if (place.timeMs() <= timeMs || sizeOf(record) > Graph.MAX_RECORD_BYTES) {
            return event(bin, record, timeMs, false);
        }
        if (copied != null) {
            if (!bin.isFirstCopy(copied)) {
                return true;
            }
            bin.noteCopy(copied);
        } else {
            strays.onPlaced(stampMs);
        }
        keptCause.truncate(0);
        Entries.writeEventCause(keptCause, place.lane(), place.offset());
        Envelope envelope =
                copied != null || programs.at(stampMs).keepsEnvelopes ? envelopeOf(record, copied) : Envelope.NONE;
        boolean isImplied = envelope.timestampMs() == place.timeMs()
                && Headers.NONE.equals(envelope.headers())
                && rulesAt(place.timeMs()) >= Rules.SIXTH;
        keep(
                bin,
                place.timeMs(),
                entry.set(keptCause),
                record.key(),
                record.value(),
                isImplied ? Entries.IMPLIED : envelope);
        return true;
    }

    private static Envelope envelopeOf(LogRecord record, @Nullable Origin origin) {
        return origin == null ? record.envelope() : record.copiedEnvelope();
    }

    /// Runs the step that has begun on an event. Returns why it is rejected, or null.
    private @Nullable String run(LogRecord record, @Nullable Origin origin, long timeMs) {
        Program program = programs.at(timeMs);
        if (program.readsEnvelopes) {
            step.envelope = envelopeOf(record, origin);
        }
        return program.runRecord(record.value());
    }

    private void keep(Bin bin, long timeMs, Slice cause, Slice key, Slice value, Envelope envelope) {
        scratch.truncate(0);
        Entries.writeRecord(scratch, cause, key, value, envelope);
        bin.agenda.add(timeMs, entry.set(scratch));
        committer.onEventKept();
    }

    /// What the event that was applied last counts as in a slice of work.
    public int lastItems() {
        return committer.items();
    }

    /// How many inputs have been rejected since one last succeeded.
    public long rejectsInARow() {
        return committer.rejectsInARow;
    }

    /// Whether timers can produce for a channel. Only the other channels can run ahead of them.
    public boolean isTimed(int channel) {
        return programs.isTimed(channel);
    }

    /// The same for the timers of one time, which run under that time's version.
    public boolean isTimedAt(int channel, long timeMs) {
        return programs.at(timeMs).isTimed(channel);
    }

    /// Applies an event of a source although the bin has timers due, if that changes no channel's order. Where
    /// the key's own timers can matter to it they run first, and their output waits for their turn.
    public Passing applyAhead(Bin bin, LogRecord record, long timeMs) {
        Slice key = record.key();
        if (!isOwnEvent(record)) {
            return Passing.WAITS_FOR_TIMERS;
        }
        Passing passing = programs.isSealing() ? pass(bin, record, timeMs, true) : null;
        if (passing != null) {
            return passing;
        }
        step.isCold = false;
        if (!dueRunner.runEarly(bin, committer.timerPrefix(key), timeMs)) {
            return obstacle();
        }
        passing = pass(bin, record, timeMs, bin.windows.nextMs() <= timeMs);
        return passing != null ? passing : Passing.WAITS_FOR_TIMERS;
    }

    /// Like [#applyAhead], if that runs no timer. Returns whether the event has been applied.
    public boolean applyPastWindows(Bin bin, LogRecord record, long timeMs) {
        return programs.isSealing() && isOwnEvent(record) && pass(bin, record, timeMs, true) == Passing.APPLIED;
    }

    private boolean isOwnEvent(LogRecord record) {
        return isAtHome(record) && !isForeignCopy(record);
    }

    /// A mirror of another job's source brings such a copy along with its original.
    private boolean isForeignCopy(LogRecord record) {
        return stage.kind() == Stage.Kind.SOURCE
                && record.header(ORIGIN_HEADER) != null
                && Leftovers.kindOf(record, partition, stage.lanes()).mayBeForward()
                && originOf(record) == null;
    }

    private boolean rejectsForeignCopy(LogRecord copy, int rules) {
        return rules >= Leftovers.rejectedFromRules(Leftovers.kindOf(copy, partition, stage.lanes()), partition);
    }

    private boolean isAtHome(LogRecord record) {
        return !isKeyless(record.key())
                && home.index() == lane.stage()
                && home.laneOf(record.keyHash()) == lane.index();
    }

    /// Returns null if the event turns out to need the timers or rows of its key that it ignores.
    private @Nullable Passing pass(Bin bin, LogRecord record, long timeMs, boolean ignoresTimers) {
        committer.offset = record.offset();
        hasKeptLast = false;
        step.ignoresTimers = ignoresTimers;
        boolean applied = event(bin, record, timeMs, true);
        if (ignoresTimers && !step.ignoresTimers) {
            return null;
        }
        step.ignoresTimers = false;
        return applied ? Passing.APPLIED : obstacle();
    }

    private Passing obstacle() {
        return step.isCold ? Passing.WAITS_FOR_CELL : Passing.WAITS_FOR_TIMERS;
    }

    /// Says who learns which cells its keys' records read.
    public void setPrefetcher(Prefetcher prefetcher) {
        step.prefetcher = prefetcher;
    }

    /// Loads the windows and cells of `count` keys, starting at `from`, into the processor's cache. `bins` has their
    /// bins, from its start.
    public void expect(@Nullable Bin[] bins, int[] keyHashes, int from, int count) {
        step.windows.prefetcher.expect(bins, keyHashes, from, count);
        for (int i = 0; i < count; i++) {
            habits[i] = Step.habitOf(stage.index(), keyHashes[from + i]);
        }
        step.prefetcher.expect(habits, 0, count);
    }

    /// Whether every event that passes timers has to look for its key's.
    public boolean looksForTimers() {
        return !programs.isSealing();
    }

    /// Whether the later events of a timer's key may count on what it does to their state.
    public boolean mayEventsNeed(Suspect timer) {
        return programs.at(timer.id.timeMs()).mayEventsNeed(timer.node());
    }

    private boolean hasTimedOutput(Bin bin) {
        for (int i = 0; i < step.effects.outputs.size(); i++) {
            int channel = step.effects.outputs.number(i);
            if (isTimed(channel) && programs.isTimedFrom(channel, bin.nextDueMs())) {
                return true;
            }
        }
        return false;
    }

    private boolean event(Bin bin, LogRecord record, long timeMs, boolean aheadOfTimers) {
        Origin origin = originOf(record);
        if (origin != null && !bin.isFirstCopy(origin)) {
            return true;
        }
        if (origin != null && origin.timing() != null && keepOrReject(bin, record, origin, timeMs)) {
            bin.noteCopy(origin);
            return true;
        }
        step.begin(bin, timeMs, record.key(), record.keyHash());
        step.cause = causeOf(origin);
        step.beginHabit(stage.index());
        String refusal = refusalOf(record, origin, timeMs);
        if (refusal == null && awaitsSourceAt(timeMs)) {
            step.prefetcher.endKey();
            keptCause.truncate(0);
            if (origin == null) {
                eventCause.accept(keptCause);
            } else {
                Entries.writeEventCause(keptCause, origin.lane(), origin.offset());
                bin.noteCopy(origin);
            }
            keep(
                    bin,
                    Graph.endOfWaitMs(timeMs + 1),
                    entry.set(keptCause),
                    record.key(),
                    record.value(),
                    envelopeOf(record, origin));
            return true;
        }
        String rejection = refusal != null ? refusal : run(record, origin, timeMs);
        boolean isDone = !(aheadOfTimers && (rejection != null || hasTimedOutput(bin)))
                && committer.finish(bin, rejection, record.value(), null);
        step.prefetcher.endKey();
        if (!isDone) {
            return false;
        }
        if (origin != null) {
            bin.noteCopy(origin);
        }
        return true;
    }

    /// Returns false if the copy is late, and is to count at the lane's time.
    private boolean keepOrReject(Bin bin, LogRecord copy, Origin origin, long timeMs) {
        if (origin.dueMs(timeMs) > timeMs) {
            keptCause.truncate(0);
            Entries.writeOriginalsCause(keptCause, stage, origin);
            keep(bin, origin.dueMs(timeMs), entry.set(keptCause), copy.key(), copy.value(), copy.copiedEnvelope());
            hasKeptLast = true;
            return true;
        }
        if (origin.isRejectedIfLate()) {
            committer.reject(
                    bin, timeMs, copy, RejectReason.LATE, Copies.whyLate(origin, timeMs) + Copies.whereFrom(origin));
            return true;
        }
        return false;
    }

    private Consumer<ByteWriter> causeOf(@Nullable Origin origin) {
        return origin != null && origin.timing() != null ? arrivalCause : eventCause;
    }

    /// Why an event is rejected without being run, or null.
    private @Nullable String refusalOf(LogRecord record, @Nullable Origin origin, long timeMs) {
        if (origin != null && origin.timeMs() != 0 && strays.isUnawaited(origin, record.offset(), timeMs)) {
            step.blame(RejectReason.MISPLACED);
            return strays.reject(origin.lane(), Rewinds.plainOffset(origin.offset()), lane, timeMs);
        }
        return isTooLarge(record, timeMs) ? step.refuse(RejectReason.TOO_LARGE, TOO_LARGE) : null;
    }

    private boolean isTooLarge(LogRecord record, long timeMs) {
        return sizeOf(record) > Graph.MAX_RECORD_BYTES && rulesAt(timeMs) >= Rules.FOURTH;
    }

    private static long sizeOf(LogRecord record) {
        return (long) record.key().length() + Math.max(record.value().length(), 0);
    }

    /// A bridge leaves it to this lane to reject what cannot be an event. See [Copies].
    private void rejectKeyless(Bin bin, LogRecord record, long timeMs) {
        Origin origin = originOf(record);
        Slice tooLarge = record.header(TOO_LARGE_HEADER);
        RejectReason kind = tooLarge != null ? RejectReason.TOO_LARGE : RejectReason.NO_KEY;
        if (origin == null) {
            String where = "; see offset " + record.offset() + " of " + partition;
            committer.reject(
                    bin, timeMs, record, kind, tooLarge != null ? TOO_LARGE + where : "the key is null or empty");
        } else if (bin.isFirstCopy(origin)) {
            bin.noteCopy(origin);
            // Releases before 0.4.0 mark nothing.
            String why = tooLarge != null
                    ? Copies.whyTooLarge(layoutAt(timeMs).spec(), tooLarge)
                    : "the key is null or empty, or the record is too large to copy";
            committer.reject(bin, timeMs, record, kind, why + Copies.whereFrom(origin));
        }
    }

    private @Nullable Origin originOf(LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        return header == null ? null : Origin.read(header, signer, lane, record.key(), record.value());
    }

    public boolean hasRewound() {
        return !rewinds.all().isEmpty();
    }

    /// Whether a record is to have no effect, since a loss has been accepted after it was derived, or since it is
    /// among the [FormerRecords].
    public boolean passesOver(LogRecord record) {
        if (!hasLosses) {
            return formerRecords.contains(record);
        }
        Rewinds bearing = rewinds.of(record);
        return bearing.passesOver(lane.index(), record.offset())
                || isFormer(record)
                || (bearing.isStale(record) && isCopyOrFrontier(record));
    }

    /// Earlier rules also took a new record at a reused offset for one.
    private boolean isFormer(LogRecord record) {
        return formerRecords.contains(record)
                && (formerRecordsLeft.contains(record) || rulesAt(record.timestampMs()) < Rules.SIXTH);
    }

    private boolean isCopyOrFrontier(LogRecord record) {
        return Control.isIn(record)
                ? Control.read(record.value(), signer, lane).isFrontier()
                : originOf(record) != null;
    }

    /// Says where the lane's offsets have been used again.
    public void setRewinds(Rewinds accepted) {
        if (!accepted.all().equals(rewinds.all())) {
            formerRecordsLeft = new FormerRecords(firstLayout, lane, accepted.reuse());
        }
        rewinds = accepted;
        hasLosses = !accepted.equals(Rewinds.NONE);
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

    private LaneId homeOf(LogRecord record) {
        return new LaneId(home.index(), home.laneOf(record.keyHash()));
    }

    /// Copies a record to its home, unless the source declares that it cannot be anywhere else.
    ///
    /// @param ownMs the time that the copy is to count at, or 0 for that of its arrival
    private boolean forward(Bin bin, LogRecord record, long timeMs, long ownMs) {
        long stampMs = Math.max(timeMs, ownMs);
        if (strays.areRejectedAt(record.offset(), stampMs)) {
            committer.reject(
                    bin,
                    timeMs,
                    record,
                    RejectReason.MISPLACED,
                    strays.reject(lane, record.offset(), homeOf(record), stampMs));
            return true;
        }
        String rejection = whyNotForwarded(bin, record, timeMs, ownMs);
        if (step.isCold) {
            return false;
        }
        if (rejection != null) {
            committer.reject(bin, timeMs, record, step.rejectReason(), rejection);
        } else {
            committer.forward(bin, forwardChannel, timeMs, record, noteOfCopy(record, timeMs, ownMs));
        }
        return true;
    }

    /// Forwards a record again that the housekeeping bin has had, if it is misplaced. Whatever was rejected then stays
    /// so. Returns false if it has to be tried again.
    ///
    /// @param at where the bin stands
    public boolean forwardAgain(Bin bin, LogRecord record, long stampMs, Checkpoint at) {
        long ownMs = rulesAt(stampMs) >= Rules.FOURTH ? stampMs : 0;
        if (!isForAnotherLane(record, stampMs, stampMs)) {
            return true;
        }
        committer.offset = record.offset();
        if (whyNotForwarded(bin, record, stampMs, ownMs) == null && !step.isCold) {
            committer.offset = at.offset();
            committer.forward(bin, forwardChannel, at.timeMs(), record, noteOfCopy(record, at.timeMs(), ownMs));
        }
        return !step.isCold;
    }

    /// Hands on the copy that the housekeeping bin makes of a record, if any, without that bin. Returns false if only
    /// the bin can tell.
    ///
    /// @param ownMs as for [#forward]
    public boolean forwardWithoutBin(LogRecord record, long timeMs, long ownMs, Consumer<Output> receiver) {
        if (!isForAnotherLane(record, timeMs, Math.max(timeMs, ownMs))) {
            return true;
        }
        if (checksKeyFirst(ownMs)) {
            return false;
        }
        if (sizeOf(record) <= Graph.MAX_RECORD_BYTES) {
            committer.forward(receiver, forwardChannel, timeMs, record, noteOfCopy(record, timeMs, ownMs));
        }
        return true;
    }

    /// Whether a record is misplaced, and is to count at its home unless its key or size forbids that.
    private boolean isForAnotherLane(LogRecord record, long timeMs, long stampMs) {
        return !isKeyless(record.key())
                && !isAtHome(record)
                && !(isResized && isAnotherLanes(record))
                && !strays.areRejectedAt(record.offset(), stampMs)
                && !(isForeignCopy(record) && rejectsForeignCopy(record, Math.max(Rules.FOURTH, rulesAt(timeMs))));
    }

    /// From the sixth rules on, no job code has a say in what is forwarded, and a key's home rejects it if need be.
    private boolean checksKeyFirst(long ownMs) {
        return stage.kind() == Stage.Kind.SOURCE && (ownMs == 0 || rulesAt(ownMs) < Rules.SIXTH);
    }

    private @Nullable String whyNotForwarded(Bin bin, LogRecord record, long timeMs, long ownMs) {
        Slice key = record.key();
        Slice value = record.value();
        step.begin(bin, timeMs, key);
        step.cause = eventCause;
        String rejection = checksKeyFirst(ownMs) ? programs.at(timeMs).checkKey() : null;
        if (rejection == null && ownMs != 0 && sizeOf(record) > Graph.MAX_RECORD_BYTES) {
            rejection = step.refuse(RejectReason.TOO_LARGE, TOO_LARGE);
        } else if (rejection == null && ownMs == 0 && key.length() + value.length() > Topic.MAX_FORWARD_BYTES) {
            rejection = step.refuse(RejectReason.TOO_LARGE, "too large to forward to " + home.topic());
        }
        return rejection;
    }

    private ByteWriter noteOfCopy(LogRecord record, long timeMs, long ownMs) {
        new Origin(lane, rewinds.originOffset(lane.index(), record.offset()), ownMs)
                .write(scratch, signer, homeOf(record), record.key(), record.value());
        if (programs.at(Math.max(timeMs, ownMs)).keepsEnvelopes) {
            Headers both = Headers.NONE
                    .with(Origin.HEADER, scratch.toArray())
                    .with(Envelope.HEADER, record.envelope().toBytes());
            scratch.truncate(0);
            Headers.CODEC.encode(both, scratch);
        }
        strays.onForwarded(Math.max(timeMs, ownMs));
        return scratch;
    }

    /// Keeps a record of an exchange until the frontier passes it. One that it has passed already is a repeat.
    private void buffer(Bin bin, LogRecord record, long frontierMs) {
        try {
            exchanged.read(record.value());
        } catch (IndexOutOfBoundsException e) {
            committer.reject(
                    bin,
                    frontierMs,
                    record,
                    RejectReason.FOREIGN,
                    "not a record that Tidewater wrote to " + stage.topic());
            return;
        }
        if (exchanged.timeMs >= frontierMs) {
            keep(bin, exchanged.timeMs, exchanged.cause, record.key(), exchanged.content, Envelope.NONE);
        }
    }

    /// Fills an array, from an index on, with the key hashes of what a bin's agenda has next. Returns where they end.
    public int addNextKeys(Bin bin, int[] keyHashes, int from) {
        return dueRunner.addNextKeys(bin, keyHashes, from);
    }

    /// Applies up to `limit` of the timers and records that wait for [Bin#nextTurn], which the record at
    /// `laneOffset` has made due. Returns the work done, in items, which is 0 only if a cell is cold.
    ///
    /// @param hasTime whether another call may follow the last
    public int applyDue(Bin bin, long laneOffset, int limit, BooleanSupplier hasTime) {
        committer.offset = laneOffset;
        return dueRunner.apply(bin, limit, hasTime);
    }

    /// Drafts up to `limit` of the windows that close by a time, in tables that have at least `leastRows`. Returns
    /// how many, which is 0 if no more are worth it. It takes a later `throughMs` for a table to be judged again.
    public int draft(Bin bin, long throughMs, int leastRows, int limit, BooleanSupplier hasTime) {
        WindowTable table = bin.windows.nextToDraft(throughMs, leastRows);
        return table == null ? 0 : dueRunner.closer.draft(bin, table, limit, hasTime);
    }

    /// Runs up to `limit` of the timers and records that wait until `throughMs` to no effect, so that their cold cells
    /// are fetched together.
    public Rehearsed rehearseDue(Bin bin, long throughMs, int limit, BooleanSupplier hasTime) {
        return dueRunner.rehearse(bin, throughMs, limit, hasTime);
    }

    /// Runs a later event to no effect, so that the first cold cell which it needs is fetched beside the others.
    ///
    /// Job code meets only what it would have met, had the event come at `timeMs`. That must be no earlier than
    /// anything that the bin has applied. Returns false if another rehearsal could find more.
    public boolean rehearse(Bin bin, LogRecord record, long timeMs) {
        Slice key = record.key();
        if (stage.kind() != Stage.Kind.SOURCE || !isOwnEvent(record)) {
            return true;
        }
        if (!bin.cells.mayReadAhead()) {
            return false;
        }
        if (bin.nextDueMs() <= timeMs && !dueRunner.hasRunAll(bin, committer.timerPrefix(key), timeMs)) {
            return false;
        }
        step.begin(bin, timeMs, key);
        Origin origin = originOf(record);
        step.cause = causeOf(origin);
        step.isRehearsal = true;
        run(record, origin, timeMs);
        step.isRehearsal = false;
        return !step.isCold;
    }

    /// Whether an input has met a cold cell that no rehearsal had asked for, since the last call. More rehearsals are
    /// then worth their cost. While inputs only wait for reads that are under way, they are not.
    public boolean takeSurprise() {
        boolean wasSurprised = step.wasSurprised;
        step.wasSurprised = false;
        return wasSurprised;
    }

    /// Makes the call that a source's event will get, to no effect but that it may become a [Suspect]. The bin must
    /// have applied all that comes before it for its key.
    public void tryEvent(Bin bin, LogRecord record, long timeMs) {
        Origin origin = originOf(record);
        if (isOwnEvent(record)
                && (origin == null || bin.isFirstCopy(origin))
                && refusalOf(record, origin, timeMs) == null) {
            committer.offset = record.offset();
            step.begin(bin, timeMs, record.key());
            step.cause = causeOf(origin);
            run(record, origin, timeMs);
        }
    }

    /// The same for each key's first timer or waiting record, among up to `limit` that are due by `dueMs`.
    public void tryDue(Bin bin, long dueMs, int limit, BooleanSupplier hasTime) {
        dueRunner.runAhead(bin, dueMs, limit, () -> programs.suspects.hasRoom() && hasTime.getAsBoolean());
    }

    /// A key's value states as text, or null if a cell is cold.
    public @Nullable Map<String, String> describe(Bin bin, Slice key, long timeMs) {
        step.begin(bin, timeMs, key);
        Map<String, String> values = programs.at(timeMs).describe();
        return step.isCold ? null : values;
    }
}
