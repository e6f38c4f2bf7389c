package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.large.LargeCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Twelve workers share three lanes, and at first each reads only its own.
@Tag("slow")
class FewReadersTest {
    private final LargeCluster cluster = new LargeCluster(new LargeCluster.Shape(12, 48, 20, 0.05), 1);
    private double steadyFetches;

    @BeforeEach
    void warmUp() {
        cluster.run(12);
        var _ = cluster.takeSpan();
        cluster.run(2);
        steadyFetches = cluster.takeSpan().fetches();
        assertThatAllIsCoveredWithPairs(12);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aDrainItsReturnAndAKillMakeNobodyReadAnotherLane() {
        cluster.drainATenth();
        cluster.run(12);
        assertThatAllIsCoveredWithPairs(11);

        cluster.returnTheTenth();
        cluster.run(12);
        assertThat(status().workers()).allMatch(worker -> worker.bins() >= 40);
        assertThatAllIsCoveredWithPairs(12);

        cluster.workers().get(5).kill();
        cluster.run(12);
        assertThatAllIsCoveredWithPairs(11);
        var _ = cluster.takeSpan();
        cluster.run(2);
        assertThat(cluster.takeSpan().fetches()).isLessThan(steadyFetches);
    }

    @Test
    void theWorkersThatHelpALaneAfterADoubleLossLeaveItWhenTheLostAreBack() {
        var lost = cluster.workers().subList(5, 7);
        lost.forEach(WorkerNode::kill);
        cluster.run(15);
        assertThat(status().binsWithoutStandby()).isZero();
        assertThat(cluster.lanesRead(0).getSum()).isBetween(11L, 13L);

        lost.forEach(WorkerNode::start);
        cluster.run(45);
        assertThatAllIsCoveredWithPairs(12);
    }

    @Test
    void aSlowWorkerStaysInItsLaneForItsTrial() {
        var _ = cluster.workers().get(5).machine().throttle(50 * MS);
        cluster.run(15);
        assertThat(status().workers().get(5).demoted()).isNotNull();
        assertThatAllIsCoveredWithPairs(12);
    }

    private void assertThatAllIsCoveredWithPairs(int pairs) {
        assertThat(status().binsWithoutStandby()).isZero();
        assertThat(cluster.lanesRead(0).getSum()).isEqualTo(pairs);
    }

    private StatusView status() {
        return cluster.leader().status();
    }
}
