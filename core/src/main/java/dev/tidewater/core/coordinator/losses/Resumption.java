package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Kept;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.StandingOutput;
import dev.tidewater.core.ledger.Widening;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Bridging;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Works out how every lane goes on from a [Basis], and which of its sinks' records are in doubt.
final class Resumption {
    /// How far the logical time of output may be ahead of every clock that is asked. More would only have later owners
    /// read the doubted records in vain.
    private static final long AHEAD_MS = 600_000;

    private record Start(
            Lane lane,
            Footing footing,
            List<Long> sinkEnds,
            @Nullable List<Long> unexpiredFrom) {}

    private final int number;
    private final Recovery recovery;
    private final Damage damage;
    private final Remains remains;
    private final Logbook logbook;
    private final List<RestorePoint> points;
    private final Basis basis;
    private final Map<LaneId, Footing> presents = new LinkedHashMap<>();
    private final LostVersions versions;
    private final StaleDecisions stale;
    private final boolean rejectsAnew;
    private final long presentMs;
    private final List<Outcome.Sent> abandoned = new ArrayList<>();
    private final List<Outcome.Sent> repeated = new ArrayList<>();
    private final Set<Partition> gaps = new LinkedHashSet<>();
    private final Set<Partition> expired = new LinkedHashSet<>();
    private final List<Start> starts;
    private final Outcome outcome;

    /// @param number the acceptance's
    /// @param upgrades those that the cluster's ledger has
    /// @throws java.util.concurrent.CompletionException if the job cannot go on in that way
    Resumption(
            int number,
            Recovery recovery,
            Damage damage,
            Remains remains,
            Lookout lookout,
            List<JobVersion> upgrades,
            long presentMs) {
        this.number = number;
        this.recovery = recovery;
        this.damage = damage;
        this.remains = remains;
        this.logbook = lookout.logbook();
        this.points = lookout.points().newestFirst();
        this.presentMs = presentMs;
        lookout.lanes().forEach(lane -> presents.put(lane.id(), presentFooting(lane)));
        this.versions = new LostVersions(
                Stream.concat(upgrades.stream(), logbook.upgrades().stream()), presents.values(), presentMs);
        this.stale = new StaleDecisions(
                damage.stillMissing(remains), PointBasis.decidedOnWholeInput(points, damage, remains), remains);
        // A replay has to decide again on rejections that are forgotten or stale, and can do so only after the seal.
        List<RestorePoint> usable = Stream.concat(
                        lookout.points().candidatesAfter(damage.losses()).stream(),
                        JobStart.ofResized(damage, lookout.lanes())
                                .or(() -> JobStart.ofFirstLayout(logbook, damage, points, presents.values(), remains))
                                .filter(start -> logbook.descendsFrom(start.id()))
                                .stream())
                .filter(each -> lookout.points().hasFirstSeal(each)
                        || !(lacksRejectionsSince(each) || hasStaleSince(each, lookout.lanes())))
                .toList();
        this.basis = switch (recovery) {
            case Recovery.GoBack _, Recovery.SetBack _ ->
                damage.hasLeap()
                        ? LeapBasis.choose(usable, lookout.lanes(), damage, remains)
                        : PointBasis.choose(usable, damage, remains);
            case Recovery.KeepState word -> keep(word, usable, lookout.lanes());
        };
        RestorePoint point = basis.point();
        this.rejectsAnew = point != null && lacksRejectionsSince(point);
        // Each step asks about every partition, which is wasted while the one before rests on hope.
        this.starts =
                remains.isCertain() ? lookout.lanes().stream().map(this::start).toList() : List.of();
        this.outcome = outcomeOf(remains.isCertain());
    }

