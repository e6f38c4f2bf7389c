package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Kept;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Goes back to a restore point, except with the bins whose newest checkpoints hold lost input.
///
/// Those are *kept*. Lanes pass over what was derived after the point's seal, as in any rollback, but spare what kept
/// bins had sent. So no stage holds anything of a past that an earlier stage has dropped, or lacks anything of one that
/// it has kept. See `journal/keeping-state.md`.
final class KeptBasis implements Basis {
    private final LostInput lost;
    private final Layout layout;
    private final Remains remains;
    private final Map<LaneId, Footing> newest;
    private final @Nullable Takeover takeover;

    /// Null if every bin is kept.
    private final @Nullable PointBasis back;

    private final Map<LaneId, List<Footing.Start>> kept = new LinkedHashMap<>();

    private KeptBasis(
            LostInput lost, Map<LaneId, Footing> newest, @Nullable Takeover takeover, @Nullable PointBasis back) {
        this.lost = lost;
        this.layout = lost.damage().layout();
        this.remains = lost.remains();
        this.newest = newest;
        this.takeover = takeover;
        this.back = back;
        layout.lanes().forEach(lane -> kept.put(lane, keptIn(lane))); // Senders come before their receivers.
    }

    /// Takes the newest of the points that give up the least.
    ///
    /// @param newest each lane's footing, without previous checkpoints. Those may lack lost input that the
    ///     current ones have, and so cannot stand in for them.
    /// @param takeover null unless the job has been resized
    /// @throws CompletionException if it has to give up a partition that the operator has not named
    static KeptBasis choose(
            LostInput lost, Map<LaneId, Footing> newest, @Nullable Takeover takeover, List<RestorePoint> newestFirst) {
        boolean mayGoBack = !lost.damage().hasDivergence()
                && newest.keySet().stream().flatMap(lost::readBy).findAny().isPresent();
        KeptBasis basis = newestFirst.stream()
                .filter(_ -> mayGoBack)
                .map(point ->
                        new KeptBasis(lost, newest, takeover, new PointBasis(point, lost.damage(), lost.remains())))
                .filter(KeptBasis::isPossible)
                .sorted(Comparator.comparingInt(each -> each.givenUp().size()))
                .filter(KeptBasis::hasInputAndFiles)
                .findFirst()
                .orElseGet(() -> new KeptBasis(lost, newest, takeover, null));
        basis.demandConsent(lost.word().givenUp());
        return basis;
    }

    /// What an operator has to know before keeping state.
    static Optional<String> warning(Layout layout, Sighting lost) {
        return layout.stages().stream()
                .filter(stage -> lost.hasGoneBack()
                        && layout.hasSourceTime(stage)
                        && stage.topic().equals(lost.partition().topic()))
                .findAny()
                .map(_ ->
                        "with --keep-state, state may lack for good whatever %s has lost of the copies whose originals have expired"
                                .formatted(lost.partition()));
    }

    private void demandConsent(Set<String> named) {
        List<Partition> lanes = givenUp();
        List<String> sinks = unreplaced().stream().map(Outcome.Unreplaced::sink).toList();
        if (named.containsAll(sinks)
                && lanes.stream().allMatch(each -> named.contains(each.toString()) || named.contains(each.topic()))) {
            return;
        }
        List<String> names =
                new ArrayList<>(lanes.stream().map(Partition::toString).toList());
        List<String> reasons = new ArrayList<>();
        if (!lanes.isEmpty()) {
            reasons.add("the records that Tidewater had sent to " + String.join(",", names)
                    + " cannot be made again to fit the kept state, so the bins there may miss"
                    + " surviving input from around the loss, or count it twice");
        }
        if (!sinks.isEmpty()) {
            reasons.add("the output that " + String.join(",", sinks) + " got just before the resize took over"
                    + " may rest on lost records that the kept state lacks, and cannot be replaced");
        }
        names.addAll(sinks);
        throw new CompletionException(
                String.join(". Besides, ", reasons) + ". Nothing has been changed. Leave out"
                        + " --keep-state to go back to a restore point, if one is whole, or else add --give-up "
                        + String.join(",", names),
                null);
    }

