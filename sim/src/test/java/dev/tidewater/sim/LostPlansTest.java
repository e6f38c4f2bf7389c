package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The cluster's ledger has lost a plan that moved all bins, and the lanes' ledgers still name its steps.
class LostPlansTest {
    private static final int LANES = 2;

    private final Scene scene = new Scene(Setup.standard(2, 1), LANES);
    private final BinSet all =
            BinSet.range(0, LANES * scene.world.layout().stage(0).binsPerLane());

    @BeforeEach
    void loseAPlan() {
        scene.pass(15);
        move(all, "w1");
        SimPartition ledger =
                scene.world.brokers().partition(scene.world.layout().clusterLedger());
        long end = ledger.end();
        move(all, "w2");
        scene.world.brokers().goBack(ledger, end);
        scene.pass(20);
        scene.acceptLosses();
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void theNextPlanMovesItsBins() {
        move(all, "w1");

        assertThat(scene.leader().owners()).extracting("worker").containsOnly("w1");
    }

    @Test
    void noStepWaitsForOneOfTheLostPlan() {
        move(BinSet.of(0), "w1");
        move(BinSet.of(0), "w2");
        move(all, "w2");
        move(all, "w1");

        assertThat(scene.leader().status().movesPending()).isZero();
        assertThat(scene.leader().owners()).extracting("worker").containsOnly("w1");
    }

    private void move(BinSet bins, String worker) {
        var _ = scene.leader().move(0, bins, worker, Tenure.AT_ONCE, Start.NOW);
        scene.pass(20);
    }
}
