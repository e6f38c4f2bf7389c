package dev.tidewater.core.coordinator.resizing;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Delays;
import dev.tidewater.core.coordinator.losses.Losses;
import dev.tidewater.core.coordinator.savepoints.Savepoints;
import dev.tidewater.core.ledger.InheritedRewinds;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.model.TopicNames;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeBoard;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.ResizeRun.State;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.internal.graph.Rules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Hands the job to a successor with other sizes. Each step is recorded in the cluster's ledger before anything acts on
/// it, so the next leader goes on from there.
///
/// The driver does what needs the store or the job's record; see [#recorded].
public final class Resizes {
    /// No pause is tried while a worker is further behind. Whether it is near enough shows in the rehearsal.
    private static final long LEVEL_MS = 1_000;
    /// A step that takes longer is listed as a problem, and no pause stands for longer.
    private static final long SLOW_MS = 60_000;
    /// A successor that has come no closer for so long is given up.
    private static final long HOPELESS_MS = 30 * 60_000;
    /// Output waits for the store once the takeover is decided.
    private static final long SLOW_STORE_MS = 3_000;

    /// A resize begins again at most so often, since inputs may break the job faster than it can divide the state.
    private static final int MOST_RESTARTS = 3;

    private record Locating(
            Map<Integer, List<Progress>> bridged,
            Map<LaneId, CompletableFuture<Long>> ends,
            Map<String, List<CompletableFuture<Long>>> sinkEnds) {
        boolean isDone() {
            return Stream.concat(
                            ends.values().stream(), sinkEnds.values().stream().flatMap(List::stream))
                    .allMatch(end -> end.state() == Future.State.SUCCESS);
        }
    }

    private final CoordinatorContext context;
    private final Layout layout;
    private final ClusterLedger ledger;
    private final Collection<Lane> all;
    private final PausingLanes lanes;
    private final Savepoints savepoints;
    private final Delays delays;
    private final Losses losses;

    private @Nullable Locating locating;
    /// Shows that the store answers, without which a takeover cannot be finished.
    private @Nullable CompletableFuture<?> storeProbe;

    private Tries tries = new Tries();
    private long leastLagMs = Long.MAX_VALUE;

    // These go by the monotonic clock.
    private long firstStopMs = Long.MAX_VALUE;
    private long dueMs = Long.MAX_VALUE;
    private long stepBeganMs;
    private long gainedMs;

    public Resizes(
            CoordinatorContext context, Collection<Lane> all, Savepoints savepoints, Delays delays, Losses losses) {
        this.context = context;
        this.layout = context.layout();
        this.ledger = context.ledger();
        this.all = all;
        this.lanes = PausingLanes.of(layout, all);
        this.savepoints = savepoints;
        this.delays = delays;
        this.losses = losses;
        beginStep();
    }

    /// Begins a resize. A size of 0 stays as it is. Asking again for the same sizes is harmless.
    public CompletableFuture<ResizeRun> begin(Sizes asked) {
        return begin(asked, layout.topics().stream().map(Topic::name).toList());
    }

    /// The same, with the names of all topics that exist.
    public CompletableFuture<ResizeRun> begin(Sizes asked, Collection<String> taken) {
        Sizes present = Sizes.of(layout.spec());
        Sizes sizes = asked.orThoseOf(present);
        ResizeRun last = settled();
        if (last.state() != State.FAILED && last.sizes().equals(sizes)) {
            return CompletableFuture.completedFuture(last);
        }
        if (last.state() != State.FAILED && last.state() != State.DONE) {
            throw refused(
                    "a resize to " + last.sizes() + " is under way; wait for it, or give `tidewater resize --cancel`");
        }
        if (sizes.equals(present)) {
            return CompletableFuture.completedFuture(own());
        }
        sizes.whyNotAfter(present).or(this::obstacle).ifPresent(why -> {
            throw refused(why);
        });
        String job = layout.graph().name();
        int first = TopicNames.freeIncarnation(job, Math.max(last.incarnation(), losses.lastIncarnation()), taken);
        int spares = 0;
        while (spares < MOST_RESTARTS && TopicNames.freeIncarnation(job, first + spares, taken) == first + spares + 1) {
            spares++;
        }
        return record(ResizeRun.of(first, sizes, State.SAVING, last.lastPause()).withSpares(spares));
    }

    private Optional<String> obstacle() {
        String instead = ", and so cannot be resized while it runs; restore a final savepoint, after which it can";
        if (layout.spec().format() == Formats.FIRST) {
            return Optional.of("the job was created by Tidewater 0.1.0" + instead);
        }
        if (!ledger.state().acceptances().isEmpty() && !hasSixthRules()) {
            return Optional.of(
                    "the job has accepted a loss, and has yet to get the rules of this release; finish the upgrade");
        }
        if (ledger.hasUnread(ClusterRecord.Upgraded.class)
                || JobVersion.newestOf(ledger.state().upgrades()).fromMs()
                        > context.clock().wallMs()) {
            return Optional.of("an upgrade has yet to begin; resize the job after that");
        }
        return waitingPlan().or(() -> Optional.ofNullable(savepoints.obstacle()));
    }

