package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Tenure;
import org.junit.jupiter.api.Test;

class SlowCallsTest {
    private static final int EVENTS = 2_000;

    private final WorkerRig rig = new WorkerRig(new Slow());

    /// Each event takes 6 ms by the rig's clock.
    private final class Slow implements Job {
        @Override
        public String name() {
            return "slow";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .map(value -> {
                        rig.time.nowMs += 6;
                        return value;
                    })
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aBacklogOfSlowEventsHoldsUpNoHeartbeat() {
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.work();
        rig.append(10, EVENTS);

        for (int cycle = 0; cycle < EVENTS; cycle++) {
            long startMs = rig.time.nowMs;
            rig.worker.doWork();
            assertThat(rig.time.nowMs - startMs)
                    .as("one lane's share of a duty cycle")
                    .isLessThan(300);
        }
        assertThat(rig.values("out")).hasSize(EVENTS);
    }
}
