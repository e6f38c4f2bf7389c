package dev.tidewater.sim.large;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Plays the phases of `experiments/many-machines` on a [LargeCluster], and prints a line for each.
///
/// Its arguments are the workers, each one's bins, its events a second, the share of its time that they take, a
/// seed, and phases such as `drain:60`. With `-Dwaits=true` it prints each demotion, and what steps wait for.
public final class ScriptedRun {
    private static final int RUSH_TURN_S = 30;

    private final LargeCluster cluster;
    private final Scheduler scheduler;
    private final long seed;
    private final Set<String> toldOf = new HashSet<>();

    private ScriptedRun(LargeCluster cluster, long seed) {
        this.cluster = cluster;
        this.scheduler = cluster.world().scheduler();
        this.seed = seed;
    }

    private void begin(String event, int seconds) {
        List<WorkerNode> workers = cluster.workers();
        int count = workers.size();
        switch (event) {
            case "steady" -> {}
            case "steal" ->
                StolenTime.begin(workers.stream().map(WorkerNode::machine).toList(), new Dice(seed));
            case "busy-store" -> cluster.overloadStore();
            case "drain" -> cluster.drainATenth();
            case "return" -> cluster.returnTheTenth();
            case "rebalance" -> cluster.rebalance();
            case "autopilot" -> cluster.setAutopilot(true);
            case "kill" -> workers.get(count * 6 / 10 + 1).kill();
            case "slow-worker" ->
                scheduler.after(
                        Math.max(1, seconds - 10) * SECOND,
                        workers.get(count * 8 / 10 + 1).machine().throttle(50 * MS));
            case "loss" ->
                IntStream.concat(IntStream.of(5, 6), IntStream.iterate(25, index -> index < count, index -> index + 20))
                        .limit((count + 10) / 20)
                        .forEach(index -> workers.get(index).kill());
            case "rush" -> rush(seconds);
            default -> throw new IllegalArgumentException("there is no phase '" + event + "'");
        }
    }

    /// One lane in six has four times its load, and others have it in the next turn.
    private void rush(int seconds) {
        for (int each = 0; each < seconds / RUSH_TURN_S; each++) {
            int turn = each;
            scheduler.after(SECOND * turn * RUSH_TURN_S, () -> cluster.setLoads(lane -> lane % 6 == turn ? 400 : 100));
        }
        scheduler.after(seconds * SECOND, () -> cluster.setLoads(_ -> 100));
    }

    private void play(String name, int seconds) {
        long startMs = scheduler.wallMs();
        long lastPlan = cluster.leader().moves().stream()
                .mapToLong(MoveView::plan)
                .max()
                .orElse(0);
        begin(name, seconds);
        long mostDemoted = 0;
        for (int second = 1; second <= seconds; second++) {
            cluster.run(1);
            StatusView status = cluster.leader().status();
            mostDemoted = Math.max(mostDemoted, demoted(status));
            if (Boolean.getBoolean("waits")) {
                trace(second, status);
            }
        }
        StatusView status = cluster.leader().status();
        List<MoveView> steps = stepsAfter(lastPlan);
        LargeCluster.Span span = cluster.takeSpan();
        System.out.printf(
                "%-11s pairs %d + %d, at most %d lanes; fetched %.1f times; at most %d bins, %d without a standby;"
                        + " p99 %d ms, longest %d; %d demoted; %d pending; %s %s%n",
                name,
                cluster.lanesRead(0).getSum(),
                cluster.lanesRead(1).getSum(),
                cluster.lanesRead(0).getMax(),
                span.fetches(),
                status.workers().stream().mapToInt(WorkerView::bins).max().orElse(0),
                status.binsWithoutStandby(),
                span.waitMs(0.99),
                span.waitMs(1),
                mostDemoted,
                status.movesPending(),
                byKind(steps, startMs),
                details(steps, Step.State.ROLLED_BACK));
    }

    private void trace(int second, StatusView status) {
        for (WorkerView worker : status.workers()) {
            String reason = worker.demoted();
            if (reason == null) {
                toldOf.remove(worker.name());
            } else if (toldOf.add(worker.name())) {
                System.out.printf("  %d s: %s is demoted: %s%n", second, worker.name(), reason);
            }
        }
        if (status.movesPending() > 0) {
            System.out.printf("  %d s: %s%n", second, details(stepsAfter(0), Step.State.PENDING));
        }
    }

    /// For each kind of plan, its steps, those that fell back, and when the last ended.
    private String byKind(List<MoveView> steps, long startMs) {
        Map<Long, Plan.Kind> kinds = cluster.leader().plans().stream().collect(toMap(PlanView::id, PlanView::kind));
        return steps.stream()
                .filter(step -> kinds.containsKey(step.plan()))
                .collect(groupingBy(step -> kinds.get(step.plan()), TreeMap::new, toList()))
                .entrySet()
                .stream()
                .map(kind -> "%s %d steps, %d fell back, %.1f s"
                        .formatted(
                                kind.getKey(),
                                kind.getValue().size(),
                                kind.getValue().stream()
                                        .filter(MoveView::fellBack)
                                        .count(),
                                kind.getValue().stream()
                                                .mapToLong(
                                                        step -> requireNonNullElse(step.endedMs(), scheduler.wallMs())
                                                                - startMs)
                                                .max()
                                                .orElse(0)
                                        / 1e3))
                .collect(joining("; "));
    }

    private static long demoted(StatusView status) {
        return status.workers().stream()
                .filter(worker -> worker.demoted() != null)
                .count();
    }

    private List<MoveView> stepsAfter(long plan) {
        return cluster.leader().moves().stream()
                .filter(step -> step.plan() > plan)
                .toList();
    }

    private static Map<String, Long> details(List<MoveView> steps, Step.State state) {
        return steps.stream()
                .filter(step -> step.state() == state)
                .collect(groupingBy(step -> step.detail().replaceAll("\\d+", "#"), TreeMap::new, counting()));
    }

    public static void main(String[] args) {
        LargeCluster.Shape shape = new LargeCluster.Shape(
                Integer.parseInt(args[0]),
                Integer.parseInt(args[1]),
                Integer.parseInt(args[2]),
                Double.parseDouble(args[3]));
        long seed = Long.parseLong(args[4]);
        try (LargeCluster cluster = new LargeCluster(shape, seed)) {
            ScriptedRun run = new ScriptedRun(cluster, seed);
            Arrays.stream(args)
                    .skip(5)
                    .map(phase -> phase.split(":", 2))
                    .forEach(phase -> run.play(phase[0], Integer.parseInt(phase[1])));
        }
    }
}
