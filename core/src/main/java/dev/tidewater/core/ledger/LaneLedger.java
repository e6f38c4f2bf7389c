package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.ledger.LedgerRecord.Summary;
import dev.tidewater.core.ledger.LedgerRecord.Term;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Predecessor;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.internal.guard.InputId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// What a prefix of a lane's ledger adds up to. Every reader applies the same rules, so all agree on who owns what.
///
/// The rules are in its parts. [OwnershipPart] and [OutputPart] are all that moves and takeovers need, and each of the
/// others serves one feature. This class hands each record to the parts that it concerns, and stores them as one.
public final class LaneLedger {
    /// Whether a record counted, and for which bins.
    public record Verdict(boolean valid, BinSet bins) {
        static final Verdict IGNORED = new Verdict(false, BinSet.EMPTY);
        static final Verdict NOTED = new Verdict(true, BinSet.EMPTY);

        static Verdict of(BinSet bins) {
            return new Verdict(!bins.isEmpty(), bins);
        }

        static Verdict notedIf(boolean counts, Runnable change) {
            if (!counts) {
                return Verdict.IGNORED;
            }
            change.run();
            return Verdict.NOTED;
        }
    }

    /// Bins with the same status.
    public record Group(BinSet bins, BinStatus status) {}

    /// The whole state, as a summary holds it.
    ///
    /// @param ceased null in a summary that was stored without them, as is `transfers`
    /// @param rejections likewise
    /// @param firedMs likewise; see [#firedMs], which for all other bins is the time of their cut
    /// @param rewinds null unless a loss of input has been accepted
    /// @param bridged null unless a bridge has recorded any progress
    /// @param marks null in a summary that was stored without them
    /// @param stuck null unless a call has hung
    /// @param stopped null unless a writer has stopped and is not yet fenced
    /// @param origins null in a summary that was stored without them
    /// @param waivedBefore see [#mayHaveExpired]; null unless the last acceptance was of an expiry or a divergence
    /// @param openSenders null if they are settled for all bins
    /// @param packedCuts those of all bins, in place of `cuts`; null before their format
    public record Snapshot(
            int format,
            long term,
            int generation,
            List<Group> groups,
            Map<Integer, Cut> cuts,
            @Nullable Map<Integer, Long> firedMs,
            @JsonProperty("parked") @Nullable Map<Integer, Cut> ceased,
            BinSet unscanned,
            List<Long> evicted,
            List<Long> unfenced,
            List<Long> fenceOffsets,
            Map<Long, Long> published,
            @Nullable List<Transfers.Group> transfers,
            Rejections.@Nullable Stored rejections,
            @Nullable Rewinds rewinds,
            @Nullable Progress bridged,
            @Nullable List<Mark> marks,
            StuckInputs.@Nullable Stored stuck,
            @Nullable List<Long> stopped,
            CutOrigins.@Nullable Stored origins,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Long> waivedBefore,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Saving saving,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int wiring,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Takeover takeover,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Searches searches,

            @JsonInclude(JsonInclude.Include.NON_NULL) OpenSenders.@Nullable Stored openSenders,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean drifted,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Hedges.Group> hedges,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonDeserialize(using = PackedCuts.Reader.class) @Nullable
            List<Cut> packedCuts) {
        Map<Integer, Cut> cutsByBin() {
            return packedCuts == null ? cuts : byIndex(packedCuts);
        }
    }

    private final Widening widening;
    private final LaneId lane;
    private final int knownWiring;
    private final OwnershipPart ownership;
    private final OutputPart output;
    private final Transfers transfers;
    private final LossPart losses;
    private final SavepointPart savepoint;
    private final RejectionPart rejecting;
    private final ResizePart resize;
    private final BridgePart bridge;
    private int format;
    private int wiring;

