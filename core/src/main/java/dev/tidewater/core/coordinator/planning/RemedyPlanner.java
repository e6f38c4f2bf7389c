package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.control.Remedy;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Turns the controller's remedies into plans. Those for a slow machine are a relief, and the others the autopilot's.
public final class RemedyPlanner {
    private final Survey survey;
    private final Plans plans;
    private final PlanningQueue planningQueue;
    private final Loads loads;

    public RemedyPlanner(Survey survey, Plans plans, PlanningQueue planningQueue, Loads loads) {
        this.survey = survey;
        this.plans = plans;
        this.planningQueue = planningQueue;
        this.loads = loads;
    }

    public List<Member> takers() {
        return survey.takers("");
    }

    public List<Step> promised() {
        return survey.promised().toList();
    }

    public boolean hasAutopilot() {
        return plans.hasAutopilot();
    }

    /// They need no survey, and so wait for no other plan.
    public void hand(List<Remedy.Hand> hands) {
        hands.stream()
                .collect(Collectors.partitioningBy(Remedy.Hand::isSlow))
                .forEach((isSlow, alike) -> plans.start(
                        kind(isSlow),
                        subject(alike.stream().map(Remedy.Hand::from)),
                        new Planner.Result(alike.stream().flatMap(this::steps).toList(), List.of(), 0)));
    }

    /// The output of a slow writer's bins waits anyway, so its steps are as large as any.
    private Stream<Step> steps(Remedy.Hand hand) {
        return hand.handfuls().stream()
                .flatMap(handful -> handful.bins().stream()
                        .boxed()
                        .gather(Gatherers.windowFixed(hand.isSlow() ? Step.MAX_BINS : Step.USUAL_BINS))
                        .map(some -> BinSet.of(some.stream().mapToInt(Integer::intValue)))
                        .map(bins -> new Step(
                                handful.lane(),
                                bins,
                                hand.from(),
                                handful.to(),
                                loads.bytes(handful.lane(), bins),
                                true)));
    }

    /// It is dropped while other plans are being worked out, and the controller then asks again.
    public void copy(Remedy.Copy copy) {
        Survey.Evacuees evacuees = (owner, lane) ->
                copy.bins().getOrDefault(owner.slot(), Map.of()).getOrDefault(lane.id(), BinSet.EMPTY);
        if (planningQueue.isIdle()) {
            plans.start(
                    kind(copy.isSlow()),
                    subject(copy.bins().keySet().stream()),
                    () -> survey.take(
                            takers().stream()
                                    .filter(taker -> copy.takers().contains(taker.slot()))
                                    .toList(),
                            evacuees,
                            true),
                    picture -> picture.planner().evacuate());
        }
    }

    public void fill(Remedy.Fill fill) {
        plans.refill(fill.workers());
    }

    private static Plan.Kind kind(boolean isSlow) {
        return isSlow ? Plan.Kind.RELIEF : Plan.Kind.AUTOPILOT;
    }

    private static String subject(Stream<Slot> sources) {
        return Plans.subject(sources.map(Slot::worker).distinct().toList());
    }
}
