package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.retention.PointCatalog;
import dev.tidewater.core.coordinator.retention.Proof;
import dev.tidewater.core.coordinator.retention.StoreRoom;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.CheckpointId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes a leader's restore points, stores them, and deletes those that its [PointCatalog] no longer wants. Each
/// round adds a [Seal], and some also pin new checkpoints. Nothing is added or deleted while any lane is held.
final class RestorePoints {
    private static final Logger LOG = LoggerFactory.getLogger(RestorePoints.class);

    /// A writer that is served by its log for this long has asked for more of every partition that it uses.
    private static final long WITNESS_MS = 1_000;

    /// Rounds that fail for a shorter time are no news, since whatever stops them shows in other ways.
    private static final long OVERDUE_MS = 300_000;

    private sealed interface Phase {}

    private record Resting() implements Phase {}

    /// @param footings those of a new point, or null if the seal is for an earlier one
    private record Asking(Sealing sealing, @Nullable List<List<Footing>> footings, List<Seal.Decided> decided)
            implements Phase {}

    /// A writer may be the only one to have seen records that were lost before their partition was asked.
    private record Hearing(Logbook.Sealed entry, long sinceMs) implements Phase {}

    /// Decisions that came during the round may rest on input behind its landmarks, so the point needs later ones too.
    private record Vouching(Sealing inputs, RestorePoint point) implements Phase {}

    private record Writing(CompletableFuture<?> written) implements Phase {}

    private final CoordinatorContext context;
    private final Clock clock;
    private final List<Lane> lanes;
    private final Logbook logbook;
    private final PartitionWatches watches;
    private final PointCatalog catalog;
    private final Every rounds;
    private final Every roomChecks = new Every(1_000);
    /// A leader may be woken by every heartbeat.
    private final Every rollCalls = new Every(50);

    private final List<CompletableFuture<?>> deleting = new ArrayList<>();

    private final Map<List<List<Footing>>, CompletableFuture<List<LaneId>>> readings = new HashMap<>();
    private final Map<Map.Entry<LaneId, Footing>, CompletableFuture<BinSet>> binReadings = new HashMap<>();

    private Phase phase = new Resting();
    private @Nullable CompletableFuture<List<Logbook.Entry>> rereading;
    private String obstacle = "";
    private long sealedMs;

    /// @param stored all entries of the logbook, as this term found them
    RestorePoints(
            CoordinatorContext context,
            List<Lane> lanes,
            Logbook logbook,
            List<Logbook.Entry> stored,
            PartitionWatches watches,
            long roundMs) {
        this.context = context;
        this.clock = context.clock();
        this.lanes = lanes;
        this.logbook = logbook;
        this.watches = watches;
        this.catalog = context.points();
        this.rounds = new Every(Math.min(roundMs, catalog.intervalMs()));
        this.sealedMs = clock.nowMs();
        catalog.load(
                context.ledger().state().leader().term(), sealedAmong(stored).toList());
        dropAbandoned();
    }

    private Stream<Logbook.Sealed> sealedAmong(List<Logbook.Entry> entries) {
        return entries.stream()
                .filter(Logbook.Sealed.class::isInstance)
                .map(entry ->
                        entry instanceof RestorePoint point ? point.in(context.layout()) : (Logbook.Sealed) entry);
    }

    /// The points to which the job could go back, as far as none of their landmarks [#isLost].
    List<RestorePoint> newestFirst() {
        return catalog.newestFirst();
    }

    /// The same, and then the job's start if a bin that has no checkpoint has diverged, or a source has grown.
    /// No seal is known to precede that.
    List<RestorePoint> candidatesAfter(List<Sighting> losses) {
        Layout layout = context.layout();
        boolean reachesStart = losses.stream()
                .anyMatch(lost -> (lost.added() && layout.spec().restoration() == null)
                        || (lost.diverged() != null
                                && lost.landmark().offset() <= layout.spec().startOffset(lost.partition())));
        return Stream.concat(
                        newestFirst().stream(),
                        reachesStart ? JobStart.asPoint(layout, lanes).stream() : Stream.empty())
                .toList();
    }

    /// A landmark that cannot have come before a lost one is lost too, or else its seal was taken after the loss.
    CompletableFuture<Boolean> isLost(Sighting sealed) {
        Sighting lost = logbook.lossIn(sealed.partition());
        return lost != null && lost.hasGoneBack() && !sealed.landmark().mayPrecede(lost.landmark())
                ? CompletableFuture.completedFuture(true)
                : context.log().landmarks().isLost(sealed);
    }

    Optional<RestorePoint> find(PointId id) {
        return newestFirst().stream().filter(point -> point.id().equals(id)).findFirst();
    }

    /// Whether it is under the seal that was taken along with its checkpoints.
    boolean hasFirstSeal(RestorePoint point) {
        return point.takenMs() == Outcome.JOBS_START || catalog.isFirstSeal(point.id());
    }

