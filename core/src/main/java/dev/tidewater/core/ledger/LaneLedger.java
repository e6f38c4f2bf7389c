package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.core.bridge.FerryFence;
import dev.tidewater.core.bridge.Progress;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Part;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.ledger.LedgerRecord.Summary;
import dev.tidewater.core.ledger.LedgerRecord.Term;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.resize.Predecessor;
import dev.tidewater.core.resize.Resizing;
import dev.tidewater.core.resize.Splice;
import dev.tidewater.core.resize.Takeover;
import dev.tidewater.core.savepoint.LanePlace;
import dev.tidewater.core.savepoint.SaveOrder;
import dev.tidewater.core.savepoint.Share;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a prefix of a lane's ledger adds up to. Every reader applies the same rules, so all agree on who owns what.
public final class LaneLedger {
    /// Whether a record counted, and for which bins.
    public record Verdict(boolean valid, BinSet bins) {
        static final Verdict IGNORED = new Verdict(false, BinSet.EMPTY);
        static final Verdict NOTED = new Verdict(true, BinSet.EMPTY);

        static Verdict of(BinSet bins) {
            return new Verdict(!bins.isEmpty(), bins);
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

    private final JobSpec spec;
    private final Widening widening;
    private final LaneId lane;
    private final Splice splice;
    private final @Nullable Resizing resizing;
    private final int knownWiring;
    private final Checkpoint origin;
    private final Statuses statuses;
    /// Each bin's latest released or scanned cut.
    private final Cuts cuts;

    private final CutOrigins origins;
    private final ExchangeCuts exchangeCuts;
    private final OpenSenders openSenders = new OpenSenders();
    private final Hedges hedges = new Hedges();
    private final Cut firstCut;
    private final Rewinds firstRewinds;

    /// Where the output of head tenures ends that have ceased to send, and have yet to end.
    private final Map<Integer, Cut> ceased = new TreeMap<>();
    /// See [LedgerRecord.Stopped]. A writer is kept here until it is fenced.
    private final Set<Long> stopped = new TreeSet<>();

    private final Marks marks;
    /// Null unless the lane is too large for marks; see [#counts].
    private final @Nullable Marks looseCounts;

    private final Transfers transfers;
    private final Rejections rejections = new Rejections();
    private final StuckInputs stuck = new StuckInputs();
    private final Set<Long> evicted = new TreeSet<>();
    private final Set<Long> unfenced = new TreeSet<>();
    private final Map<Long, Long> published = new TreeMap<>();
    /// The bins whose head was fenced, and whose next tenure has yet to say what it found in the sinks.
    private BinSet unscanned = BinSet.EMPTY;

    private List<Long> fenceOffsets;
    private @Nullable List<Long> waivedBefore;
    private @Nullable Saving saving;
    private @Nullable Takeover takeover;
    private int format;
    private Progress bridged = Progress.NONE;
    private Rewinds rewinds;
    private Searches searches = Searches.NONE;
    private long term;
    private int wiring;
    private boolean hasDrifted;
    private int generation;

    /// The state before any record.
    public LaneLedger(Layout layout, LaneId lane) {
        Stage stage = layout.stage(lane.stage());
        spec = layout.spec();
        widening = new Widening(stage);
        knownWiring = layout.revision();
        this.lane = lane;
        splice = new Splice(layout, lane);
        resizing = layout.resizingOf(stage);
        format = Math.max(spec.format(), resizing != null ? resizing.format() : stage.isAdded() ? Formats.FIFTH : 0);
        fenceOffsets = stage.sinks(lane.index()).stream().map(spec::startOffset).toList();
        Predecessor predecessor = resizing == null ? null : resizing.predecessor();
        firstRewinds = predecessor == null ? Rewinds.NONE : predecessor.rewindsOf(stage, lane.index(), fenceOffsets);
        rewinds = firstRewinds;
        Checkpoint first = new Checkpoint(
                CheckpointId.firstOf(spec, stage),
                spec.startOffset(stage.partition(lane.index())),
                stage.kind() == Stage.Kind.BRIDGE
                        ? 0
                        : spec.startMs(layout.graph().rootOfStage(stage.index())),
                fenceOffsets,
                stage.kind() == Stage.Kind.BRIDGE || stage.isAdded()
                        ? List.of()
                        : spec.beginning().comingVersions());
        LanePlace place = resizing == null ? null : resizing.placeFor(lane);
        origin = place == null ? first : first.goingOnAt(place);
        statuses = new Statuses(stage.binsPerLane(), new BinStatus(0, origin, origin));
        int series = stage.series().count();
        firstCut = new Cut(0, Collections.nCopies(series, 0L), Collections.nCopies(series, 0));
        cuts = new Cuts(statuses.size(), firstCut);
        origins = new CutOrigins(statuses.size());
        exchangeCuts = new ExchangeCuts(stage.channels());
        marks = new Marks(statuses.size(), stage.series());
        looseCounts = Marks.fit(stage) ? null : new Marks(statuses.size(), stage.series());
        transfers = new Transfers(statuses.size());
    }

    /// The lane as it was before its first record, if it had no seed.
    public Footing firstFooting() {
        List<Footing.Start> starts = List.of(new Footing.Start(all(), origin, origin));
        Takeover agreed = takeover();
        Progress copied = agreed == null ? Progress.NONE : agreed.progressOf(lane);
        return new Footing(0, starts, List.of(), firstRewinds, copied, new Rejections().store());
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
            case Term(long claimed, int revision) -> {
                rewire(revision);
                if (claimed > term) {
                    forgetLooseCounts();
                }
                term = Math.max(term, claimed);
                yield term == claimed ? Verdict.NOTED : Verdict.IGNORED;
            }
            case LedgerRecord.FormatRaised(int raised) -> {
                format = Math.max(format, raised);
                yield Verdict.NOTED;
            }
            case Follow(long by, BinSet which, Writer writer) ->
                by == term && !isEvicted(writer.id())
                        ? Verdict.of(statuses.update(which, status -> status.followedBy(writer.id())))
                        : Verdict.IGNORED;
            case Unfollow(long by, BinSet which, long writer) ->
                by == term
                        ? Verdict.of(statuses.update(
                                which, status -> status.hasTenure(writer) ? null : status.unpinned(writer)))
                        : Verdict.IGNORED;
            case LedgerRecord.Repinned(long writer, BinSet which, CheckpointId to) -> {
                statuses.update(which, status -> status.repinned(writer, to));
                yield Verdict.NOTED;
            }
            case Assign assign -> onAssign(assign);
            case Released released -> onReleased(released);
            case Scanned scanned -> onScanned(scanned);
            case LedgerRecord.Delivered delivered -> onDelivered(delivered);
            case LedgerRecord.Witnessed witnessed -> onWitnessed(witnessed);
            case LedgerRecord.Ceased ceasing -> onCeased(ceasing);
            case LedgerRecord.Stopped(long writer) -> onStopped(writer);
            case LedgerRecord.Marked marked -> onMarked(marked);
            case LedgerRecord.Still still -> onStill(still);
            case LedgerRecord.Searched(int rollback, Offsets stretch) ->
                notedIf(rollback == rewinds.rollbackNumber(), () -> searches = searches.plus(stretch));
            case LedgerRecord.Drifted _ -> notedIf(true, () -> hasDrifted = true);
            case LedgerRecord.Hedged hedged -> onHedged(hedged);
            case Evicted eviction -> onEvicted(eviction);
            case Fenced fenced -> onFenced(fenced);
            case Published publication -> onPublished(publication);
            case LedgerRecord.Recalled(long by, BinSet which, Checkpoint older) -> {
                if (by != term) {
                    yield Verdict.IGNORED;
                }
                statuses.update(which, status -> status.gainsByRecalling(older) ? status.recalling(older) : null);
                yield Verdict.NOTED;
            }
            case LedgerRecord.Bridged(Progress progress, int rollback) -> {
                boolean isFencedOff = FerryFence.isDue(spec, format)
                        && !progress.fenced()
                        && !progress.offsets().isEmpty();
                if (rollback != rewinds.rollbackNumber() || isFencedOff) {
                    yield Verdict.IGNORED;
                }
                bridged = bridged.plus(progress);
                yield Verdict.NOTED;
            }
            case LedgerRecord.Rejected(int by, Rejection rejection) -> onRejected(by, rejection);
            case LedgerRecord.Resumed resumed -> resumed.term() == term ? onResumed(resumed) : Verdict.IGNORED;
            case LedgerRecord.Hung(HungCall call) ->
                notedIf(call.input() == null || !rejections.keeps(call.input()), () -> stuck.onHung(call));
            case LedgerRecord.Retry(long by, InputId input, long limitMs) ->
                notedIf(by == term, () -> stuck.onRetry(input, limitMs));
            case LedgerRecord.Skip(long by, InputId input, boolean force) ->
                notedIf(by == term, () -> stuck.onSkip(input, force));
            case LedgerRecord.Failing(int by, InputId input, HungCall call) ->
                notedIf(decides(by, call.bin()), () -> stuck.onFailing(input, call));
            case LedgerRecord.Examined(int by, InputId input, StuckInput.Phase found) -> {
                StuckInput known = stuck.get(input);
                yield known == null
                        ? Verdict.IGNORED
                        : notedIf(decides(by, known.bin()), () -> stuck.onExamined(known, found));
            }
            case LedgerRecord.SaveOrdered(long by, SaveOrder order) -> notedIf(by == term, () -> order(order));
            case LedgerRecord.TookOver(long by, Takeover agreed) ->
                notedIf(by == term && awaitsTakeover(), () -> takeOver(agreed));
            case LedgerRecord.Saved saved -> onSaved(saved);
            case LedgerRecord.Exported(long order, Share share) -> changeSaving(order, now -> now.exported(share));
            case LedgerRecord.Unsaved unsaved ->
                changeSaving(unsaved.order(), now -> now.isHinderedBy(unsaved) ? now.failed(unsaved) : now);
            case Summary _ -> Verdict.NOTED;
        };
    }