    /// A replay sends nothing from before a takeover, even if it now differs from what the former layout did. Any
    /// restore point has its seal after the takeover, and so leads to the same past.
    @Override
    public List<Outcome.Unreplaced> unreplaced() {
        if (back != null || takeover == null) {
            return List.of();
        }
        Map<String, Outcome.Unreplaced> bySink = new TreeMap<>();
        for (Stage stage : layout.stages()) {
            if (!mayDifferBefore(takeover, stage)) {
                continue;
            }
            for (Partition sink : stage.sinks(0)) {
                bySink.merge(
                        sink.topic(),
                        new Outcome.Unreplaced(sink.topic(), replayedFromMs(stage), takeover.timeMs(stage.index())),
                        Outcome.Unreplaced::spanning);
            }
        }
        return List.copyOf(bySink.values());
    }

    private long replayedFromMs(Stage stage) {
        return lanesOf(stage)
                .flatMap(lane -> newest(lane).checkpoints())
                .mapToLong(Checkpoint::timeMs)
                .min()
                .orElseThrow();
    }

    /// A later stage may have a checkpoint from after the takeover, and then needs no part of a sender's replay.
    private boolean mayDifferBefore(Takeover takeover, Stage stage) {
        if (stage.kind() == Stage.Kind.BRIDGE
                || layout.resizingOf(stage) == null
                || replayedFromMs(stage) >= takeover.timeMs(stage.index())) {
            return false;
        }
        if (lost.damage().hitsTables() || lost.damage().hasDivergence()) {
            return true;
        }
        return stage.kind() == Stage.Kind.EXCHANGE
                ? sendersTo(stage).anyMatch(sender -> mayDifferBefore(takeover, sender))
                : lanesOf(stage)
                        .filter(lane -> lane.equals(formerOf(lane)) && isDamaged(lane))
                        .anyMatch(lane -> survivedTo(lane) < takeover.endFor(lane));
    }

    /// An exchange's lane needs to keep nothing if all that it has lost is sent again.
    private List<Footing.Start> keptIn(LaneId lane) {
        List<Footing.Start> all = newest(lane).starts();
        Stage stage = stageOf(lane);
        if (stage.kind() == Stage.Kind.BRIDGE || !isWhole(lane)) {
            return all;
        }
        return all.stream()
                .filter(_ ->
                        stage.kind() == Stage.Kind.SOURCE || !sentByKept(stage).isEmpty())
                .filter(start -> lost.isHeldBy(start.current(), inputOf(lane)))
                .toList();
    }

    /// Whether the lane still has all records before the point's seal.
    private boolean isWhole(LaneId lane) {
        return back != null && (!isDamaged(lane) || back.holds(inputOf(lane)::equals));
    }

    /// Other lanes count on all records before the seal, so a lane that has lost some must have them in its state.
    private boolean isPossible() {
        PointBasis point = requireNonNull(back);
        return point.precedesStop()
                && (!lost.damage().hitsTables() || point.holds(layout.tableLog()::equals))
                && point.readLanes()
                        .allMatch(lane -> isWhole(lane)
                                || newest(lane)
                                        .checkpoints()
                                        .allMatch(each -> each.offset() >= point.keepOffset(inputOf(lane))))
                && point.readLanes()
                        .allMatch(lane -> point.point().footing(lane).firstRead() >= 0 || isWhole(formerOf(lane)));
    }

    private boolean hasInputAndFiles() {
        PointBasis point = requireNonNull(back);
        return !remains.isCertain()
                || (point.readLanes().filter(this::isWhole).allMatch(point::hasInput) && point.hasFiles());
    }

    @Override
    public List<Partition> givenUp() {
        return layout.lanes().stream()
                .filter(this::isGivenUp)
                .map(this::inputOf)
                .toList();
    }

