package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.load.MoveBudget;
import dev.tidewater.core.coordinator.moves.Move;
import dev.tidewater.core.coordinator.moves.Mover;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Shows plans and their steps.
public final class PlanViews {
    private final Layout layout;
    private final Mover mover;
    private final MoveBudget budget;

    public PlanViews(Layout layout, Mover mover, MoveBudget budget) {
        this.layout = layout;
        this.mover = mover;
        this.budget = budget;
    }

    /// @param scheduled the other plans that are to run later
    PlanView preview(Plan plan, long startAtMs, String id, Stream<StoredPlan> scheduled) {
        List<String> others = scheduled
                .map(other -> "plan %d is scheduled for %s, and this preview takes no account of it"
                        .formatted(other.id(), Instant.ofEpochMilli(other.dueMs())))
                .toList();
        return of(new StoredPlan(0, plan, Plan.State.PREVIEW, startAtMs, new TreeMap<>()), id, true, others);
    }

    /// A plan with no steps, which is not stored.
    PlanView empty(Plan plan) {
        return of(new StoredPlan(0, plan, Plan.State.FINISHED, 0, new TreeMap<>()), true);
    }

    public PlanView of(StoredPlan stored, boolean withSteps) {
        return of(stored, null, withSteps, List.of());
    }

    private PlanView of(StoredPlan stored, @Nullable String preview, boolean withSteps, List<String> warnings) {
        Plan plan = stored.plan();
        List<Step> pending = stored.pending().toList();
        long bytes = plan.steps().stream().mapToLong(Step::bytes).sum();
        int completed = (int) stored.outcomes().values().stream()
                .filter(StoredPlan.Outcome::movedAll)
                .count();
        return new PlanView(
                stored.id(),
                preview,
                plan.kind(),
                plan.subject(),
                plan.reason(),
                stored.state(),
                plan.createdMs(),
                stored.startAtMs(),
                plan.plannedMs(),
                plan.steps().stream().mapToInt(step -> step.bins().size()).sum(),
                bytes,
                plan.steps().stream().mapToLong(Step::copyBytes).sum(),
                bytes - pending.stream().mapToLong(Step::bytes).sum(),
                budget.expectedMs(pending),
                pending.size(),
                completed,
                stored.outcomes().size() - completed,
                plan.loads(),
                Stream.concat(
                                pending.isEmpty() ? Stream.empty() : LoadWarnings.of(plan.loads()).stream(),
                                warnings.stream())
                        .toList(),
                withSteps ? steps(stored).toList() : List.of());
    }

    public Stream<MoveView> steps(StoredPlan stored) {
        return IntStream.range(0, stored.plan().steps().size()).boxed().flatMap(index -> parts(stored, index));
    }

    /// A step that moved only some of its bins shows twice: as completed for those, and as rolled back for the rest.
    private Stream<MoveView> parts(StoredPlan stored, int index) {
        Step step = stored.plan().steps().get(index);
        BinSet bins = step.bins();
        StoredPlan.Outcome ended = stored.outcomes().get(index);
        BinSet rest = ended == null ? null : ended.leftBehind();
        if (ended == null || rest == null) {
            return Stream.of(part(stored, index, bins, ended == null ? soFar(stored, index) : ended));
        }
        StoredPlan.Outcome rolledBack = StoredPlan.Outcome.unmoved(
                Step.State.ROLLED_BACK,
                ended.plannedMs(),
                ended.startedMs(),
                ended.endedMs(),
                Move.whyLeft(step, ended.destinationLost()));
        return Stream.of(part(stored, index, bins.minus(rest), ended), part(stored, index, rest, rolledBack));
    }

    private MoveView part(StoredPlan stored, int index, BinSet bins, StoredPlan.Outcome outcome) {
        Step step = stored.plan().steps().get(index);
        Stage stage = layout.stage(step.lane().stage());
        return new MoveView(
                stored.id(),
                index,
                stage.index(),
                step.lane().index(),
                BinSet.of(bins.stream().map(bin -> stage.binNumber(step.lane().index(), bin))),
                step.from().worker(),
                step.to().worker(),
                step.bytes() * bins.size() / step.bins().size(),
                outcome.state(),
                outcome.plannedMs(),
                outcome.cutMs(),
                outcome.fellBack(),
                outcome.startedMs(),
                outcome.state() == Step.State.PENDING ? null : outcome.endedMs(),
                outcome.detail(),
                stored.outcomes().getOrDefault(index, outcome).certain());
    }

    private StoredPlan.Outcome soFar(StoredPlan stored, int index) {
        Move move = mover.find(stored.id(), index);
        long plannedMs = stored.plan().plannedMs();
        String what = move != null ? move.waitingFor() : stored.isApplied() ? "its turn" : "the plan to be applied";
        return StoredPlan.Outcome.unmoved(
                Step.State.PENDING,
                plannedMs == Tenure.AT_ONCE ? null : plannedMs,
                move == null ? null : move.startedMs(),
                0,
                "waits for " + what);
    }
}
