package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ColdOperatorsTest {
    /// An engine that shows job code a cold cell as absent never leaves the join.
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void everyOperatorEqualsTheReferenceThroughCrashesWithColdState() {
        runWithCrashes(Traffic.drawForOperators(new Dice(1)), 7);
    }

    @Test
    void soDoThoseThatGoByOwnTime() {
        runWithCrashes(Traffic.drawForOwnTime(new Dice(1)), 4);
    }

    private static void runWithCrashes(Traffic drawn, int sinks) {
        Traffic traffic = new Traffic(drawn.layout(), drawn.values(), 10, 150, 0.05, 0);
        Setup setup = Setup.standard(3, 1).withRestlessCheckpoints().withColdShare(0.9);
        Simulation simulation =
                new Simulation(new Scenario(1, setup, traffic, List.of(Fault.CRASH), true, 6 * Scheduler.SECOND), null);

        assertThat(simulation.run().takeovers()).isPositive();
        assertThat(traffic.layout().graph().nodes())
                .filteredOn(Node.Sink.class::isInstance)
                .hasSize(sinks)
                .allSatisfy(sink -> assertThat(simulation.world().brokers().partitions(((Node.Sink) sink).topic()))
                        .anyMatch(partition -> !partition.records().isEmpty()));
    }
}
