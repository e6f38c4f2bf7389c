package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.control.Remedy;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Turns the controller's remedies into plans. Those for a slow machine are a relief, and the others the autopilot's.
public final class RemedyPlanner {
    private static final int MOST_NAMED = 3;

    private final Roster roster;
    private final Survey survey;
    private final Plans plans;
    private final PlanningQueue planningQueue;
    private final Loads loads;

    public RemedyPlanner(Roster roster, Survey survey, Plans plans, PlanningQueue planningQueue, Loads loads) {
        this.roster = roster;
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
                        reason(alike.stream().map(hand -> why(hand.from(), isSlow, hand.load()))),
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

    public void copy(Remedy.Copy copy) {
        String reason = reason(copy.leaving().entrySet().stream()
                .map(from -> why(from.getKey(), copy.isSlow(), from.getValue().load())));
        evacuate(
                kind(copy.isSlow()),
                reason + "; no standby could take these bins",
                copy.leaving(),
                copy.takers(),
                picture -> picture);
    }

    public void prepare(Remedy.Prepare prepare) {
        String reason = reason(prepare.leaving().entrySet().stream()
                .map(from -> "the bins of %s are expected to ask for %d%% of a thread within the hour"
                        .formatted(
                                from.getKey().worker(),
                                Math.round(100 * from.getValue().load()))));
        evacuate(
                Plan.Kind.FORECAST,
                reason,
                prepare.leaving(),
                prepare.takers(),
                picture -> picture.expecting(prepare.expected()));
    }

    /// It is dropped while other plans are being worked out, and the controller then asks again.
    private void evacuate(
            Plan.Kind kind,
            String reason,
            Map<Slot, Remedy.Excess> leaving,
            List<Slot> to,
            UnaryOperator<ClusterSnapshot> view) {
        Survey.Evacuees evacuees = (owner, lane) -> Optional.ofNullable(leaving.get(owner.slot()))
                .map(excess -> excess.bins().get(lane.id()))
                .orElse(BinSet.EMPTY);
        Set<Slot> chosen = Set.copyOf(to);
        if (planningQueue.isIdle()) {
            plans.start(
                    kind,
                    subject(leaving.keySet().stream()),
                    reason,
                    () -> survey.take(
                            takers().stream()
                                    .filter(taker -> chosen.contains(taker.slot()))
                                    .toList(),
                            evacuees,
                            true),
                    picture -> view.apply(picture).planner().evacuate());
        }
    }

    private String why(Slot from, boolean isSlow, double load) {
        return isSlow
                ? "%s is slow: %s".formatted(from.worker(), roster.demoted().get(from.worker()))
                : "the bins of %s asked for %d%% of a thread".formatted(from.worker(), Math.round(100 * load));
    }

    private static String reason(Stream<String> reasons) {
        List<String> all = reasons.distinct().toList();
        return all.stream().limit(MOST_NAMED).collect(Collectors.joining("; "))
                + (all.size() > MOST_NAMED ? "; likewise for " + (all.size() - MOST_NAMED) + " more" : "");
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