    /// The state before any record.
    public LaneLedger(Layout layout, LaneId lane) {
        Stage stage = layout.stage(lane.stage());
        JobSpec spec = layout.spec();
        widening = new Widening(stage);
        knownWiring = layout.revision();
        this.lane = lane;
        Resizing resizing = layout.resizingOf(stage);
        resize = new ResizePart(new Splice(layout, lane), resizing);
        format = Math.max(spec.format(), resizing != null ? resizing.format() : stage.isAdded() ? Formats.FIFTH : 0);
        List<Long> sinkStarts =
                stage.sinks(lane.index()).stream().map(spec::startOffset).toList();
        Predecessor predecessor = resizing == null ? null : resizing.predecessor();
        losses = new LossPart(
                predecessor == null ? Rewinds.NONE : InheritedRewinds.of(predecessor, stage, lane.index(), sinkStarts));
        Checkpoint first = new Checkpoint(
                CheckpointId.firstOf(spec, stage),
                spec.startOffset(stage.partition(lane.index())),
                stage.kind() == Stage.Kind.BRIDGE
                        ? 0
                        : spec.startMs(layout.graph().rootOfStage(stage.index())),
                sinkStarts,
                stage.kind() == Stage.Kind.BRIDGE || stage.isAdded()
                        ? List.of()
                        : spec.beginning().comingVersions());
        LanePlace place = resizing == null ? null : resizing.placeFor(lane);
        ownership = new OwnershipPart(stage.binsPerLane(), place == null ? first : first.goingOnAt(place));
        output = new OutputPart(ownership, stage, sinkStarts);
        transfers = new Transfers(stage.binsPerLane());
        savepoint = new SavepointPart(ownership, losses);
        rejecting = new RejectionPart(ownership, output.openSenders(), savepoint::onRejected);
        bridge = new BridgePart(spec, losses);
    }

    /// The lane as it was before its first record, if it had no seed.
    public Footing firstFooting() {
        List<Footing.Start> starts = List.of(new Footing.Start(all(), origin(), origin()));
        Takeover agreed = takeover();
        Progress copied = agreed == null ? Progress.NONE : agreed.progressOf(lane);
        return new Footing(0, starts, List.of(), losses.firstRewinds(), copied, new Rejections().store());
    }

    /// Takes in the next record.
    public Verdict apply(LedgerRecord record) {
        Verdict verdict = judge(widening.of(record));
        if (record instanceof Assign
                || record instanceof Released
                || record instanceof Scanned
                || record instanceof Fenced) {
            transfers.apply(record, verdict.bins(), this);
        }
        return verdict;
    }

