package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Partition;
import org.junit.jupiter.api.Test;

class SlowCallsTest {
    private static final int EVENTS = 2_000;
    private static final Partition OUT = new Partition("out", 0);

    private final WorkerRig rig = new WorkerRig(new Slow());

    /// What each event takes by the rig's clock.
    private long eventMs;

    private final class Slow implements Job {
        @Override
        public String name() {
            return "slow";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .map(value -> {
                        rig.time.nowMs += eventMs;
                        return value;
                    })
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aBacklogOfSlowEventsHoldsUpNoHeartbeat() {
        eventMs = 6;
        assertThat(longestCycleMs()).isLessThan(300);
    }

    /// A lease is asked for, answered and used in different duty cycles.
    @Test
    void aBacklogOfVerySlowEventsLeavesTimeToUseALease() {
        eventMs = 150;
        assertThat(4 * longestCycleMs()).as("four duty cycles").isLessThan(Lease.TERM_MS);
    }

    private long longestCycleMs() {
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.work();
        rig.append(10, EVENTS);

        long longestMs = 0;
        for (int cycle = 0; cycle < 100 * EVENTS && rig.topics.of(OUT).size() < EVENTS; cycle++) {
            long startMs = ++rig.time.nowMs;
            rig.worker.doWork();
            longestMs = Math.max(longestMs, rig.time.nowMs - startMs);
        }
        assertThat(rig.values("out")).hasSize(EVENTS);
        return longestMs;
    }
}