    /// It reads them itself, since no lane is swept while a loss halts it. That can take long, so the answer stands
    /// until [#forgetReadings].
    ///
    /// @param other null unless it is another layout's
    CompletableFuture<List<LaneId>> damagedLanes(RestorePoint point, @Nullable LogbookStore other) {
        return readings.computeIfAbsent(
                point.footings(),
                _ -> requireNonNullElse(other, context.logbook()).damagedLanes(point));
    }

    /// The same for the bins of one lane.
    CompletableFuture<BinSet> damagedBins(LaneId lane, Footing footing, @Nullable LogbookStore other) {
        return binReadings.computeIfAbsent(
                Map.entry(lane, footing),
                _ -> requireNonNullElse(other, context.logbook()).damagedBins(lane, footing));
    }

    void forgetReadings() {
        binReadings.clear();
        readings.clear();
    }

    /// Deletes the points of a past that an acceptance has abandoned.
    void dropAbandoned() {
        delete(catalog.drop(id -> !logbook.descendsFrom(id)));
    }

    private void delete(List<Logbook.Sealed> entries) {
        deleting.removeIf(CompletableFuture::isDone);
        entries.forEach(entry -> deleting.add(context.logbook().delete(entry)));
    }

    /// To be called while no lane is held.
    void advance() {
        makeRoom();
        try {
            phase = switch (phase) {
                case Resting _ when rounds.isDue(clock.nowMs()) -> beginRound();
                case Asking(var sealing, var footings, var decided)
                when sealing.advance() -> seal(sealing, footings, decided);
                case Hearing(var entry, long sinceMs)
                when haveWritersRead(sinceMs) ->
                    entry instanceof RestorePoint point ? addRejections(point) : write(entry);
                case Vouching(var inputs, var point)
                when inputs.advance() -> write(point.under(point.seal().with(inputs.landmarks())));
                case Writing(var written) when written.isDone() -> endRound();
                case Resting _, Asking _, Hearing _, Vouching _, Writing _ -> phase;
            };
        } catch (CompletionException e) {
            obstacle = String.valueOf(e.getMessage());
            LOG.debug("This round has no seal: {}", obstacle);
            abandon();
        }
    }

    /// This is no part of a round, since a full store holds that up.
    private void makeRoom() {
        StoreRoom room = context.store().room();
        if (room.isWanted() && roomChecks.isDue(clock.nowMs()) && !mayBeForced() && isStoreWhole()) {
            List<Logbook.Sealed> given = catalog.giveWay();
            if (!given.isEmpty()) {
                LOG.warn(
                        "The store is full, so restore point {} gives way to checkpoints.",
                        given.getFirst().id());
                room.onGiven();
                delete(given);
            }
        }
    }

    private boolean mayBeForced() {
        return lanes.stream()
                .flatMap(lane -> lane.ledger().stuck().open())
                .anyMatch(input -> input.phase().isCountedOn());
    }

    private boolean isStoreWhole() {
        return lanes.stream().noneMatch(lane -> context.store().isDamaged(lane.id()) || lane.isRecalling());
    }

    private Phase beginRound() {
        if (mayBeForced()) {
            obstacle = "the points from before a stuck input are kept for `skip --force`";
            return new Resting();
        }
        boolean isStoreWhole = isStoreWhole();
        if (isStoreWhole) {
            delete(catalog.dropSurplus());
        } else {
            reread();
        }
        List<List<Footing>> footings = isStoreWhole && isPointDue() ? footings() : null;
        context.logbookCheckpoints().onSealing(footings);
        return new Asking(Sealing.ofAll(context.layout(), context.log(), clock, watches), footings, decided());
    }

    private List<Seal.Decided> decided() {
        return lanes.stream()
                .flatMap(lane -> lane.ledger().rejections().latest().stream()
                        .limit(1)
                        .map(last -> new Seal.Decided(lane.id(), last.input())))
                .toList();
    }

    /// A store that was put back has the points of its backup, and lacks the files of those that are known.
    private void reread() {
        if (rereading != null && rereading.isDone()) {
            catalog.addAll(sealedAmong(rereading.join())
                    .filter(entry -> logbook.descendsFrom(entry.id()))
                    .toList());
        }
        if (rereading == null || rereading.isDone()) {
            rereading = context.logbook().read();
        }
    }

    /// A job's first point has no checkpoints yet, and does not stand for an interval once every bin has one.
    private boolean isPointDue() {
        RestorePoint newest = catalog.newestPoint().orElse(null);
        return newest == null
                || newest.id().acceptances() != logbook.acceptances()
                || (catalog.isNewestJudged() && !hasLeapt())
                || (hasOrigin(newest.footings()) && !hasOrigin(footings()));
    }

    /// Whether a wrong clock has moved a lane's time. The points from before that are its way back, and have to
    /// stay.
    private boolean hasLeapt() {
        long latestMs = clock.wallMs() + PointCatalog.LEAP_MS;
        return lanes.stream()
                .flatMap(lane -> lane.ledger().groups().stream())
                .anyMatch(group -> group.status().current().latestMs() > latestMs);
    }