    /// Nothing takes a lane past the stop of its rollback.
    private void order(@Nullable SaveOrder asked) {
        Rollback.Stop stop = rewinds.stop();
        SaveOrder order =
                stop == null || (asked != null && stop.allows(asked.stops(), asked.timeMs())) ? asked : stop.pause();
        saving = order == null ? null : Saving.begin(order, all(), saving);
    }

    private void takeOver(Takeover agreed) {
        takeover = agreed;
        splice.heed(agreed);
        bridged = agreed.progressOf(lane);
        saving = null;
    }

    /// Whether the job has been resized, and the lane has yet to be told that it has the output.
    public boolean awaitsTakeover() {
        return takeover == null && resizing != null;
    }

    /// Null unless the ledger or the job's record has it.
    public @Nullable Takeover takeover() {
        return takeover == null && resizing != null ? resizing.takeover() : takeover;
    }

    public Splice splice() {
        return splice;
    }

    /// The other lane in whose partition a replay of this one may begin, if there is one.
    public Optional<LaneId> borrowedLane() {
        return Optional.of(splice.former()).filter(former -> !former.equals(lane) && mayReplayFormerLayout());
    }

    /// Whether a replay may begin before the lane took over from a former layout.
    public boolean mayReplayFormerLayout() {
        return resizing != null
                && groups().stream()
                        .map(group -> group.status().previous())
                        .anyMatch(start -> splice.isBefore(start.offset()) || splice.isSilentAt(start.timeMs()));
    }

