package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.cluster.RefusedException.Kind;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Step;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Carries out operators' commands: checks each one, plans it, and stores it in the cluster's ledger.
public final class Plans {
    private static final int MAX_SAVED = 32;

    private final Layout layout;
    private final ClusterLedger ledger;
    private final Roster roster;
    private final Survey survey;
    private final PlanningQueue planningQueue;
    private final PlanViews views;
    private final Previews previews;
    private final Schedules schedules;
    private final Clock clock;
    private final Consumer<String> onChosen;
    private long lastId;

    /// @param onChosen is told the worker to which an operator has just sent bins
    public Plans(
            Layout layout,
            ClusterLedger ledger,
            Roster roster,
            Survey survey,
            PlanningQueue planningQueue,
            PlanViews views,
            Clock clock,
            Consumer<String> onChosen) {
        this.layout = layout;
        this.ledger = ledger;
        this.roster = roster;
        this.survey = survey;
        this.planningQueue = planningQueue;
        this.views = views;
        this.clock = clock;
        this.onChosen = onChosen;
        this.previews = new Previews(
                layout.spec().incarnation(), ledger.state().leader().term(), roster, clock);
        this.schedules = new Schedules(ledger, clock);
        this.lastId = ledger.state().lastPlan();
    }

    public Pinning pinning() {
        return new Pinning(ledger, roster);
    }

    public Schedules schedules() {
        return schedules;
    }

    public CompletableFuture<PlanView> rebalance(Start start) {
        return planningQueue.add(
                () -> survey.take(takers(""), Survey.Evacuees.NONE, true),
                picture -> picture.unpinned().planner().rebalance(),
                result -> submit(plan(Plan.Kind.REBALANCE, "", Tenure.AT_ONCE, result), start));
    }

    public CompletableFuture<PlanView> move(int stageIndex, BinSet bins, String worker, long plannedMs, Start start) {
        Stage stage = stage(layout, stageIndex, bins);
        if (plannedMs != Tenure.AT_ONCE && plannedMs <= Math.max(clock.wallMs(), start.atMs())) {
            throw invalid("the time %s is not after the move's start; give a later one, in ms since 1970"
                    .formatted(Instant.ofEpochMilli(plannedMs)));
        }
        checkKnown(worker);
        Survey.Evacuees named = (owner, lane) ->
                lane.id().stage() != stageIndex || owner.worker().equals(worker)
                        ? BinSet.EMPTY
                        : Pinning.among(owner.holding(lane.id()).newest(), stage, lane.id(), bins);
        return planningQueue.add(
                () -> {
                    checkStaying(stage, bins, worker, Math.max(plannedMs, start.atMs()));
                    return survey.take(takersOn(worker), named, false);
                },
                picture -> picture.planner().moveTo(picture.takersOn(worker)),
                result -> {
                    Plan plan = plan(Plan.Kind.MOVE, worker, plannedMs, checkRoom(result));
                    if (start.state() == Plan.State.RUNNING) {
                        pinning().pinStaying(stage, bins, worker);
                    }
                    return submit(plan, start);
                });
    }

    /// Bins that the worker has now get no step, so no other plan may take them away before this one's time.
    /// A relief may, since it could as well begin a moment later.
    private void checkStaying(Stage stage, BinSet bins, String worker, long timeMs) {
        for (StoredPlan other : ledger.state().plans()) {
            if (other.isApplied()
                    && other.plan().kind() != Plan.Kind.RELIEF
                    && other.state() != Plan.State.CANCELLED
                    && other.dueMs() <= Math.max(timeMs, clock.wallMs())) {
                BinSet leaving = BinSet.of(other.pending()
                        .filter(step -> step.lane().stage() == stage.index()
                                && !step.to().worker().equals(worker))
                        .flatMapToInt(step -> ownedBy(worker, step).stream()
                                .map(bin -> stage.binNumber(step.lane().index(), bin)))
                        .filter(bins::contains));
                if (!leaving.isEmpty()) {
                    throw invalid("plan %d is to move bins %s off %s first; cancel it, or ask again when they have gone"
                            .formatted(other.id(), leaving, worker));
                }
            }
        }
    }

