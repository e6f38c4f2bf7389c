package dev.tidewater.core.worker.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.worker.Echo;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
    private static final long INTERVAL_MS = WorkerSettings.DEFAULT.heartbeatMs();

    private final WorkerRig rig = new WorkerRig(new Echo());

    @Test
    void aStallIsReportedInFullByAThreadThatKeepsListening() {
        rig.log.cutOff();
        for (int beat = 0; beat <= 20; beat++) {
            rig.time.nowMs = beat * INTERVAL_MS;
            rig.work();
        }
        assertThat(rig.leader.heartbeats.getLast().logStalledMs()).isEqualTo(20 * INTERVAL_MS);
    }

    @Test
    void aLeadersThrottleIsPassedOnOnlyWhileItIsRepeated() {
        rig.leader.messages.add(new CoordinatorMessage.Throttled(8_000));
        rig.time.nowMs = INTERVAL_MS;
        rig.work();
        assertThat(rig.leader.heartbeats.getLast().leaderThrottledMs()).isEqualTo(8_000);
        rig.time.nowMs += 1_500;
        rig.work();
        assertThat(rig.leader.heartbeats.getLast().leaderThrottledMs()).isZero();
    }

    @Test
    void aFollowerThatKeepsItWaitingIsNamed() {
        rig.log.silentFollowers = List.of("kafka-2:9092");
        rig.time.nowMs = INTERVAL_MS;
        rig.work();
        assertThat(rig.leader.heartbeats.getLast().problems())
                .anyMatch(problem -> problem.text().contains("waits for the broker at kafka-2:9092"));
    }

    @Test
    void soIsADeadBrokerThatKeepsABridgeWaiting() {
        rig.log.awaitedDead = List.of(new DeadReplica("orders", 2));
        rig.time.nowMs = INTERVAL_MS;
        rig.work();
        assertThat(rig.leader.heartbeats.getLast().problems())
                .anyMatch(problem -> problem.text().startsWith("the bridge of orders waits for broker 2"));
    }

    @Test
    void timeForWhichTheThreadWasHeldUpIsNotBlamedOnTheLog() {
        rig.work();
        rig.log.cutOff();
        rig.time.nowMs = 20 * INTERVAL_MS;
        rig.work();
        assertThat(rig.leader.heartbeats.getLast().logStalledMs()).isBetween(INTERVAL_MS, 2 * INTERVAL_MS);
    }

    @Test
    void norAreTheTenLongCyclesThatARequestMayNeed() {
        rig.work();
        rig.log.cutOff();
        rig.state.onCycle = () -> rig.time.nowMs += 2 * INTERVAL_MS;
        for (int cycle = 0; cycle < 10; cycle++) {
            rig.worker.doWork();
        }
        assertThat(rig.leader.heartbeats.getLast().logStalledMs()).isLessThan(1_000);

        rig.work();
        assertThat(rig.leader.heartbeats.getLast().logStalledMs()).isGreaterThan(2_000);
    }
}