    /// A kept sender cannot give again what an exchange has lost. And a kept receiver cannot forget what it had from a
    /// sender whose replay may now differ.
    private boolean isGivenUp(LaneId lane) {
        Stage stage = stageOf(lane);
        if (stage.kind() == Stage.Kind.EXCHANGE) {
            return (isDamaged(lane) && !sentByKept(stage).isEmpty())
                    || ((followsLostInput(stage) || lost.damage().hitsTables())
                            && (!keptStarts(lane).isEmpty() || hasSharedTotal(lane)));
        }
        return stage.kind() == Stage.Kind.SOURCE
                && (keptStarts(lane).stream().anyMatch(start -> mayHoldEarlyCopy(lane, start.current()))
                        || precedesMigration(lane)
                        || (isDamaged(lane)
                                && forwardsAgain(stage)
                                && lanesOf(stage).anyMatch(this::lacksVersions)));
    }

    /// A total that kept bins share with others stays whole, and so holds results that the others may now change.
    private boolean hasSharedTotal(LaneId lane) {
        Partition input = inputOf(lane);
        if (back == null
                || sendersTo(stageOf(lane))
                        .flatMap(this::lanesOf)
                        .noneMatch(sender -> !keptStarts(sender).isEmpty()
                                && newest(sender).starts().size() > 1)) {
            return false;
        }
        long unchangedTo = lost.points().stream()
                .map(point -> new PointBasis(point, lost.damage(), remains))
                .filter(point -> point.holds(lost.damage()::hasGoneBack))
                .mapToLong(point -> point.keepOffset(input))
                .reduce(sealedTo(lane), Math::max);
        return remains.first(input, unchangedTo, new FirstRecord.SharedTotal(sentByKept(stageOf(lane))))
                        .offset()
                < remains.end(input);
    }

    /// No bridge makes the copies of release 0.1.0 again.
    private boolean precedesMigration(LaneId home) {
        return isDamaged(home)
                && layout.hasSourceTime(stageOf(home))
                && remains.end(inputOf(home)) < layout.sourceTimeFrom(home);
    }

    /// That is a copy of a record which came after its partition's loss, made before the loss was noticed. A forwarder
    /// that holds lost input has made none.
    private boolean mayHoldEarlyCopy(LaneId lane, Checkpoint checkpoint) {
        Stage stage = stageOf(lane);
        if (layout.hasSourceTime(stage)) {
            return checkpoint.offset() > earlyCopiesFrom(lane);
        }
        return checkpoint.order() != null
                && checkpoint.order().waits()
                && lanesOf(stage)
                        .filter(origin -> !origin.equals(lane) && isDamaged(origin))
                        .filter(origin -> !lost.isHeldBy(newest(origin).of(Stage.HOUSEKEEPING_BIN), inputOf(origin)))
                        .anyMatch(origin -> lost.mayHaveReadNewCopy(checkpoint, inputOf(lane), inputOf(origin)));
    }

    /// Whether a forwarder could not tell which version was in force for its oldest records, and so whether that had
    /// rejected the misplaced ones.
    private boolean lacksVersions(LaneId lane) {
        Checkpoint from = firstForward(lane);
        int second = JobVersion.newestOf(List.of()).number() + 1;
        return from.id().equals(CheckpointId.ORIGIN)
                && from.offset() > 0
                && newest(lane).of(Stage.HOUSEKEEPING_BIN).versions().stream()
                        .limit(1)
                        .anyMatch(oldest -> oldest.number() > second);
    }

    private boolean followsLostInput(Stage stage) {
        return stage.kind() == Stage.Kind.EXCHANGE
                ? sendersTo(stage).anyMatch(this::followsLostInput)
                : lanesOf(stage).anyMatch(this::isRemade);
    }

    @Override
    public @Nullable RestorePoint point() {
        return back == null ? null : back.point();
    }

