package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.workload.FleetValues;
import dev.tidewater.sim.workload.Strands;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StrandsTest {
    /// Counts the scores that follow a later one.
    private static final class Passing implements Invariant {
        long latestMs;
        long passed;

        @Override
        public void onOutput(Sent output) {
            if (output.partition().name().topic().equals(FleetJob.SCORES)) {
                passed += output.position().timeMs() < latestMs ? 1 : 0;
                latestMs = Math.max(latestMs, output.position().timeMs());
            }
        }
    }

    @Test
    void keysOfOneBinPassEachOtherAndStayRightThroughCrashesAndMoves() {
        Layout layout = new Layout(
                Flow.graphOf(new FleetJob(), Map.of("window", "1s", "grace", "200ms")),
                new JobSpec(1, 1, 1, 1, "secret", Map.of()).withStrands(16));
        Traffic traffic = new Traffic(layout, FleetValues::next, 30, 200, 0.05, 0);
        Setup setup = Setup.standard(3, 1).withRestlessCheckpoints().withColdShare(0.3);
        List<Fault> faults = List.of(Fault.CRASH, Fault.SLOW_DISK);
        Simulation simulation =
                new Simulation(new Scenario(1, setup, traffic, faults, true, 8 * Scheduler.SECOND), null);
        Passing passing = new Passing();
        new Ledgers(layout, simulation.world().brokers(), simulation.world().scheduler()).watch(passing);

        assertThat(simulation.run().takeovers()).isPositive();
        assertThat(passing.passed).isPositive();
    }

    @Test
    void theFirstSeedsWithStrandsPass() {
        assertThat(Seeds.run(Strands.FIRST_SEED, 5, 2, 1).failures()).isEmpty();
    }
}
