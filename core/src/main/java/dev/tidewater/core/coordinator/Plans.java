package dev.tidewater.core.coordinator;

import dev.tidewater.core.coordinator.RefusedException.Kind;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Planner;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Carries out operators' commands: checks each one, plans it, and stores it in the cluster's ledger.
final class Plans {
    private static final int MAX_SAVED = 32;

    private final Layout layout;
    private final ClusterLedger ledger;
    private final Roster roster;
    private final Survey survey;
    private final PlanViews views;
    private final Clock clock;
    private long lastId;

    Plans(Layout layout, ClusterLedger ledger, Roster roster, Survey survey, PlanViews views, Clock clock) {
        this.layout = layout;
        this.ledger = ledger;
        this.roster = roster;
        this.survey = survey;
        this.views = views;
        this.clock = clock;
        this.lastId = ledger.state().lastPlan();
    }

    CompletableFuture<PlanView> rebalance(Start start) {
        Planner planner = survey.take(takers(""), Survey.Evacuees.NONE, true).planner();
        return submit(plan(Plan.Kind.REBALANCE, "", Tenure.AT_ONCE, planner.rebalance()), start);
    }

    CompletableFuture<PlanView> move(int stageIndex, BinSet bins, String worker, long plannedMs, Start start) {
        Stage stage = stage(layout, stageIndex);
        int count = stage.lanes() * stage.binsPerLane();
        if (bins.isEmpty() || bins.end() > count) {
            throw invalid("name some of stage %d's bins, which are 0-%d".formatted(stageIndex, count - 1));
        }
        if (plannedMs != Tenure.AT_ONCE && plannedMs <= Math.max(clock.wallMs(), start.atMs())) {
            throw invalid("the time %s is not after the move's start; give a later one, in ms since 1970"
                    .formatted(Instant.ofEpochMilli(plannedMs)));
        }
        checkKnown(worker);
        List<Member> takers = roster.takers().stream()
                .filter(taker -> taker.worker().equals(worker))
                .toList();
        if (takers.isEmpty()) {
            throw invalid(worker + " is down, drained or stopping; start or undrain it first");
        }
        Survey.Evacuees named = (owner, lane) -> lane.id().stage() != stageIndex
                        || owner.worker().equals(worker)
                ? BinSet.EMPTY
                : BinSet.of(owner.holding(lane.id()).newest().stream()
                        .filter(bin -> bins.contains(stage.binNumber(lane.id().index(), bin))));
        Survey.Result found = survey.take(takers, named, false);
        List<Integer> targets = takers.stream().map(found.owners()::indexOf).toList();
        return submit(plan(Plan.Kind.MOVE, worker, plannedMs, found.planner().moveTo(targets)), start);
    }

    static Stage stage(Layout layout, int index) {
        if (index < 0 || index >= layout.stages().size()) {
            throw invalid("there is no stage %d; the job's are 0-%d"
                    .formatted(index, layout.stages().size() - 1));
        }
        return layout.stage(index);
    }

    PlanView previewDrain(String worker) {
        return views.preview(planDrain(worker), Plan.State.PREVIEW);
    }

    CompletableFuture<PlanView> drain(String worker) {
        Plan plan = planDrain(worker);
        roster.drained().add(worker);
        ClusterRecord.Drained drained = new ClusterRecord.Drained(worker, true);
        if (plan.steps().isEmpty()) {
            return ledger.decide(
                    drained,
                    () -> drainsOf(worker)
                            .findFirst()
                            .map(earlier -> views.of(earlier, true))
                            .orElseGet(() -> views.preview(plan, Plan.State.FINISHED)));
        }
        ledger.decide(drained);
        return submit(plan, Start.NOW);
    }

    private Plan planDrain(String worker) {
        checkKnown(worker);
        Survey.Evacuees all =
                (owner, lane) -> owner.worker().equals(worker) ? lane.ledger().all() : BinSet.EMPTY;
        return plan(
                Plan.Kind.DRAIN,
                worker,
                Tenure.AT_ONCE,
                survey.take(takers(worker), all, true).planner().evacuate());
    }

    <T> CompletableFuture<T> undrain(String worker, Supplier<T> answer) {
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

    CompletableFuture<PlanView> apply(long id, long startAtMs) {
        StoredPlan plan = ledger.state().plan(id);
        if (plan.plan().plannedMs() != Tenure.AT_ONCE
                && plan.plan().plannedMs() <= Math.max(clock.wallMs(), startAtMs)) {
            throw invalid("plan " + id + " would start after the time of its handoffs; make it again");
        }
        return change(plan, "applied", Set.of(Plan.State.SAVED), Plan.State.RUNNING, startAtMs);
    }

    CompletableFuture<PlanView> pause(long id) {
        StoredPlan plan = ledger.state().plan(id);
        return change(
                plan, "paused", Set.of(Plan.State.RUNNING, Plan.State.PAUSED), Plan.State.PAUSED, plan.startAtMs());
    }

    CompletableFuture<PlanView> resume(long id) {
        StoredPlan plan = ledger.state().plan(id);
        return change(
                plan, "resumed", Set.of(Plan.State.RUNNING, Plan.State.PAUSED), Plan.State.RUNNING, plan.startAtMs());
    }

    CompletableFuture<PlanView> cancel(long id) {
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
    void start(Plan.Kind kind, String subject, Planner.Result result) {
        if (!result.steps().isEmpty()) {
            Plan plan = plan(kind, subject, Tenure.AT_ONCE, result);
            ledger.decide(new ClusterRecord.Planned(++lastId, plan, Plan.State.RUNNING, 0));
        }
    }

    private Plan plan(Plan.Kind kind, String subject, long plannedMs, Planner.Result result) {
        return new Plan(kind, subject, clock.wallMs(), plannedMs, result.steps(), result.loads());
    }

    private CompletableFuture<PlanView> submit(Plan plan, Start start) {
        if (start.state() == Plan.State.PREVIEW || plan.steps().isEmpty()) {
            Plan.State state = start.state() == Plan.State.PREVIEW ? Plan.State.PREVIEW : Plan.State.FINISHED;
            return CompletableFuture.completedFuture(views.preview(plan, state));
        }
        long waiting = ledger.state().plans().stream()
                .filter(each -> each.pendingSteps() > 0 && !each.isDue(clock.wallMs()))
                .count();
        if (waiting >= MAX_SAVED && !start.equals(Start.NOW)) {
            throw invalid(MAX_SAVED + " plans are waiting already; apply or cancel some");
        }
        long id = ++lastId;
        return ledger.decide(
                new ClusterRecord.Planned(id, plan, start.state(), start.atMs()),
                () -> views.of(ledger.state().plan(id), true));
    }

    private List<Member> takers(String except) {
        List<Member> takers = survey.takers(except);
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