    static boolean hasOrigin(List<List<Footing>> footings) {
        return footings.stream()
                .flatMap(List::stream)
                .flatMap(Footing::checkpoints)
                .anyMatch(each -> each.id().equals(CheckpointId.ORIGIN));
    }

    private List<List<Footing>> footings() {
        return byStage(context.layout(), lanes, lane -> lane.ledger().footing().withoutPrevious());
    }

    /// See [RestorePoint#footings].
    static List<List<Footing>> byStage(Layout layout, List<Lane> lanes, Function<Lane, Footing> footing) {
        return layout.stages().stream()
                .map(stage -> lanes.stream()
                        .filter(lane -> lane.id().stage() == stage.index())
                        .map(footing)
                        .toList())
                .toList();
    }

    /// Logs that have not grown need no new seal, unless it is to show where this term began, or a decision.
    private Phase seal(Sealing sealing, @Nullable List<List<Footing>> footings, List<Seal.Decided> decided) {
        Optional<Seal> last = catalog.newestSeal();
        long term = catalog.term();
        List<Seal.End> ends = sealing.ends();
        if (footings == null
                && last.filter(seal -> seal.id().term() == term
                                && seal.ends().equals(ends)
                                && seal.decided().equals(decided))
                        .isPresent()) {
            return endRound();
        }
        Seal seal = new Seal(
                new PointId(
                        logbook.acceptances(),
                        term,
                        last.map(each -> each.id().number() + 1).orElse(1L)),
                clock.wallMs(),
                catalog.ledMs(),
                ends,
                Stream.concat(sealing.landmarks(), lanes.stream().flatMap(this::readByCheckpoints))
                        .distinct()
                        .toList(),
                decided);
        obstacle = "a worker cannot read Kafka";
        return new Hearing(
                footings == null
                        ? seal
                        : new RestorePoint(
                                seal, footings, catalog.newest(Proof.PROVEN).orElse(null)),
                clock.nowMs() + WITNESS_MS);
    }

    /// These tell of a loss whose only witness has died.
    private Stream<Sighting> readByCheckpoints(Lane lane) {
        LaneLogs logs = new LaneLogs(context.layout(), lane.id());
        Partition input = logs.stage().partition(lane.id().index());
        return lane.ledger().groups().stream()
                .filter(_ -> logs.isOwnInput(input))
                .flatMap(group -> Stream.ofNullable(group.status().current().landmark()))
                .map(landmark -> new Sighting(input, landmark));
    }

    private boolean haveWritersRead(long sinceMs) {
        return clock.nowMs() >= sinceMs
                && rollCalls.isDue(clock.nowMs())
                && context.roster().responsive().stream()
                        .allMatch(member -> member.holdings().isEmpty() || member.servedMs() >= sinceMs);
    }

    private Phase addRejections(RestorePoint point) {
        RestorePoint latest = withLatestRejections(point);
        return latest.equals(point)
                ? write(point)
                : new Vouching(Sealing.ofInputs(context.layout(), context.log(), clock, watches), latest);
    }

    /// Output before the point's seal may follow a rejection that came after its checkpoints were pinned.
    private RestorePoint withLatestRejections(RestorePoint point) {
        return new RestorePoint(
                point.seal(),
                byStage(
                        context.layout(),
                        lanes,
                        lane -> point.footing(lane.id())
                                .withRejectionsOf(lane.ledger().footing())),
                point.proven());
    }

    private Phase write(Logbook.Sealed entry) {
        obstacle = "the store does not answer";
        catalog.onWriting(entry);
        context.logbookCheckpoints().onSealing(null);
        return new Writing(context.logbook().write(entry));
    }

    private Phase endRound() {
        catalog.onWritten();
        sealedMs = clock.nowMs();
        obstacle = "";
        return new Resting();
    }

    /// Gives up the seal that is being taken, unless it is on its way to the store.
    void abandon() {
        if (phase instanceof Asking asking) {
            asking.sealing().close();
        }
        if (phase instanceof Vouching vouching) {
            vouching.inputs().close();
        }
        if (phase instanceof Asking || phase instanceof Hearing || phase instanceof Vouching) {
            context.logbookCheckpoints().onSealing(null);
            phase = new Resting();
        }
    }

    Stream<String> problems() {
        long waitedMs = clock.nowMs() - sealedMs;
        return obstacle.isEmpty() || waitedMs < OVERDUE_MS
                ? Stream.empty()
                : Stream.of("no restore point has been taken for %d minutes, so input is not trimmed: %s"
                        .formatted(waitedMs / 60_000, obstacle));
    }

    void close() {
        abandon();
        if (phase instanceof Writing(var written)) {
            written.cancel(false);
        }
        Stream.concat(deleting.stream(), Stream.ofNullable(rereading)).forEach(call -> call.cancel(false));
    }
}