    private Verdict judge(LedgerRecord record) {
        return switch (record) {
            case Term(long claimed, int revision) -> onTerm(claimed, revision);
            case LedgerRecord.FormatRaised(int raised) -> {
                format = Math.max(format, raised);
                yield Verdict.NOTED;
            }
            case Summary _ -> Verdict.NOTED;

            case Follow(long by, BinSet which, Writer writer) -> ownership.onFollow(by, which, writer);
            case Unfollow(long by, BinSet which, long writer) -> ownership.onUnfollow(by, which, writer);
            case LedgerRecord.Repinned(long writer, BinSet which, CheckpointId to) ->
                ownership.onRepinned(writer, which, to);
            case LedgerRecord.Recalled(long by, BinSet which, Checkpoint older) ->
                ownership.onRecalled(by, which, older);
            case Assign assign -> ownership.onAssign(assign);
            case Evicted eviction -> ownership.onEvicted(eviction);
            case Released released -> onReleased(released);
            case Scanned scanned -> onScanned(scanned);
            case Fenced fenced -> onFenced(fenced);
            case Published publication -> onPublished(publication);

            case LedgerRecord.Delivered delivered -> output.onDelivered(delivered);
            case LedgerRecord.Witnessed witnessed -> output.onWitnessed(witnessed);
            case LedgerRecord.Ceased ceasing -> output.onCeased(ceasing);
            case LedgerRecord.Stopped(long writer) -> output.onStopped(writer);
            case LedgerRecord.Marked marked -> output.onMarked(marked);
            case LedgerRecord.Still still -> output.onStill(still);

            case LedgerRecord.Rejected(int by, Rejection rejection) -> rejecting.onRejected(by, rejection);
            case LedgerRecord.Hedged hedged -> rejecting.onHedged(hedged);
            case LedgerRecord.Drifted _ -> rejecting.onDrifted();
            case LedgerRecord.Hung(HungCall call) -> rejecting.onHung(call);
            case LedgerRecord.Retry(long by, InputId input, long limitMs) -> rejecting.onRetry(by, input, limitMs);
            case LedgerRecord.Skip(long by, InputId input, boolean force) -> rejecting.onSkip(by, input, force);
            case LedgerRecord.Failing(int by, InputId input, HungCall call) -> rejecting.onFailing(by, input, call);
            case LedgerRecord.Examined(int by, InputId input, StuckInput.Phase found) ->
                rejecting.onExamined(by, input, found);

            case LedgerRecord.SaveOrdered(long by, SaveOrder order) -> savepoint.onOrdered(by, order);
            case LedgerRecord.Saved saved -> savepoint.onSaved(saved);
            case LedgerRecord.Exported(long order, Share share) -> savepoint.onExported(order, share);
            case LedgerRecord.Unsaved unsaved -> savepoint.onUnsaved(unsaved);

            case LedgerRecord.Resumed resumed -> resumed.term() == term() ? onResumed(resumed) : Verdict.IGNORED;
            case LedgerRecord.Searched(int rollback, Offsets stretch) -> losses.onSearched(rollback, stretch);
            case LedgerRecord.Bridged(Progress progress, int rollback) -> bridge.onBridged(progress, rollback, format);
            case LedgerRecord.TookOver(long by, Takeover agreed) ->
                Verdict.notedIf(by == term() && awaitsTakeover(), () -> takeOver(agreed));
        };
    }

    private Verdict onTerm(long claimed, int revision) {
        rewire(revision);
        if (claimed > term()) {
            output.forgetLooseCounts();
        }
        return ownership.onTerm(claimed);
    }

    private void rewire(int revision) {
        if (revision > knownWiring) {
            throw new OutgrownException();
        }
        if (revision > wiring) {
            savepoint.onRewired();
            wiring = revision;
        }
    }

    private Verdict onReleased(Released released) {
        output.beforeRelease(released);
        BinSet ended = ownership.onReleased(released, format);
        output.onReleased(released, ended);
        return Verdict.of(ended);
    }

    private Verdict onScanned(Scanned scanned) {
        BinSet started = ownership.onScanned(scanned);
        output.onScanned(scanned, started);
        return Verdict.of(started);
    }

    private Verdict onFenced(Fenced fenced) {
        if (!ownership.awaitsFence(fenced.writer())) {
            return Verdict.IGNORED;
        }
        BinSet closed = output.onFenced(fenced, format);
        return new Verdict(true, ownership.onFenced(fenced).union(closed));
    }

    private Verdict onPublished(Published publication) {
        if (!ownership.settle(publication.checkpoint().id())) {
            return Verdict.IGNORED;
        }
        BinSet valid = ownership.onPublished(publication);
        rejecting.prune();
        return Verdict.of(valid);
    }

    /// The next owners find their starts in the sinks.
    private Verdict onResumed(LedgerRecord.Resumed resumed) {
        format = Math.max(format, resumed.format());
        ownership.onResumed(resumed.footing());
        output.onResumed(resumed);
        losses.onResumed(resumed, format);
        bridge.restartAt(resumed.footing().bridged());
        rejecting.onResumed(resumed);
        savepoint.onResumed(format);
        return Verdict.of(all());
    }

    private void takeOver(Takeover agreed) {
        resize.onTookOver(agreed);
        bridge.restartAt(agreed.progressOf(lane));
        savepoint.onTookOver();
    }

    /// The newest of the [dev.tidewater.core.model.Formats] that may be written.
    public int format() {
        return format;
    }

    public long term() {
        return ownership.term();
    }