    @Override
    public Footing footing(LaneId lane, Footing present) {
        LaneLogs logs = new LaneLogs(layout, lane);
        Footing footing = (back == null ? present : present.backTo(back.point().footing(lane))).with(keptStarts(lane));
        for (Partition input : lost.readBy(lane).toList()) {
            footing = footing.withCheckpoints(old -> logs.isOwnInput(input) ? lost.fit(old, input) : old)
                    .rewound(input.index(), lost.newFrom(input));
        }
        if (hasLostBorrowed(lane)) {
            Partition former = inputOf(formerOf(lane));
            long newFrom = lost.newFrom(former);
            footing = footing.withCheckpoints(old -> old.offset() < 0
                            ? old.with(Math.min(old.offset(), newFrom + Splice.SHIFT), old.sinkOffsets(), null)
                            : old)
                    .rewound(former.index(), newFrom);
        }
        if (forwardsAgain(logs.stage())) {
            Checkpoint forwarder = footing.of(Stage.HOUSEKEEPING_BIN).forwardingFrom(firstForward(lane));
            return footing.with(List.of(new Footing.Start(BinSet.of(Stage.HOUSEKEEPING_BIN), forwarder, forwarder)));
        }
        return layout.lanes().stream().anyMatch(home -> logs.copiesTo(inputOf(home)) && isRemade(home))
                ? footing.withBridged(Progress.NONE)
                : footing;
    }

    /// A bridge's newest progress may be from after the stop, and a point's holds only if its source has had no loss.
    @Override
    public Rollback.@Nullable Stop stop(LaneId lane) {
        if (back != null && !lost.hitsSourceOf(stageOf(lane))) {
            return back.stop(lane);
        }
        return lost.damage().stops() ? new Rollback.Stop(lost.damage().stopMs(), Progress.NONE, 0) : null;
    }

    /// Whether a source's lane needs all of its later copies again.
    private boolean isRemade(LaneId lane) {
        return isDamaged(lane) || hasLostBorrowed(lane) || earlyCopiesFrom(lane) != LostInput.NO_EARLY_COPY;
    }

    /// Whether a lane that a resize has added goes on from before its splice, in a partition that has lost records.
    private boolean hasLostBorrowed(LaneId lane) {
        return back == null && newest(lane).firstRead() < 0 && isDamaged(formerOf(lane));
    }

    private LaneId formerOf(LaneId lane) {
        return new Splice(layout, lane).former();
    }

    private boolean forwardsAgain(Stage stage) {
        return layout.mayHaveStrays(stage) && followsLostInput(stage);
    }

    /// No copy is lost of any record that the lane holds before this place.
    private Checkpoint firstForward(LaneId lane) {
        Checkpoint atPoint = back == null ? null : back.point().footing(lane).of(Stage.HOUSEKEEPING_BIN);
        // An added lane forwards nothing before its splice.
        long first = remains.firstFrom(
                inputOf(lane), Math.max(0, atPoint == null ? firstUnsaved(lane) : atPoint.firstRead()));
        return atPoint != null && atPoint.firstRead() == first
                ? atPoint
                : new Checkpoint(CheckpointId.ORIGIN, first, 0, List.of(), List.of());
    }

    /// The first record whose copy the job's first state may lack.
    private long firstUnsaved(LaneId lane) {
        Resizing resizing = layout.resizingOf(stageOf(lane));
        LanePlace place = resizing == null ? null : resizing.placeFor(lane);
        return Math.min(
                place == null ? layout.spec().startOffset(inputOf(lane)) : place.resumeOffset(),
                newest(lane).rewinds().reusedFrom(lane.index()));
    }

    /// In a source, a later copy would make the lost ones look like repeats when they are sent again.
    @Override
    public @Nullable Offsets passed(LaneId lane) {
        Stage stage = stageOf(lane);
        Partition input = inputOf(lane);
        if (stage.kind() == Stage.Kind.EXCHANGE) {
            return back == null ? null : new Offsets(sealedTo(lane), remains.end(input));
        }
        if (stage.kind() == Stage.Kind.BRIDGE || !lost.hitsSourceOf(stage)) {
            return null;
        }
        long from = layout.hasSourceTime(stage) ? bridgedTo(lane) : sealedTo(lane);
        return new Offsets(from, from);
    }