    /// The job's start erases nothing here, since no bin that holds lost input goes back.
    private KeptBasis keep(Recovery.KeepState word, List<RestorePoint> usable, List<Lane> lanes) {
        Map<LaneId, Footing> newest = new LinkedHashMap<>(presents);
        newest.replaceAll((_, present) -> present.before(number).withoutPrevious());
        if (newest.values().stream()
                .flatMap(Footing::checkpoints)
                .anyMatch(each -> damage.stops() && each.latestMs() >= damage.stopMs())) {
            throw new CompletionException(
                    "its state has passed over the partitions that were added to a source, so it cannot be kept. Leave out --keep-state, or else start a new job from an earlier savepoint",
                    null);
        }
        Stream<RestorePoint> start = JobStart.asPoint(damage.layout(), lanes, newest.values()).stream()
                .filter(_ -> number == 1);
        return KeptBasis.choose(
                LostInput.of(word, points, damage, remains),
                newest,
                lanes.stream()
                        .flatMap(lane -> Stream.ofNullable(lane.ledger().takeover()))
                        .findAny()
                        .orElse(null),
                Stream.concat(usable.stream(), start).toList());
    }

    private boolean lacksRejectionsSince(RestorePoint point) {
        return presents.entrySet().stream()
                .anyMatch(lane -> lane.getValue()
                        .rejections()
                        .lacksSomeSince(point.footing(lane.getKey()).rejections()));
    }

    private boolean hasStaleSince(RestorePoint point, List<Lane> lanes) {
        return lanes.stream()
                .anyMatch(lane -> stale.existSince(point, lane, Objects.requireNonNull(presents.get(lane.id()))));
    }

    private Start start(Lane lane) {
        Stage stage = damage.layout().stage(lane.id().stage());
        List<Partition> sinks = stage.sinks(lane.id().index());
        Footing present = Objects.requireNonNull(presents.get(lane.id()));
        Footing chosen = stale.dropFrom(basis.footing(lane.id(), present.before(number)), basis.point(), lane);
        Footing footing = new Salvages(number, recovery, basis, damage, points, remains)
                .of(stage, chosen.bridged())
                .map(chosen::with)
                .orElse(chosen);
        List<Offsets> doubted = IntStream.range(0, sinks.size())
                .mapToObj(sink -> new Offsets(
                        doubtedFrom(
                                lane.id(),
                                sinks.get(sink),
                                firstOutput(footing, sink),
                                present.rewinds().comparedFrom(sink, footing)),
                        remains.end(sinks.get(sink))))
                .toList();
        long throughMs = sinks.stream().mapToLong(remains::lastStampMs).reduce(presentMs, Math::max) + AHEAD_MS;
        Kept kept = basis.kept(lane.id());
        return new Start(
                lane,
                footing.withCheckpoints(old -> old.scannedFrom(scanStarts(old, sinks, doubted)))
                        .rolledBack(
                                number,
                                basis.passed(lane.id()),
                                doubted,
                                throughMs,
                                ceiling(lane, present),
                                unsent(stage),
                                kept == null ? null : kept.in(lane.ledger().format()),
                                announcement(lane.id(), footing, present),
                                basis.stop(lane.id()),
                                standing(lane, present, sinks)),
                doubted.stream().map(Offsets::to).toList(),
                holdsCounts()
                        ? sinks.stream().map(sink -> remains.firstFrom(sink, 0)).toList()
                        : null);
    }

    /// A ledger that has gone back may have lost decisions, which the replay then has to make again.
    private @Nullable StandingOutput standing(Lane lane, Footing present, List<Partition> sinks) {
        return mayAbandon(damage.layout().stage(lane.id().stage()))
                        || damage.hasGoneBack(damage.layout().ledger(lane.id()))
                ? null
                : StandingOutput.of(
                        lane.ledger(),
                        present.rewinds().lastRollback(),
                        damage.layout().stage(lane.id().stage()),
                        sink -> damage.hasGoneBack(sinks.get(sink)),
                        lostThroughMs(lane.id(), sinks));
    }

    /// What a lane's sinks and exchanges have lost had been sent before that was found.
    private OptionalLong lostThroughMs(LaneId lane, List<Partition> sinks) {
        Set<Partition> written = Stream.concat(
                        sinks.stream(),
                        unsent(damage.layout().stage(lane.stage())).stream().map(Rollback.Unsent::exchange))
                .collect(Collectors.toSet());
        return logbook.open().stream()
                .filter(found -> written.contains(found.lost().partition())
                        && stale.damage().hasGoneBack(found.lost().partition()))
                .mapToLong(found -> found.wallMs() + Log.SKEW_MS)
                .max();
    }

