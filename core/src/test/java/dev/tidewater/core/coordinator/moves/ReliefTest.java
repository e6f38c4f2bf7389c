package dev.tidewater.core.coordinator.moves;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.plan.Step;
import org.junit.jupiter.api.Test;

/// Moves to and from overloaded workers. No follower here ever gets level with its lane.
class ReliefTest {
    private final Rig rig = Rig.running(2, 0);

    ReliefTest() {
        rig.writers.values().forEach(writer -> {
            writer.diskBytes = 1L << 40;
            writer.copies = false;
        });
    }

    @Test
    void anOverloadedOwnerIsRelievedAtTheTopPaceOnceItsFollowerIsNearlyAsFar() {
        rig.writer("w0").lagMs = 5_000;
        rig.writer("w1").behindMs = 11_000L;
        rig.run(4_000);
        rig.await(rig.leader().drain("w0"));
        rig.run(1_000);
        assertThat(rig.worker("w1").copyBytesPerSecond()).isEqualTo(PaceLimits.DEFAULT.workerBytesPerSecond());
        rig.run(3_000);
        assertThat(rig.leader().moves()).allMatch(step -> step.state() == Step.State.PENDING);

        rig.writer("w1").behindMs = 9_000L;
        rig.run(2_000);
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @Test
    void anOwnerThatKeepsUpWaitsForALevelFollower() {
        rig.writer("w1").behindMs = 100L;
        rig.await(rig.leader().drain("w0"));
        rig.run(30_000);
        assertThat(rig.leader().moves()).allMatch(step -> step.state() == Step.State.PENDING);
    }

    @Test
    void aDrainToAnOverloadedWorkerEndsOnceItHasCopied() {
        rig.writer("w1").lagMs = 5_000;
        rig.writer("w1").missingBytes = 1;
        rig.await(rig.leader().drain("w0"));
        rig.run(20_000);
        assertThat(rig.leader().moves()).allMatch(step -> step.state() == Step.State.PENDING);

        rig.writer("w1").missingBytes = 0;
        rig.run(30_000);
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @Test
    void anOwnerThatKeepsUpGivesAnOverloadedWorkerOneStepAtATime() {
        rig.writer("w1").lagMs = 5_000;
        rig.writer("w1").missingBytes = 1;
        rig.await(rig.leader().drain("w0"));
        rig.run(20_000);
        int placements = rig.records(LedgerRecord.Assign.class).size();

        rig.writer("w1").missingBytes = 0;
        rig.run(600);
        assertThat(rig.records(LedgerRecord.Assign.class)).hasSize(placements + 1);
    }

    @Test
    void aRebalanceToAWorkerThatBecomesOverloadedIsRolledBack() {
        rig.startWriter("w2").copies = false;
        rig.writer("w2").diskBytes = 1L << 40;
        rig.run(500);
        rig.await(rig.leader().rebalance(Start.NOW));
        rig.writer("w2").lagMs = 5_000;
        rig.writer("w2").behindMs = 5_000L;
        rig.run(60_000);
        assertThat(rig.leader().moves())
                .isNotEmpty()
                .allMatch(step -> step.detail().equals("w2 is overloaded"));
    }
}