    private long bridgedTo(LaneId home) {
        return Math.min(survivedTo(home), earlyCopiesFrom(home));
    }

    private long earlyCopiesFrom(LaneId home) {
        return lost.earlyCopiesFrom(home, newest(home).rewinds().rollbackNumber());
    }

    private long sealedTo(LaneId lane) {
        if (back == null) {
            return newest(lane).checkpoints().mapToLong(Checkpoint::offset).reduce(survivedTo(lane), Math::min);
        }
        long sealed = back.keepOffset(inputOf(lane));
        return isWhole(lane) ? sealed : Math.min(sealed, survivedTo(lane));
    }

    private long survivedTo(LaneId lane) {
        if (hasLostBorrowed(lane)) {
            return survivedTo(formerOf(lane)) + Splice.SHIFT;
        }
        return isDamaged(lane) ? lost.survivedTo(inputOf(lane)) : remains.end(inputOf(lane));
    }

    @Override
    public long intactTo(Partition lane) {
        return Math.min(lost.survivedTo(lane), lost.lastSealed(lane));
    }

    @Override
    public Kept kept(LaneId lane) {
        Stage stage = stageOf(lane);
        if (!forwardsAgain(stage)) {
            return new Kept(keptStarts(lane), 0, Map.of(), sentByKept(stage), true, Map.of());
        }
        // The copies of a damaged lane's new records get other origins, so their earlier ones must not count.
        Map<Integer, Long> newFromMs = lanesOf(stage)
                .filter(this::isDamaged)
                .collect(Collectors.toMap(LaneId::index, origin -> lost.firstNewMs(inputOf(origin))));
        Map<Integer, Long> forwardedFrom = lanesOf(stage)
                .collect(Collectors.toMap(
                        LaneId::index, origin -> firstForward(origin).offset()));
        return new Kept(keptStarts(lane), survivedTo(lane), newFromMs, List.of(), true, forwardedFrom);
    }

    private List<Kept.Sent> sentByKept(Stage exchange) {
        return sendersTo(exchange)
                .flatMap(this::lanesOf)
                .flatMap(sender -> keptStarts(sender).stream()
                        .map(start -> new Kept.Sent(
                                sender.stage(),
                                BinSet.of(start.bins().stream()
                                        .map(bin -> stageOf(sender).binNumber(sender.index(), bin))),
                                start.current().timeMs(),
                                start.current().offset())))
                .toList();
    }

    @Override
    public boolean remakesAll(LaneId lane, Partition sink) {
        return back != null && keptStarts(lane).isEmpty() && back.remakesAll(lane, sink);
    }

    @Override
    public long vouchedTo(Stage stage, Partition sink) {
        return back == null || !givenUp().isEmpty() ? 0 : back.vouchedTo(stage, sink);
    }

    private Stream<Stage> sendersTo(Stage exchange) {
        return layout.stages().stream()
                .filter(sender -> sender.channels().contains(new Channel.Exchange(exchange.index())));
    }

    private Stream<LaneId> lanesOf(Stage stage) {
        return IntStream.range(0, stage.lanes()).mapToObj(index -> new LaneId(stage.index(), index));
    }

    private boolean isDamaged(LaneId lane) {
        return lost.includes(inputOf(lane));
    }

    private List<Footing.Start> keptStarts(LaneId lane) {
        return requireNonNull(kept.get(lane));
    }

    private Footing newest(LaneId lane) {
        return requireNonNull(newest.get(lane));
    }

    private Partition inputOf(LaneId lane) {
        return stageOf(lane).partition(lane.index());
    }

    private Stage stageOf(LaneId lane) {
        return layout.stage(lane.stage());
    }
}