    private Rollback.@Nullable Announcement announcement(LaneId lane, Footing start, Footing present) {
        Stage stage = damage.layout().stage(lane.stage());
        Partition input = stage.partition(lane.index());
        if (stage.kind() == Stage.Kind.BRIDGE || !(damage.hasGoneBack(input) || damage.followsUnknown())) {
            return null;
        }
        List<Footing> senders = presents.entrySet().stream()
                .filter(each -> damage.layout()
                        .stage(each.getKey().stage())
                        .channels()
                        .contains(new Channel.Exchange(lane.stage())))
                .map(each -> basis.footing(each.getKey(), each.getValue().before(number)))
                .toList();
        List<JobVersion> lacked = versions.lackedBy(start, present, senders);
        return lacked.isEmpty() ? null : new Rollback.Announcement(basis.intactTo(input), lacked);
    }

    /// With no point to go back to, an exchange passes over nothing, and may reuse the offsets that it had passed over.
    private List<Rollback.Unsent> unsent(Stage sender) {
        return damage.layout().lanes().stream()
                .filter(lane -> sender.channels().contains(new Channel.Exchange(lane.stage())))
                .map(lane -> new Rollback.Unsent(
                        damage.layout().stage(lane.stage()).partition(lane.index()),
                        Objects.requireNonNullElse(basis.passed(lane), new Offsets(0, 0))))
                .toList();
    }

    /// A broker that is only a little ahead keeps its stamps. Earlier ceilings stay on the records that have provably
    /// survived. Any others may be new, so only the present bounds them.
    private Rollback.@Nullable Ceiling ceiling(Lane lane, Footing present) {
        Stage stage = damage.layout().stage(lane.id().stage());
        Partition input = stage.partition(lane.id().index());
        if (stage.kind() == Stage.Kind.BRIDGE) {
            Bridging bridging = Bridging.of(damage.layout().graph(), stage.topic());
            return bridging.isTable()
                    ? LeapTrace.find(damage, remains)
                            .map(trace -> trace.jumpOf(stage, bridging.delayMs(), presentMs, remains))
                            .map(jump -> new Rollback.Ceiling(presentMs, 0, null, jump))
                            .orElse(null)
                    : null;
        }
        Rollback.Ceiling last = present.before(number).rewinds().lastCeiling();
        Rollback.Ceiling kept = last != null && (damage.hasGoneBack(input) || damage.followsUnknown())
                ? last.before(damage.survivedTo(input, points, remains))
                : last;
        if (damage.leaps()
                .anyMatch(leap ->
                        stage.kind() == Stage.Kind.EXCHANGE || leap.partition().equals(input))) {
            return new Rollback.Ceiling(presentMs + Log.SKEW_MS, remains.end(input), kept, null);
        }
        return last == null || last.equals(kept)
                ? last
                : new Rollback.Ceiling(
                        presentMs + Log.SKEW_MS, Math.min(last.beforeOffset(), remains.end(input)), kept, null);
    }

    /// Null unless time is set back.
    private SetBack.@Nullable Reach reach() {
        return LeapTrace.find(damage, remains).map(LeapTrace::reach).orElse(null);
    }

    /// Whether the ledgers' cuts and marks still say what has been sent, except those of bins that have diverged.
    private boolean holdsCounts() {
        return basis.point() == null
                && !damage.stops()
                && damage.losses().stream().noneMatch(Sighting::hasGoneBack);
    }

    /// A ledger may have lost less than the lane's page shows, and is then the newer of the two.
    private Footing presentFooting(Lane lane) {
        Footing own = lane.ledger().footing();
        Partition ledger = damage.layout().ledger(lane.id());
        Logbook.LanePage page = logbook.page(lane.id());
        Landmark read = page == null || !damage.hasGoneBack(ledger) ? null : page.ledger();
        return page != null && (lane.lacksStart() || (read != null && remains.hasLost(new Sighting(ledger, read))))
                ? new Widening(damage.layout().stage(lane.id().stage()))
                        .of(page.footing())
                        .knowing(own)
                : own;
    }

    private static long firstOutput(Footing footing, int sink) {
        return footing.checkpoints()
                .mapToLong(each -> each.sinkOffsets().get(sink))
                .min()
                .orElseThrow();
    }