    private BinSet ownedBy(String worker, Step step) {
        return roster.latest().stream()
                .filter(member -> member.worker().equals(worker))
                .map(member -> member.holding(step.lane()).newest().intersect(step.bins()))
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    private Stream<Member> willing() {
        return roster.latest().stream().filter(member -> roster.isAlive(member) && !roster.isEmptying(member));
    }

    private List<Member> takersOn(String worker) {
        List<Member> takers = roster.takers().stream()
                .filter(taker -> taker.worker().equals(worker))
                .toList();
        if (takers.isEmpty()) {
            takers = willing().filter(member -> member.worker().equals(worker)).toList();
        }
        if (takers.isEmpty()) {
            throw invalid(worker + " is down, drained or stopping; start or undrain it first");
        }
        return takers;
    }

    private static Planner.Result checkRoom(Planner.Result result) {
        if (result.homelessBins() > 0) {
            throw invalid("%d of the bins would fit on no disk that they may go to; free some room or add a worker"
                    .formatted(result.homelessBins()));
        }
        return result;
    }

    /// Also checks that the bins are some of that stage's.
    static Stage stage(Layout layout, int index, BinSet bins) {
        Stage stage = stage(layout, index);
        int count = stage.lanes() * stage.binsPerLane();
        if (bins.isEmpty() || bins.end() > count) {
            throw invalid("name some of stage %d's bins, which are 0-%d".formatted(index, count - 1));
        }
        return stage;
    }

    public static Stage stage(Layout layout, int index) {
        if (index < 0 || index >= layout.stages().size()) {
            throw invalid("there is no stage %d; the job's are 0-%d"
                    .formatted(index, layout.stages().size() - 1));
        }
        return layout.stage(index);
    }

    public CompletableFuture<PlanView> previewDrain(String worker) {
        return planDrain(worker, plan -> submit(plan, Start.DRY_RUN));
    }

    public CompletableFuture<PlanView> drain(String worker) {
        return planDrain(worker, plan -> startDrain(worker, plan));
    }

    private CompletableFuture<PlanView> startDrain(String worker, Plan plan) {
        roster.drained().add(worker);
        ClusterRecord.Drained drained = new ClusterRecord.Drained(worker, true);
        if (plan.steps().isEmpty()) {
            return ledger.decide(
                    drained,
                    () -> drainsOf(worker)
                            .findFirst()
                            .map(earlier -> views.of(earlier, true))
                            .orElseGet(() -> views.empty(plan)));
        }
        ledger.decide(drained);
        return submit(plan, Start.NOW);
    }

    private CompletableFuture<PlanView> planDrain(String worker, Function<Plan, CompletableFuture<PlanView>> then) {
        checkKnown(worker);
        var _ = takers(worker);
        return planningQueue.add(
                () -> survey.take(takers(worker), Survey.Evacuees.allOn(worker), true),
                picture -> picture.planner().evacuate(),
                result -> then.apply(plan(Plan.Kind.DRAIN, worker, Tenure.AT_ONCE, checkRoom(result))));
    }

    public <T> CompletableFuture<T> undrain(String worker, Supplier<T> answer) {
        checkKnown(worker);
        roster.drained().remove(worker);
        drainsOf(worker)
                .forEach(plan -> ledger.decide(new ClusterRecord.PlanChanged(plan.id(), Plan.State.CANCELLED, 0)));
        return ledger.decide(new ClusterRecord.Drained(worker, false), answer);
    }

    private Stream<StoredPlan> drainsOf(String worker) {
        return ledger.state().plans().stream()
                .filter(plan -> plan.plan().kind() == Plan.Kind.DRAIN
                        && plan.plan().subject().equals(worker)
                        && plan.pendingSteps() > 0);
    }

    public CompletableFuture<PlanView> apply(long id, long startAtMs) {
        StoredPlan plan = ledger.state().plan(id);
        checkInTime(plan.plan(), "plan " + id, startAtMs);
        CompletableFuture<PlanView> applied =
                change(plan, "applied", Set.of(Plan.State.SAVED), Plan.State.RUNNING, startAtMs);
        onApplied(plan.plan());
        return applied;
    }

    private void onApplied(Plan plan) {
        previews.onPlanApplied();
        if (plan.kind() == Plan.Kind.MOVE) {
            onChosen.accept(plan.subject());
        }
    }

    /// Starts a preview at the time that was asked for, or with 0 at the one that its dry run was given.
    public CompletableFuture<PlanView> applyPreview(String id, long askedMs) {
        Previews.Kept preview = previews.current(id);
        Plan plan = preview.plan();
        long startAtMs = askedMs == 0 ? preview.startAtMs() : askedMs;
        checkInTime(plan, "preview " + id, startAtMs);
        if (plan.kind() != Plan.Kind.DRAIN) {
            return submit(plan, Start.at(startAtMs));
        }
        if (startAtMs != 0) {
            throw invalid("a drain starts at once, so give it no start time");
        }
        return startDrain(plan.subject(), plan);
    }

    private void checkInTime(Plan plan, String name, long startAtMs) {
        if (plan.plannedMs() != Tenure.AT_ONCE && plan.plannedMs() <= Math.max(clock.wallMs(), startAtMs)) {
            throw invalid(name + " would start after the time of its handoffs; make it again");
        }
    }

    public CompletableFuture<PlanView> pause(long id) {
        StoredPlan plan = ledger.state().plan(id);
        return change(
                plan, "paused", Set.of(Plan.State.RUNNING, Plan.State.PAUSED), Plan.State.PAUSED, plan.startAtMs());
    }

    public CompletableFuture<PlanView> resume(long id) {
        StoredPlan plan = ledger.state().plan(id);
        return change(
                plan, "resumed", Set.of(Plan.State.RUNNING, Plan.State.PAUSED), Plan.State.RUNNING, plan.startAtMs());
    }

    public CompletableFuture<PlanView> cancel(long id) {
        StoredPlan plan = ledger.state().plan(id);
        if (plan.plan().kind() == Plan.Kind.DRAIN
                && drainsOf(plan.plan().subject()).anyMatch(each -> each.id() == id)) {
            return undrain(plan.plan().subject(), () -> views.of(ledger.state().plan(id), true));
        }
        Set<Plan.State> from = Set.of(Plan.State.SAVED, Plan.State.RUNNING, Plan.State.PAUSED, Plan.State.CANCELLED);
        return change(plan, "cancelled", from, Plan.State.CANCELLED, plan.startAtMs());
    }

    private CompletableFuture<PlanView> change(
            StoredPlan plan, String verb, Set<Plan.State> from, Plan.State to, long startAtMs) {
        if (!from.contains(plan.state())) {
            throw invalid("plan %d is %s, so it cannot be %s"
                    .formatted(plan.id(), plan.state().name().toLowerCase(Locale.ROOT), verb));
        }
        return ledger.decide(
                new ClusterRecord.PlanChanged(plan.id(), to, startAtMs),
                () -> views.of(ledger.state().plan(plan.id()), true));
    }

    /// Starts a plan that nobody asked for, unless it is empty.
    void start(
            Plan.Kind kind,
            String subject,
            String reason,
            Supplier<ClusterSnapshot> surveyed,
            Function<ClusterSnapshot, Planner.Result> planning) {
        planningQueue.start(surveyed, planning, result -> start(kind, subject, reason, result));
    }

    void start(Plan.Kind kind, String subject, String reason, Planner.Result result) {
        if (!result.steps().isEmpty() && isStillWanted(kind, subject)) {
            Plan plan = new Plan(kind, subject, reason, clock.wallMs(), Tenure.AT_ONCE, result.steps(), result.loads());
            ledger.decide(planned(plan, Start.NOW));
        }
    }

    /// Gives workers that have next to no bins their share.
    void refill(List<String> workers) {
        start(
                Plan.Kind.REBALANCE,
                subject(workers),
                subject(workers) + " had under half of a fair share",
                () -> survey.take(survey.takers(""), Survey.Evacuees.NONE, true),
                picture -> picture.planner()
                        .refill(workers.stream()
                                .flatMap(worker -> picture.takersOn(worker).stream())
                                .toList()));
    }

    static String subject(List<String> workers) {
        return workers.size() == 1 ? workers.getFirst() : workers.size() + " workers";
    }

    /// Makes a day's plan if it is time to. An empty one is stored too, to mark the day.
    void startDaily() {
        Optional<Schedules.Turn> due = schedules.due();
        due.ifPresent(turn -> planningQueue.start(
                () -> survey.take(takers(""), Survey.Evacuees.NONE, true),
                picture -> picture.planner().rebalance(),
                result -> {
                    if (schedules.isStillWanted(turn)) {
                        Plan.State state = result.steps().isEmpty() ? Plan.State.FINISHED : Plan.State.RUNNING;
                        Plan plan = plan(Plan.Kind.DAILY, turn.schedule(), Tenure.AT_ONCE, result);
                        ledger.decide(planned(plan, new Start(state, turn.atMs())));
                    }
                }));
    }

    private ClusterRecord.Planned planned(Plan plan, Start start) {
        if (start.state() == Plan.State.RUNNING) {
            onApplied(plan);
        }
        lastId = Math.max(lastId, survey.lastPlanInLanes()) + 1;
        return new ClusterRecord.Planned(lastId, plan, start.state(), start.atMs());
    }

    /// An operator may have said otherwise while the plan was worked out.
    private boolean isStillWanted(Plan.Kind kind, String subject) {
        return switch (kind) {
            case DRAIN -> roster.drained().contains(subject);
            case AUTOPILOT -> hasAutopilot();
            case FORECAST -> hasAutopilot() && ledger.state().format() >= Formats.SEVENTH;
            case REBALANCE, DAILY, LEAVE, RELIEF, MOVE -> true;
        };
    }

    boolean hasAutopilot() {
        return ledger.state().autopilot() && !ledger.hasUnread(ClusterRecord.AutopilotSwitched.class);
    }

    private Plan plan(Plan.Kind kind, String subject, long plannedMs, Planner.Result result) {
        return new Plan(kind, subject, null, clock.wallMs(), plannedMs, result.steps(), result.loads());
    }

    private CompletableFuture<PlanView> submit(Plan plan, Start start) {
        if (start.state() == Plan.State.PREVIEW) {
            Stream<StoredPlan> scheduled =
                    ledger.state().plans().stream().filter(other -> other.isScheduledAfter(clock.wallMs()));
            return CompletableFuture.completedFuture(
                    views.preview(plan, start.atMs(), previews.keep(plan, start.atMs()), scheduled));
        }
        if (plan.steps().isEmpty()) {
            return CompletableFuture.completedFuture(views.empty(plan));
        }
        long waiting = ledger.state().plans().stream()
                .filter(each -> each.pendingSteps() > 0
                        && (!each.isDue(clock.wallMs()) || each.plan().plannedMs() > clock.wallMs()))
                .count();
        if (waiting >= MAX_SAVED && (!start.equals(Start.NOW) || plan.plannedMs() != Tenure.AT_ONCE)) {
            throw invalid(MAX_SAVED + " plans are waiting already; apply or cancel some");
        }
        ClusterRecord.Planned planned = planned(plan, start);
        return ledger.decide(planned, () -> views.of(ledger.state().plan(planned.id()), true));
    }

    /// For an operator's plan, late or slow writers serve if no other does.
    private List<Member> takers(String except) {
        List<Member> takers = survey.takers(except);
        if (takers.isEmpty()) {
            takers = willing().filter(member -> !member.worker().equals(except)).toList();
        }
        if (takers.isEmpty()) {
            throw invalid(
                    "no " + (except.isEmpty() ? "" : "other ") + "worker could take the bins; start or undrain one");
        }
        return takers;
    }

    private void checkKnown(String worker) {
        if (!roster.drained().contains(worker)
                && roster.latest().stream().noneMatch(member -> member.worker().equals(worker))) {
            throw new RefusedException(Kind.NOT_FOUND, "there is no worker named '" + worker + "'; see the status");
        }
    }

    private static RefusedException invalid(String message) {
        return new RefusedException(Kind.INVALID, message);
    }
}