    /// A savepoint counts output by channel, so one that is under way has to begin again.
    private void rewire(int revision) {
        if (revision > knownWiring) {
            throw new OutgrownException();
        }
        if (revision > wiring && saving != null && !saving.order().stops()) {
            saving = saving.failed(
                    new LedgerRecord.Unsaved(saving.order().id(), BinSet.EMPTY, OutgrownException.REASON, true));
        }
        wiring = Math.max(wiring, revision);
    }

    private Verdict onAssign(Assign assign) {
        Tenure tenure = assign.tenure();
        if (assign.term() != term
                || tenure.generation() <= generation
                || isEvicted(tenure.writer().id())) {
            return Verdict.IGNORED;
        }
        generation = tenure.generation();
        return Verdict.of(statuses.update(assign.bins(), status -> status.assigned(tenure)));
    }

    private Verdict onReleased(Released released) {
        BinSet started = released.bins().minus(unscanned);
        if (released.sinksOnly()) {
            noteOpenSender(released.generation(), started);
        }
        BinSet ended = statuses.update(started, status -> {
            Tenure head = supersededHead(status, released.generation());
            if (head == null) {
                return null;
            }

            // The old owner has all that a standby needs, so it is for the leader to drop it.
            BinStatus next = status.ended(head::equals);
            return format >= Formats.THIRD
                    ? next
                    : next.unpinnedUnlessTenured(head.writer().id());
        });

        setCuts(
                released.bins(),
                released.cuts(),
                ended,
                (bin, cut) -> cuts.setReleased(
                        bin,
                        released.sinksOnly()
                                ? exchangeCuts.afterOpenRelease(
                                        lastCut(bin), cut, channel -> marks.records(bin, channel))
                                : cut));
        ended.stream().forEach(bin -> origins.onReleased(bin, cutMs(bin) == released.agreedMs()));
        return Verdict.of(ended);
    }

    /// The head tenure, if it is of this generation and may release.
    private @Nullable Tenure supersededHead(BinStatus status, int wanted) {
        Tenure head = liveHead(status, wanted);
        return head == null || head.generation() == status.newestGeneration() ? null : head;
    }