    /// Also notes what that means for the sink's readers.
    ///
    /// @param replayedFrom no output that the replay gives was sent to an earlier offset
    /// @param stillDoubtedFrom where the doubts begin that are left from earlier rollbacks
    private long doubtedFrom(LaneId lane, Partition sink, long replayedFrom, long stillDoubtedFrom) {
        Stage stage = damage.layout().stage(lane.stage());
        long end = remains.end(sink);
        long vouchedTo = rejectsAnew ? 0 : basis.vouchedTo(stage, sink);
        long from = Math.min(end, Math.max(replayedFrom, vouchedTo));
        if (damage.hasGoneBack(sink)) {
            from = Math.min(from, damage.survivedTo(sink, points, remains));
            if (!basis.remakesAll(lane, sink)) {
                gaps.add(sink);
            }
        }
        if (remains.firstFrom(sink, replayedFrom) > replayedFrom) {
            expired.add(sink);
        }
        long comparedFrom = Math.min(from, stillDoubtedFrom);
        long listedFrom = Math.clamp(vouchedTo, comparedFrom, from);
        if (listedFrom < end && mayAbandon(stage)) {
            abandoned.add(new Outcome.Sent(sink, new Offsets(listedFrom, end)));
        }
        if (comparedFrom < end && (damage.hasGoneBack(sink) || stillDoubtedFrom < end)) {
            repeated.add(new Outcome.Sent(sink, new Offsets(comparedFrom, end)));
        }
        return comparedFrom;
    }

    private boolean mayAbandon(Stage stage) {
        return rejectsAnew || damage.mayChange(stage) || !basis.givenUp().isEmpty();
    }

    /// A scan counts nothing among the doubted records, so one that would begin there passes them.
    private List<Long> scanStarts(Checkpoint old, List<Partition> sinks, List<Offsets> doubted) {
        return IntStream.range(0, sinks.size())
                .mapToObj(sink -> {
                    long from =
                            remains.firstFrom(sinks.get(sink), old.sinkOffsets().get(sink));
                    return from < doubted.get(sink).from()
                            ? from
                            : doubted.get(sink).to();
                })
                .toList();
    }

    /// Writes it to every lane's ledger. Their writers must have been fenced before the logs were asked.
    void record() {
        starts.forEach(start -> start.lane()
                .resume(
                        start.footing(),
                        start.sinkEnds(),
                        damage.in(start.lane().id()),
                        start.unexpiredFrom()));
        starts.forEach(start -> stale.retryParked(start.lane()));
    }

    /// Whether it goes back to a point from before all that any sink has lost.
    boolean isWhole() {
        return basis instanceof PointBasis back && back.isWhole();
    }

    /// Null if state is kept, which no earlier point leads to.
    @Nullable
    RestorePoint point() {
        return basis instanceof PointBasis back ? back.point() : null;
    }

    Outcome outcome() {
        return outcome;
    }

    /// Several stages can write to one partition of a sink.
    private List<Outcome.Sent> recordsAmong(List<Outcome.Sent> doubted) {
        Map<Partition, Outcome.Sent> widest = new LinkedHashMap<>();
        doubted.forEach(sent -> widest.merge(
                sent.sink(),
                sent,
                (one, other) -> one.offsets().from() <= other.offsets().from() ? one : other));
        return widest.values().stream()
                .map(sent -> new Outcome.Sent(sent.sink(), remains.withoutMarkers(sent)))
                .filter(sent -> sent.offsets().count() > 0)
                .toList();
    }

    private Outcome outcomeOf(boolean isCertain) {
        RestorePoint point = point();
        Logbook.Undone undone = logbook.undone();
        return new Outcome(
                point == null ? null : point.takenMs(),
                isCertain ? recordsAmong(abandoned) : List.of(),
                isCertain ? recordsAmong(repeated) : List.of(),
                List.copyOf(gaps),
                List.copyOf(expired),
                basis.givenUp(),
                basis.unreplaced(),
                damage.stops() ? damage.stopMs() : null,
                undone != null && undone.number() == number
                        ? Sizes.of(damage.layout().spec())
                        : null,
                reach());
    }
}
