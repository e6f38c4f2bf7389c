package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Flow;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.Step;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.workload.FleetValues;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Drains every tenth worker of a cluster in the fleet's shape, and prints what the steps wait for in each second. It
/// checks no output.
public final class TenthDrained {
    private static final int WORKERS_PER_LANE = 4;
    private static final int BINS_PER_LANE = 1_308;
    private static final int STEADY_SECONDS = 30;
    private static final int MOST_SECONDS = 60;

    private final World world;
    private final Traffic traffic;
    private final Cluster cluster;

    private TenthDrained(int workers, int eventsPerSecond) {
        int lanes = workers / WORKERS_PER_LANE;
        JobSpec spec = new JobSpec(lanes, lanes * BINS_PER_LANE, 4, 64, "secret", Map.of());
        Layout layout = new Layout(Flow.graphOf(new FleetJob(), Map.of("window", "10s", "partitioning", "java")), spec);
        world = World.of(layout, Setup.standard(workers, 1), new Scheduler(null), new Dice(workers));
        traffic = new Traffic(layout, FleetValues::next, 2 * eventsPerSecond, eventsPerSecond, 0, 0);
        cluster = new Cluster(world);
    }

    private void run() {
        world.scheduler().runFor(5 * SECOND);
        for (int second = 0; second < STEADY_SECONDS; second++) {
            runOneSecond();
        }
        System.out.println("Bins without a warm standby: " + leader().status().binsWithoutStandby());
        for (int worker = 2; worker < world.setup().workers(); worker += 10) {
            String name = "w" + worker;
            cluster.leaders().getFirst().run(leader -> {
                var _ = leader.drain(name);
            });
            world.scheduler().runFor(10 * MS);
        }
        List<MoveView> pending;
        int second = 0;
        do {
            runOneSecond();
            pending = leader().moves().stream()
                    .filter(step -> step.state() == Step.State.PENDING)
                    .toList();
            System.out.printf(
                    "%d s, %d without a standby: %s%n",
                    ++second, leader().status().binsWithoutStandby(), binsByWait(pending));
        } while ((!pending.isEmpty() || leader().status().binsWithoutStandby() > 0) && second < MOST_SECONDS);
        System.out.println(leader().moves().size() + " steps");
    }

    private static Map<String, Integer> binsByWait(List<MoveView> steps) {
        return steps.stream()
                .collect(Collectors.groupingBy(
                        step -> step.detail().replaceAll("\\d+", "#"),
                        TreeMap::new,
                        Collectors.summingInt(step -> step.bins().size())));
    }

    private Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    private void runOneSecond() {
        traffic.feed(world, SECOND);
        world.scheduler().runFor(SECOND);
    }

    public static void main(String[] args) {
        new TenthDrained(Integer.parseInt(args[0]), Integer.parseInt(args[1])).run();
    }
}