    /// A plan names the bins of one layout, so a takeover would drop it. Daily ones are made anew.
    private Optional<String> waitingPlan() {
        long laterMs = context.clock().wallMs() + SLOW_MS;
        return ledger.state().plans().stream()
                .filter(stored -> stored.plan().kind() != Plan.Kind.DAILY && stored.isScheduledAfter(laterMs))
                .map(stored ->
                        "plan %d is scheduled, and would not fit the new bins; cancel it, or resize the job after it"
                                .formatted(stored.id()))
                .findFirst();
    }

    private boolean hasSixthRules() {
        return JobVersion.newestOf(ledger.state().upgrades()).rulesIn(layout.spec()) >= Rules.SIXTH;
    }

    /// For the driver, as it divides the state. Any acceptance since the savepoint has failed the resize.
    public Bequest bequest() {
        if (!all.stream().allMatch(Lane::isOpen)) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the leader has not read every ledger yet; try again shortly");
        }
        SortedMap<LaneId, Rewinds> rewinds = new TreeMap<>();
        all.forEach(lane -> rewinds.put(lane.id(), lane.ledger().rewinds()));
        List<Logbook.Accepted> accepted = losses.accepted();
        return new Bequest(
                hasSixthRules()
                        ? InheritedRewinds.handOn(
                                layout.spec().incarnation(),
                                accepted.isEmpty() ? 0 : accepted.getLast().number(),
                                rewinds)
                        : null,
                Stream.<Logbook.Entry>concat(accepted.stream(), losses.gaps().stream())
                        .toList());
    }

    /// See [Losses#isUndone].
    public boolean isUndone() {
        return losses.isUndone();
    }

    /// Gives up the resize under way. The job goes on as it was.
    public CompletableFuture<ResizeRun> cancel() {
        ResizeRun run = settled();
        return switch (run.state()) {
            case SAVING, DIVIDING, FOLLOWING -> record(run.in(State.FAILED, "it was cancelled"));
            case DECIDED -> throw refused("the new layout is taking over already");
            case DONE, FAILED -> throw refused("no resize is under way");
        };
    }

    /// Refuses a change that only one of two layouts would get.
    public void demandNone() {
        State state = settled().state();
        if (state != State.DONE && state != State.FAILED) {
            throw refused("a resize is under way; wait for it, or give `tidewater resize --cancel`");
        }
    }

    private ResizeRun settled() {
        if (!isRecorded()) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the resize is taking a step; try again shortly");
        }
        return view();
    }

    private static RefusedException refused(String why) {
        return new RefusedException(RefusedException.Kind.INVALID, why);
    }

    /// The last resize that was asked for, or else the job's own sizes.
    public ResizeRun view() {
        return requireNonNullElseGet(ledger.state().resize(), this::own);
    }

    private ResizeRun own() {
        boolean isTakingOver = all.stream().anyMatch(lane -> lane.ledger().awaitsTakeover());
        return ResizeRun.of(
                layout.spec().incarnation(), Sizes.of(layout.spec()), isTakingOver ? State.DECIDED : State.DONE, 0);
    }

    /// What the driver is to act on. It divides the state and answers with [#onDivided], runs the successor's
    /// coordinator, makes the successor the job once that is decided, and removes one that has failed.
    /// A ledger that has lost the decision would have it overwrite or remove the layout that has taken over.
    public Optional<ResizeRun> recorded() {
        return Optional.ofNullable(ledger.state().resize())
                .filter(_ -> isRecorded() && !losses.mayHaveLostStop())
                .filter(run -> run.state() != State.DECIDED || losses.recordTakeover(run));
    }

    /// Any `failure` is in words for an operator.
    public void onDivided(ResizeRun run, @Nullable String failure) {
        if (isRecorded() && run.equals(view())) {
            change(run.in(failure == null ? State.FOLLOWING : State.FAILED, failure));
        }
    }

    /// Whether the job may have a successor, now or soon.
    public boolean isUnderWay() {
        return !isRecorded() || ledger.state().isResizing();
    }

    /// Whether the lanes are to get no other order.
    public boolean pausesLanes() {
        return !isRecorded() || view().pause() != null;
    }

    private boolean isRecorded() {
        return !ledger.hasUnread(ClusterRecord.ResizeChanged.class);
    }

    private CompletableFuture<ResizeRun> record(ResizeRun next) {
        locating = null;
        if (storeProbe != null) {
            storeProbe.cancel(false);
            storeProbe = null;
        }
        firstStopMs = Long.MAX_VALUE;
        dueMs = Long.MAX_VALUE;
        if (next.state() != view().state()) {
            beginStep();
        }
        return ledger.decide(new ClusterRecord.ResizeChanged(next), () -> next);
    }

    private void beginStep() {
        tries = new Tries();
        leastLagMs = Long.MAX_VALUE;
        stepBeganMs = context.clock().nowMs();
        gainedMs = stepBeganMs;
    }

    /// A step that takes long, with what ails the successor.
    public Stream<String> problems() {
        ResizeRun run = ledger.state().resize();
        if (run == null || run.state() == State.FAILED) {
            return Stream.empty();
        }
        long tookMs = context.clock().nowMs() - stepBeganMs;
        if (tookMs < (run.state() == State.DECIDED ? SLOW_STORE_MS : SLOW_MS)) {
            return Stream.empty();
        }
        String step = switch (run.state()) {
            case SAVING -> "taking its savepoint";
            case DIVIDING -> "dividing the state";
            case FOLLOWING -> "catching up";
            case DECIDED, DONE, FAILED -> "holding up all output to note its takeover in the store";
        };
        String slow = "the resize has been %s for %d s, and nothing is trimmed meanwhile%s"
                .formatted(step, tookMs / 1000, run.reason() == null ? "" : "; " + run.reason());
        return Stream.concat(
                Stream.of(slow), reportOf(run).problems().stream().map(problem -> "in the new layout, " + problem));
    }

    private void change(ResizeRun next) {
        var _ = record(next);
    }

    /// Takes the next step, if one is due.
    public void review() {
        ResizeRun run = ledger.state().resize();
        if (run == null || !isRecorded()) {
            return;
        }
        Pause pause = run.pause();
        lanes.order(pause == null || pause.isRehearsal() ? null : pause, run.lastPause());
        context.board().resize.setRehearsal(pause != null && pause.isRehearsal() ? pause : null);
        switch (run.state()) {
            case SAVING -> {
                if (losses.recordIncarnation(run.incarnation())) {
                    save(run);
                }
            }
            case FOLLOWING -> follow(run, exchange(run));
            case FAILED -> savepoints.abandon(run.url());
            case DIVIDING, DECIDED, DONE -> {}
        }
    }

    private void save(ResizeRun run) {
        SavepointRun saved = savepoints.takeOnce(run.url());
        if (ledger.state().hasStopped()) {
            change(run.in(State.FAILED, "the job has stopped at a final savepoint"));
        } else if (saved != null && saved.state() == SavepointRun.State.WHOLE) {
            change(run.savedAt(saved.timeMs()));
        } else if (saved != null && saved.state() == SavepointRun.State.FAILED) {
            change(run.in(State.FAILED, "its savepoint has failed: " + saved.reason()));
        }
    }

    /// Gives the successor its orders, and returns its last report.
    private ResizeBoard.Report exchange(ResizeRun run) {
        ResizeBoard board = context.board().resize.successor();
        if (board != null) {
            board.post(new ResizeBoard.Orders(run, Succeeding.choicesIn(ledger.state())));
        }
        return reportOf(run);
    }

    private ResizeBoard.Report reportOf(ResizeRun run) {
        ResizeBoard board = context.board().resize.successor();
        return board != null && board.report().incarnation() == run.incarnation()
                ? board.report()
                : ResizeBoard.Report.NONE;
    }

    private void follow(ResizeRun run, ResizeBoard.Report successor) {
        String failure =
                lanes.whyApartSince(run.savedMs()).or(this::waitingPlan).orElse(successor.failure());
        Pause pause = run.pause();
        long nowMs = context.clock().nowMs();
        if (successor.lagMs() < leastLagMs || successor.lagMs() <= LEVEL_MS) {
            leastLagMs = successor.lagMs();
            gainedMs = nowMs;
        }
        if (PausingLanes.REJECTED.equals(failure) && run.spares() > 0) {
            change(run.again(PausingLanes.REJECTED));
        } else if (failure != null) {
            change(run.in(State.FAILED, failure));
        } else if (nowMs - gainedMs > HOPELESS_MS) {
            change(run.in(State.FAILED, "the new layout has come no closer to the present one for half an hour"));
        } else if (pause != null) {
            await(run, pause, successor);
        } else if (successor.lagMs() <= LEVEL_MS && tries.hasRested(nowMs)) {
            savepoints.holdSchedule();
            if (savepoints.isIdle()) {
                change(run.pausing(nextPause(run, true)));
            }
        }
    }

    private void await(ResizeRun run, Pause pause, ResizeBoard.Report successor) {
        long nowMs = context.clock().nowMs();
        if (dueMs == Long.MAX_VALUE) {
            dueMs = nowMs + Math.clamp(pause.wallMs() - context.clock().wallMs(), 0, SLOW_MS);
        }
        if (lanes.hasAnyStopped(pause)) {
            firstStopMs = Math.min(firstStopMs, nowMs);
        }
        boolean isReached = successor.reached() == pause.id() && (pause.isRehearsal() || lanes.haveReached(pause));
        if (isReached && storeProbe == null) {
            storeProbe = context.logbook().read(Logbook.Stopped.NAME);
            locating = pause.isRehearsal() ? null : locate();
        }
        boolean isReady = isReached && hasStoreAnswered();
        String missed = lanes.whyMissed(pause).orElse(null);
        long patienceMs = tries.patienceMs(pause);
        if (isReady && pause.isRehearsal()) {
            change(savepoints.isIdle() ? run.pausing(nextPause(run, false)) : run.in(State.FOLLOWING, null));
        } else if (isReady && locating != null && locating.isDone()) {
            change(run.decided(takeoverAt(pause, locating)));
        } else if (missed != null
                || nowMs - patienceMs > (pause.isRehearsal() ? dueMs : firstStopMs)
                || nowMs - SLOW_MS > dueMs) {
            String why = requireNonNullElse(
                    missed, "%s within %d s".formatted(whatIsLate(pause, successor), patienceMs / 1000));
            tries.onFailed(pause, nowMs);
            change(run.in(tries.areUsedUp() ? State.FAILED : State.FOLLOWING, why));
        }
    }

    private boolean hasStoreAnswered() {
        return storeProbe != null && storeProbe.isDone();
    }

    private String whatIsLate(Pause pause, ResizeBoard.Report successor) {
        Optional<LaneId> own = pause.isRehearsal() ? Optional.empty() : lanes.lateFor(pause);
        if (own.isPresent()) {
            return "lane " + own.get() + " of the present layout did not reach the agreed time";
        }
        if (successor.reached() != pause.id()) {
            return (successor.late() == null ? "" : "lane " + successor.late() + " of ")
                    + "the new layout did not reach the agreed time";
        }
        return hasStoreAnswered() ? "Kafka did not prove where the topics end" : "the store did not answer";
    }

    /// A bridge keeps its stage behind the clock, and every stage is to stop at the same moment.
    private Pause nextPause(ResizeRun run, boolean isRehearsal) {
        long nowMs = context.clock().wallMs();
        long wallMs = Savepoints.cutTimeMs(nowMs, tries.noticeDoublings());
        Map<Integer, Long> timesMs = new TreeMap<>();
        layout.stages().forEach(stage -> timesMs.put(stage.index(), Math.max(run.savedMs(), wallMs - lagMs(stage))));
        return new Pause(Math.max(run.lastPause() + 1, nowMs), wallMs, timesMs, isRehearsal);
    }

    private long lagMs(Stage stage) {
        if (layout.hasSourceTime(stage)) {
            return delays.behindClockMs(new LaneId(stage.index(), 0));
        }
        return layout.stages().stream()
                .filter(feeder -> feeder.channels().contains(new Channel.Exchange(stage.index())))
                .mapToLong(this::lagMs)
                .max()
                .orElse(0);
    }

    /// Notes how far the bridges have copied, and then where the sources and the sinks end.
    private Locating locate() {
        Locating found = new Locating(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        for (Lane lane : all) {
            Stage stage = layout.stage(lane.id().stage());
            if (stage.kind() == Stage.Kind.BRIDGE) {
                found.bridged()
                        .computeIfAbsent(stage.index(), _ -> new ArrayList<>())
                        .add(lane.ledger().bridged());
            } else if (stage.kind() == Stage.Kind.SOURCE) {
                found.ends()
                        .put(
                                lane.id(),
                                context.log()
                                        .provenEnd(stage.partition(lane.id().index())));
            }
        }
        layout.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK)
                .forEach(sink -> found.sinkEnds().put(sink.name(), provenEnds(sink)));
        return found;
    }

    private List<CompletableFuture<Long>> provenEnds(Topic topic) {
        return IntStream.range(0, topic.partitions())
                .mapToObj(index -> context.log().provenEnd(new Partition(topic.name(), index)))
                .toList();
    }

    private static Takeover takeoverAt(Pause pause, Locating found) {
        Map<Integer, List<Long>> ends = new TreeMap<>();
        found.ends()
                .forEach((lane, end) -> ends.computeIfAbsent(lane.stage(), _ -> new ArrayList<>())
                        .add(end.resultNow()));
        Map<String, List<Long>> sinkEnds = new TreeMap<>();
        found.sinkEnds()
                .forEach((sink, each) ->
                        sinkEnds.put(sink, each.stream().map(Future::resultNow).toList()));
        return new Takeover(pause.timesMs(), ends, found.bridged(), sinkEnds);
    }
}