    private void noteOpenSender(int releasedIn, BinSet named) {
        BinSet ending = BinSet.of(named.stream().filter(bin -> supersededHead(statuses.get(bin), releasedIn) != null));
        if (!ending.isEmpty()) {
            Tenure head = statuses.get(ending.firstFrom(0)).tenures().getFirst();
            openSenders.add(head.writer().id(), releasedIn, ending);
        }
    }

    private Verdict onScanned(Scanned scanned) {
        BinSet started = BinSet.of(scanned.bins().stream()
                .filter(bin -> unscanned.contains(bin) && liveHead(statuses.get(bin), scanned.generation()) != null));
        setCuts(
                scanned.bins(),
                scanned.cuts(),
                started,
                (bin, cut) -> cuts.set(bin, scanned.sinksOnly() ? exchangeCuts.raised(cut, lastCut(bin)) : cut));
        if (scanned.sinksOnly()) {
            openSenders.awaitWitnesses(started);
        } else {
            var _ = openSenders.onWitnessed(started);
        }
        for (int bin : started.toArray()) {
            boolean isFromStart = statuses.get(bin).current().id().equals(origin.id());
            origins.onScanned(bin, scanned.exact() || (isFromStart && origins.isExact(bin)));
        }
        unscanned = unscanned.minus(started);
        return Verdict.of(started);
    }

    private Verdict onDelivered(LedgerRecord.Delivered delivered) {
        BinSet closed = openSenders.onDelivered(delivered.generation(), delivered.bins());
        forEachCut(
                delivered.bins(),
                delivered.cuts(),
                closed,
                (bin, cut) -> cuts.set(bin, exchangeCuts.raised(lastCut(bin), cut)));
        return Verdict.of(closed);
    }

    private Verdict onWitnessed(LedgerRecord.Witnessed witnessed) {
        BinSet settled = openSenders.onWitnessed(
                BinSet.of(witnessed.bins().stream().filter(bin -> decides(witnessed.generation(), bin))));
        forEachCut(witnessed.bins(), witnessed.cuts(), settled, (bin, found) -> {
            Cut cut = lastCut(bin);
            cuts.set(bin, cut.withOutput(cut.ordinals(), cut.digests(), found.witnesses()));
        });
        return Verdict.of(settled);
    }

    private Verdict onCeased(LedgerRecord.Ceased ceasing) {
        int[] numbers = ceasing.bins().toArray();
        for (int i = 0; i < numbers.length; i++) {
            if (hasBegun(numbers[i], ceasing.generation())) {
                ceased.put(numbers[i], ceasing.cuts().get(i));
            }
        }
        return Verdict.NOTED;
    }

    private Verdict onStopped(long writer) {
        if (statuses.where(status -> status.hasTenure(writer) || status.pins().containsKey(writer))
                .isEmpty()) {
            return Verdict.IGNORED;
        }
        stopped.add(writer);
        return Verdict.NOTED;
    }

    private Verdict onMarked(LedgerRecord.Marked marked) {
        BinSet valid = ownedAmong(marked.mark().bins(), marked.writer(), marked.generation());
        counts().add(marked.mark(), valid);
        if (looseCounts == null) {
            valid.stream().forEach(origins::onMarked);
        }
        return valid.isEmpty() ? Verdict.IGNORED : Verdict.NOTED;
    }

    private Verdict onStill(LedgerRecord.Still still) {
        BinSet valid = ownedAmong(still.bins(), still.writer(), still.generation());
        valid.stream().forEach(bin -> cuts.set(bin, lastCut(bin).scannedFrom(still.sinkOffsets())));
        return valid.isEmpty() ? Verdict.IGNORED : Verdict.NOTED;
    }

    /// Those that a writer with rights heads, in a generation up to the one given.
    private BinSet ownedAmong(BinSet bins, long writer, int highest) {
        if (isEvicted(writer)) {
            return BinSet.EMPTY;
        }
        return BinSet.of(bins.stream().filter(bin -> {
            Tenure head = statuses.get(bin).head();
            return head != null && head.writer().id() == writer && head.generation() <= highest;
        }));
    }

    private void setCuts(BinSet named, List<Cut> theirCuts, BinSet valid, BiConsumer<Integer, Cut> setter) {
        forEachCut(named, theirCuts, valid, setter.andThen((bin, _) -> ceased.remove(bin)));
    }

    private static void forEachCut(BinSet named, List<Cut> theirCuts, BinSet valid, BiConsumer<Integer, Cut> action) {
        int[] numbers = named.toArray();
        for (int i = 0; i < numbers.length; i++) {
            if (valid.contains(numbers[i])) {
                action.accept(numbers[i], theirCuts.get(i));
            }
        }
    }

