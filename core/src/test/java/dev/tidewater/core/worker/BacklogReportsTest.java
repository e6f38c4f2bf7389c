package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage.Frontier;
import org.junit.jupiter.api.Test;

class BacklogReportsTest {
    private record Rekeying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aBacklogStillReportsItsFrontiersButNotInEveryCycle() {
        WorkerRig rig = new WorkerRig(new Rekeying("job"));
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.pass(100);
        for (long timeMs = 1_000; timeMs < 14_000; timeMs++) {
            rig.append(timeMs, 100);
        }
        rig.time.wallMs = 600_000;
        rig.leader.frontiers.clear();

        for (long laterMs : new long[] {200, 199, 1}) {
            rig.time.nowMs += laterMs;
            rig.worker.doWork();
        }

        assertThat(rig.leader.frontiers)
                .filteredOn(frontier -> frontier.exchange() == 1)
                .map(Frontier::timeMs)
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allMatch(timeMs -> timeMs < 13_999);
    }
}