    /// The highest generation that has been assigned in the lane.
    public int generation() {
        return ownership.generation();
    }

    public BinSet all() {
        return ownership.all();
    }

    public BinStatus status(int bin) {
        return ownership.status(bin);
    }

    /// The bins, grouped by status.
    public List<Group> groups() {
        return ownership.groups();
    }

    public Checkpoint origin() {
        return ownership.origin();
    }

    public boolean isEvicted(long writer) {
        return ownership.isEvicted(writer);
    }

    public Set<Long> evicted() {
        return ownership.evicted();
    }

    /// The evicted writers that have yet to be fenced, if only on the exchanges.
    public List<Long> unfenced() {
        return ownership.unfenced();
    }

    /// Whether the bin's head tenure has a [#cut].
    public boolean hasCut(int bin) {
        return ownership.hasCut(bin);
    }

    /// Whether the bin's tenure of this generation has begun, and has not ended.
    public boolean hasBegun(int bin, int wanted) {
        return ownership.hasBegun(bin, wanted);
    }

    /// How the bin has fared in the last step that was committed for it, if any was.
    public @Nullable Transfer transfer(int bin) {
        return transfers.get(bin);
    }

    /// Where the bin's head tenure starts, or null if its writer has to scan the sinks first.
    public @Nullable Cut cut(int bin) {
        return hasCut(bin) ? lastCut(bin) : null;
    }

    /// The bin's latest cut, which a scan never goes below: an owner may have released after its successor's fence.
    public Cut lastCut(int bin) {
        return output.lastCut(bin);
    }

    /// The time of its [#lastCut].
    long cutMs(int bin) {
        return output.cutMs(bin);
    }

    /// The bin's owners have fired all of its timers before this time. It is that of the [#lastCut], unless that comes
    /// from a scan.
    public long firedMs(int bin) {
        return output.firedMs(bin);
    }

    /// Of each bin's [#lastCut].
    public CutOrigins origins() {
        return output.origins();
    }

    /// The bins that a writer has to scan now, or once an owner that was evicted while sending has been fenced.
    public BinSet toBeScannedBy(long writer) {
        return output.toBeScannedBy(writer);
    }

    /// For each sink, the offset of the latest fence. A scan reads at least this far.
    public List<Long> fenceOffsets() {
        return output.fenceOffsets();
    }

    public OpenSenders openSenders() {
        return output.openSenders();
    }

    public Marks marks() {
        return output.marks();
    }

    /// What tells which output stands after a rollback. Usually that is the [#marks].
    ///
    /// A lane that is too large for those keeps its counts out of summaries, so a reader may lack some, and no
    /// takeover or trimming rests on them. Each term forgets them, which has the owners tell the new leader.
    public Marks counts() {
        return output.counts();
    }

    /// The bins whose output may go on beyond what the ledger says of it. There are none after a clean stop.
    public BinSet withOpenOutput() {
        return BinSet.of(all().stream().filter(output::hasOpenOutput));
    }

    public Rejections rejections() {
        return rejecting.rejections();
    }

    public StuckInputs stuck() {
        return rejecting.stuck();
    }

    public Hedges hedges() {
        return rejecting.hedges();
    }

    /// See [LedgerRecord.Drifted].
    public boolean hasDrifted() {
        return rejecting.hasDrifted();
    }

    /// Null unless a savepoint is being taken, or the job has stopped at one.
    public @Nullable Saving saving() {
        return savepoint.saving();
    }

    /// Whether the lane is to stop, and a bin's [#counts] may lack some of its output. They have to be final then,
    /// since they go on telling which of it a rollback has abandoned.
    public boolean lacksFinalCount(int bin) {
        Saving saving = saving();
        if (saving == null || !saving.order().stops() || rewinds().lastRollback() == null) {
            return false;
        }
        Mark.Place place = counts().place(bin);
        return place == null || place.reachedMs() < saving.order().timeMs();
    }

    public boolean lacksFinalCounts() {
        return all().stream().anyMatch(this::lacksFinalCount);
    }