    private Verdict onEvicted(Evicted eviction) {
        long writer = eviction.writer();
        if ((eviction.term() != term && eviction.term() != LedgerRecord.NO_TERM) || !evicted.add(writer)) {
            return Verdict.IGNORED;
        }
        unfenced.add(writer);
        published.remove(writer);
        return new Verdict(
                true,
                statuses.update(
                        statuses.where(status -> status.pins().containsKey(writer)),
                        status -> status.unpinned(writer)));
    }

    private Verdict onFenced(Fenced fenced) {
        long writer = fenced.writer();
        if (!(fenced.sinksOnly() ? unfenced.contains(writer) : unfenced.remove(writer))) {
            return Verdict.IGNORED;
        }
        List<Long> before = fenceOffsets;
        fenceOffsets = IntStream.range(0, before.size())
                .mapToObj(sink -> Math.max(before.get(sink), fenced.offsets().get(sink)))
                .toList();
        BinSet headed = statuses.where(status -> status.isHeadedBy(writer));
        boolean hasStopped = stopped.remove(writer);
        for (int bin : headed.toArray()) {
            Cut last = Objects.requireNonNullElse(ceased.get(bin), lastCut(bin));
            if (ceased.remove(bin) != null || (hasStopped && hasCut(bin))) {
                Cut known = format >= OpenSenders.FORMAT ? exchangeCuts.raised(last, lastCut(bin)) : last;
                cuts.set(bin, known.ceasedBefore(fenceOffsets));
            }
        }
        List<Long> markersFrom = fenced.markersFrom();
        if (markersFrom != null) {
            all().stream().forEach(bin -> passMarkers(bin, markersFrom, fenced.offsets()));
        }
        unscanned = unscanned.union(headed);
        Predicate<Tenure> its = tenure -> tenure.writer().id() == writer;
        BinSet ended = statuses.update(statuses.where(status -> status.hasTenure(writer)), status -> status.ended(its));
        if (fenced.sinksOnly()) {
            openSenders.add(writer, OpenSenders.FENCED, headed);
            return new Verdict(true, ended);
        }
        return new Verdict(true, ended.union(openSenders.onFenced(writer)));
    }

    /// Markers expire like output, and a scan could then not tell them from it. So none is to begin among them.
    private void passMarkers(int bin, List<Long> firsts, List<Long> lasts) {
        Mark.Place place = marks.place(bin);
        Cut known = lastCut(bin).scannedFrom(statuses.get(bin).current().sinkOffsets());
        List<Long> starts = (place == null ? known : known.scannedFrom(place.sinkOffsets())).sinkOffsets();
        cuts.set(
                bin,
                lastCut(bin)
                        .scannedFrom(IntStream.range(0, starts.size())
                                .mapToObj(sink -> starts.get(sink) >= firsts.get(sink) ? lasts.get(sink) + 1 : 0)
                                .toList()));
    }

    private Verdict onPublished(Published publication) {
        Checkpoint checkpoint = publication.checkpoint();
        CheckpointId id = checkpoint.id();
        if (!settle(id)) {
            return Verdict.IGNORED;
        }
        BinSet valid = BinSet.EMPTY;
        for (Part part : publication.parts()) {
            BinSet started = part.bins().minus(unscanned);
            valid = valid.union(statuses.update(started, status -> {
                boolean counts = liveHead(status, part.generation()) != null
                        && checkpoint.offset() >= status.current().offset()
                        && status.keeps(part.base());
                return counts ? status.published(checkpoint, part.base()) : null;
            }));
        }
        rejections.prune(bin -> statuses.get(bin).previous().timeMs());
        stuck.prune(bin -> statuses.get(bin).previous().timeMs());
        hedges.prune(bin -> statuses.get(bin).previous().timeMs());
        return Verdict.of(valid);
    }

    /// Notes that neither this checkpoint nor an earlier one of its writer can count later. Returns whether it can now.
    private boolean settle(CheckpointId id) {
        if (isEvicted(id.writer()) || id.sequence() <= published.getOrDefault(id.writer(), 0L)) {
            return false;
        }
        published.put(id.writer(), id.sequence());
        return true;
    }

    private Verdict onSaved(LedgerRecord.Saved saved) {
        boolean hasFiles = saved.checkpoint().sequence() > 0;
        if (hasFiles && !settle(saved.checkpoint())) {
            return Verdict.IGNORED;
        }
        BinSet valid = BinSet.of(saved.parts().stream()
                .flatMapToInt(part -> part.bins().stream()
                        .filter(bin -> decides(part.generation(), bin)
                                && (!hasFiles || status(bin).keeps(part.base())))));
        return changeSaving(saved.order(), now -> now.saved(saved.checkpoint(), valid, saved.place(), saved.sent()));
    }

    private Verdict changeSaving(long order, UnaryOperator<Saving> change) {
        if (saving == null || saving.order().id() != order) {
            return Verdict.IGNORED;
        }
        saving = change.apply(saving);
        return Verdict.NOTED;
    }

    /// Null unless a savepoint is being taken, or the job has stopped at one.
    public @Nullable Saving saving() {
        return saving;
    }

    private Verdict onRejected(int by, Rejection rejection) {
        boolean isOpen =
                !hedges.countOn(rejection.bin(), rejection.input().timeMs(), rejection.offset() != Rejection.NO_OFFSET);
        return notedIf(
                isOpen && decides(by, rejection.bin()) && openSenders.areSettled(rejection.bin()),
                () -> reject(rejection));
    }

    /// An eviction and an acceptance both take a writer's pins away.
    private Verdict onHedged(LedgerRecord.Hedged hedged) {
        boolean isInformed = hedged.rejections() == rejections.total();
        return notedIf(
                isInformed
                        && !hasDrifted
                        && hedged.bins().stream()
                                .allMatch(bin -> status(bin).pins().containsKey(hedged.writer())),
                () -> hedges.add(new Hedges.Group(hedged.bins(), hedged.beforeMs(), hedged.eventsBeforeMs())));
    }

    private void reject(Rejection rejection) {
        rejections.add(rejection);
        stuck.onRejected(rejection);
        saving = saving == null ? null : saving.rejected(rejection);
    }

    /// Whether the tenure of this generation may decide on a bin's inputs.
    private boolean decides(int by, int bin) {
        return hasCut(bin) && liveHead(statuses.get(bin), by) != null;
    }

    private static Verdict notedIf(boolean counts, Runnable change) {
        if (!counts) {
            return Verdict.IGNORED;
        }
        change.run();
        return Verdict.NOTED;
    }

    /// The next owners find their starts in the sinks. No cut or mark holds once one of the lane's logs has gone back.
    private Verdict onResumed(LedgerRecord.Resumed resumed) {
        Footing footing = resumed.footing();
        generation = Math.max(generation, footing.generation());
        footing.starts()
                .forEach(start -> statuses.set(
                        new Group(start.bins(), new BinStatus(generation, start.current(), start.previous()))));
        unscanned = all();
        openSenders.load(null);
        hedges.load(null);
        List<Long> unexpiredFrom = resumed.unexpiredFrom();
        if (unexpiredFrom == null) {
            forgetOutput(all());
        } else {
            all().stream().forEach(bin -> cuts.set(bin, lastCut(bin).scannedFrom(unexpiredFrom)));
            resumed.losses().stream()
                    .flatMap(lost -> Stream.ofNullable(lost.diverged()))
                    .forEach(this::forgetOutput);
        }
        stopped.clear();
        evicted.addAll(footing.writers());
        if (origin.id().equals(CheckpointId.ORIGIN)
                && footing.checkpoints().anyMatch(each -> each.id().writer() == CheckpointId.SEED_WRITER)) {
            published.putIfAbsent(CheckpointId.SEED_WRITER, 0L); // Later footings name it among their writers.
        }
        fenceOffsets = resumed.fenceOffsets();
        rewinds = footing.rewinds();
        searches = Searches.NONE;
        bridged = footing.bridged();
        rejections.load(footing.rejections());
        resumed.losses().stream()
                .flatMap(lost -> Stream.ofNullable(lost.diverged()))
                .forEach(bins -> stuck.forcedIn(bins).forEach(forced -> reject(forced.withoutKeyId())));
        format = Math.max(format, resumed.format());
        boolean waives = format >= Formats.FOURTH && !resumed.losses().stream().allMatch(Sighting::hasGoneBack);
        waivedBefore = waives ? fenceOffsets : null;
        // An acceptance ends any resize, also one that the cluster's ledger has lost.
        if (rewinds.stop() != null
                || (format >= Formats.SIXTH && saving != null && saving.order().pauses())) {
            saving = null;
            order(null);
        } else if (saving != null) {
            saving = saving.failed(
                    new LedgerRecord.Unsaved(saving.order().id(), BinSet.EMPTY, "a loss has been accepted", true));
        }
        return Verdict.of(all());
    }

    private void forgetOutput(BinSet bins) {
        for (int bin : bins.toArray()) {
            cuts.set(bin, firstCut);
            marks.forget(bin);
        }
        forgetLooseCounts();
    }

    /// Whether an operator has accepted that a scan does without a sink's record. Retention goes on removing records
    /// during an acceptance, so that covers all which had been sent by then.
    public boolean mayHaveExpired(int sink, long offset) {
        return waivedBefore != null && offset < waivedBefore.get(sink);
    }