    public Rewinds rewinds() {
        return losses.rewinds();
    }

    public Searches searches() {
        return losses.searches();
    }

    /// Whether an operator has accepted that a scan does without a sink's record. Retention goes on removing records
    /// during an acceptance, so that covers all which had been sent by then.
    public boolean mayHaveExpired(int sink, long offset) {
        return losses.mayHaveExpired(sink, offset);
    }

    /// Going back forgets a bin's marks, and only an owner makes one.
    public boolean hasBeenOwnedSince(Rollback rollback, int bin) {
        return counts().place(bin) != null || status(bin).current().timeMs() > rollback.doubtedThroughMs();
    }

    /// How far the partitions have been copied that the lane merges, if it is a bridge's.
    public Progress bridged() {
        return bridge.bridged();
    }

    /// Whether the job has been resized, and the lane has yet to be told that it has the output.
    public boolean awaitsTakeover() {
        return resize.awaitsTakeover();
    }

    /// Null unless the ledger or the job's record has it.
    public @Nullable Takeover takeover() {
        return resize.takeover();
    }

    public Splice splice() {
        return resize.splice();
    }

    /// The other lane in whose partition a replay of this one may begin, if there is one.
    public Optional<LaneId> borrowedLane() {
        return Optional.of(splice().former()).filter(former -> !former.equals(lane) && mayReplayFormerLayout());
    }

    /// Whether a replay may begin before the lane took over from a former layout.
    public boolean mayReplayFormerLayout() {
        return resize.mayReplayFormerLayout(ownership);
    }

    /// What the store must keep for this lane.
    public Retained retained() {
        Map<CheckpointId, BinSet> live = new LinkedHashMap<>();
        for (Group group : groups()) {
            group.status().kept().forEach(kept -> live.merge(kept.id(), group.bins(), BinSet::union));
        }
        savepoint.retain(live);
        live.remove(CheckpointId.ORIGIN);
        return new Retained(live, Map.copyOf(ownership.published()), Set.copyOf(evicted()));
    }

    public Footing footing() {
        return new Footing(
                generation(),
                ownership.starts(),
                ownership.writers(),
                rewinds(),
                bridged(),
                rejections().store());
    }

    public Snapshot snapshot() {
        List<Cut> all = output.storeCuts();
        boolean packs = format >= PackedCuts.FORMAT;
        return new Snapshot(
                format,
                term(),
                generation(),
                groups(),
                packs ? Map.of() : byIndex(all),
                output.storeFired(),
                output.storeCeased(),
                ownership.unscanned(),
                List.copyOf(evicted()),
                unfenced(),
                fenceOffsets(),
                new TreeMap<>(ownership.published()),
                transfers.groups(),
                rejections().store(),
                rewinds().equals(Rewinds.NONE) ? null : rewinds(),
                bridged().equals(Progress.NONE) ? null : bridged(),
                marks().store(),
                stuck().store(),
                output.storeStopped(),
                origins().store(),
                losses.waivedBefore(),
                saving(),
                wiring,
                resize.store(),
                searches().equals(Searches.NONE) ? null : searches(),
                openSenders().store(),
                hasDrifted(),
                hedges().store(),
                packs ? new PackedCuts(all) : null);
    }

    private static Map<Integer, Cut> byIndex(List<Cut> all) {
        Map<Integer, Cut> byBin = new TreeMap<>();
        all.forEach(cut -> byBin.put(byBin.size(), cut));
        return byBin;
    }

    /// Jumps from any earlier state to a summary's.
    public void load(Snapshot snapshot) {
        rewire(snapshot.wiring());
        format = Math.max(format, snapshot.format());
        ownership.load(snapshot, widening);
        output.load(snapshot, widening);
        transfers.load(Objects.requireNonNullElse(snapshot.transfers(), List.of()));
        losses.load(snapshot, widening);
        savepoint.load(snapshot);
        rejecting.load(snapshot);
        resize.load(snapshot);
        bridge.load(snapshot);
    }
}