    /// The head tenure, if it is of this generation and its writer still has rights.
    private @Nullable Tenure liveHead(BinStatus status, int wanted) {
        Tenure head = status.head();
        return head != null
                        && head.generation() == wanted
                        && !isEvicted(head.writer().id())
                ? head
                : null;
    }

    public BinSet all() {
        return BinSet.range(0, statuses.size());
    }

    public BinStatus status(int bin) {
        return statuses.get(bin);
    }

    /// Whether the bin's head tenure has a [#cut].
    public boolean hasCut(int bin) {
        return !unscanned.contains(bin);
    }

    /// The bins whose output may go on beyond what the ledger says of it. There are none after a clean stop.
    public BinSet withOpenOutput() {
        return BinSet.of(all().stream().filter(this::hasOpenOutput));
    }

    private boolean hasOpenOutput(int bin) {
        if (!hasCut(bin)) {
            return !lastCut(bin).ceased();
        }
        Tenure head = statuses.get(bin).head();
        return head != null
                && !ceased.containsKey(bin)
                && !stopped.contains(head.writer().id());
    }

    /// The bins that a writer has to scan now, or once an owner that was evicted while sending has been fenced.
    public BinSet toBeScannedBy(long writer) {
        BinSet inherited = statuses.where(status -> {
            Tenure head = status.head();
            return head != null
                    && status.hasTenure(writer)
                    && isEvicted(head.writer().id())
                    && !stopped.contains(head.writer().id());
        });
        BinSet headed = statuses.where(status -> status.isHeadedBy(writer));
        return inherited.union(BinSet.of(headed.stream().filter(unscanned::contains)));
    }

    /// Whether the bin's tenure of this generation has begun, and has not ended.
    public boolean hasBegun(int bin, int wanted) {
        Tenure head = statuses.get(bin).head();
        return head != null && head.generation() == wanted && hasCut(bin);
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
        return cuts.get(bin);
    }

    /// The time of its [#lastCut].
    long cutMs(int bin) {
        return cuts.timeMs(bin);
    }

    /// Of each bin's [#lastCut].
    public CutOrigins origins() {
        return origins;
    }

    /// See [LedgerRecord.Drifted].
    public boolean hasDrifted() {
        return hasDrifted;
    }

    public Hedges hedges() {
        return hedges;
    }

    public OpenSenders openSenders() {
        return openSenders;
    }

    public Marks marks() {
        return marks;
    }

    /// What tells which output stands after a rollback. Usually that is the [#marks].
    ///
    /// A lane that is too large for those keeps its counts out of summaries, so a reader may lack some, and no
    /// takeover or trimming rests on them. Each term forgets them, which has the owners tell the new leader.
    public Marks counts() {
        return looseCounts == null ? marks : looseCounts;
    }

    /// Whether the lane is to stop, and a bin's [#counts] may lack some of its output. They have to be final then,
    /// since they go on telling which of it a rollback has abandoned.
    public boolean lacksFinalCount(int bin) {
        if (saving == null || !saving.order().stops() || rewinds.lastRollback() == null) {
            return false;
        }
        Mark.Place place = counts().place(bin);
        return place == null || place.reachedMs() < saving.order().timeMs();
    }

    public boolean lacksFinalCounts() {
        return all().stream().anyMatch(this::lacksFinalCount);
    }

    /// Going back forgets a bin's marks, and only an owner makes one.
    public boolean hasBeenOwnedSince(Rollback rollback, int bin) {
        return counts().place(bin) != null || status(bin).current().timeMs() > rollback.doubtedThroughMs();
    }

    private void forgetLooseCounts() {
        if (looseCounts != null) {
            looseCounts.load(List.of());
        }
    }

    /// The bin's owners have fired all of its timers before this time. It is that of the [#lastCut], unless that comes
    /// from a scan.
    public long firedMs(int bin) {
        return cuts.firedMs(bin);
    }

    /// How far the partitions have been copied that the lane merges, if it is a bridge's.
    public Progress bridged() {
        return bridged;
    }

    public Rejections rejections() {
        return rejections;
    }

    public Checkpoint origin() {
        return origin;
    }

    /// The newest of the [dev.tidewater.core.model.Formats] that may be written.
    public int format() {
        return format;
    }

    public long term() {
        return term;
    }

    /// The highest generation that has been assigned in the lane.
    public int generation() {
        return generation;
    }

    public boolean isEvicted(long writer) {
        return evicted.contains(writer);
    }

    public Set<Long> evicted() {
        return Collections.unmodifiableSet(evicted);
    }

    /// The evicted writers that have yet to be fenced, if only on the exchanges.
    public List<Long> unfenced() {
        return List.copyOf(unfenced);
    }

    /// For each sink, the offset of the latest fence. A scan reads at least this far.
    public List<Long> fenceOffsets() {
        return fenceOffsets;
    }

    /// The bins, grouped by status.
    public List<Group> groups() {
        return statuses.groups();
    }

    /// What the store must keep for this lane.
    public Retained retained() {
        Map<CheckpointId, BinSet> live = new LinkedHashMap<>();
        for (Group group : groups()) {
            group.status().kept().forEach(kept -> live.merge(kept.id(), group.bins(), BinSet::union));
        }
        if (saving != null) {
            saving.toExport().forEach(stored -> live.put(stored.checkpoint(), stored.bins()));
        }
        live.remove(CheckpointId.ORIGIN);
        return new Retained(live, Map.copyOf(published), Set.copyOf(evicted));
    }

    public Rewinds rewinds() {
        return rewinds;
    }

    public Footing footing() {
        Map<List<Checkpoint>, BinSet> bins = new LinkedHashMap<>();
        Set<Long> writers = new TreeSet<>(evicted);
        writers.addAll(published.keySet());
        for (Group group : groups()) {
            BinStatus status = group.status();
            bins.merge(List.of(status.current(), status.previous()), group.bins(), BinSet::union);
            writers.addAll(status.pins().keySet());
        }
        List<Footing.Start> starts = bins.entrySet().stream()
                .map(start -> new Footing.Start(
                        start.getValue(),
                        start.getKey().getFirst(),
                        start.getKey().getLast()))
                .toList();
        return new Footing(generation, starts, List.copyOf(writers), rewinds, bridged, rejections.store());
    }

    public Searches searches() {
        return searches;
    }

    public StuckInputs stuck() {
        return stuck;
    }

    public Snapshot snapshot() {
        List<Cut> all = IntStream.range(0, statuses.size()).mapToObj(cuts::get).toList();
        boolean packs = format >= PackedCuts.FORMAT;
        return new Snapshot(
                format,
                term,
                generation,
                groups(),
                packs ? Map.of() : byIndex(all),
                cuts.storeFired(),
                new TreeMap<>(ceased),
                unscanned,
                List.copyOf(evicted),
                unfenced(),
                fenceOffsets,
                new TreeMap<>(published),
                transfers.groups(),
                rejections.store(),
                rewinds.equals(Rewinds.NONE) ? null : rewinds,
                bridged.equals(Progress.NONE) ? null : bridged,
                marks.store(),
                stuck.store(),
                stopped.isEmpty() ? null : List.copyOf(stopped),
                origins.store(),
                waivedBefore,
                saving,
                wiring,
                takeover,
                searches.equals(Searches.NONE) ? null : searches,
                openSenders.store(),
                hasDrifted,
                hedges.store(),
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
        term = snapshot.term();
        stuck.load(snapshot.stuck());
        generation = snapshot.generation();
        snapshot.groups().forEach(group -> statuses.set(widening.of(group)));
        unscanned = snapshot.unscanned();
        openSenders.load(snapshot.openSenders());
        hasDrifted = snapshot.drifted();
        hedges.load(snapshot.hedges());
        cuts.load(widening.cuts(snapshot.cutsByBin()), snapshot.firedMs());
        origins.load(snapshot.origins());
        ceased.clear();
        ceased.putAll(widening.cuts(Objects.requireNonNullElse(snapshot.ceased(), Map.of())));
        stopped.clear();
        stopped.addAll(Objects.requireNonNullElse(snapshot.stopped(), List.of()));
        evicted.addAll(snapshot.evicted());
        unfenced.clear();
        unfenced.addAll(snapshot.unfenced());
        fenceOffsets = widening.offsets(snapshot.fenceOffsets());
        waivedBefore = snapshot.waivedBefore() == null ? null : widening.offsets(snapshot.waivedBefore());
        saving = snapshot.saving();
        takeover = snapshot.takeover();
        searches = Objects.requireNonNullElse(snapshot.searches(), Searches.NONE);
        splice.heed(takeover);
        published.clear();
        published.putAll(snapshot.published());
        transfers.load(Objects.requireNonNullElse(snapshot.transfers(), List.of()));
        if (snapshot.rejections() != null) {
            rejections.load(snapshot.rejections());
        }
        rewinds = widening.of(Objects.requireNonNullElse(snapshot.rewinds(), Rewinds.NONE));
        bridged = Objects.requireNonNullElse(snapshot.bridged(), Progress.NONE);
        marks.load(widening.marks(Objects.requireNonNullElse(snapshot.marks(), List.of())));
        forgetLooseCounts();
    }
}
