package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportedHeadwayTest {
    private static final int KEYS = 10_000;
    private static final long CLOSING_MS = 500;

    private final WorkerRig rig = new WorkerRig(new Ringing());

    /// Its standby fires them at once, and the difference would get the owner demoted.
    @Test
    void timersThatAnOwnerPutsOffForItsEventsAreNoDelay() {
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(1, KEYS);
        rig.pass(400);
        rig.append(CLOSING_MS - 100, 1);
        rig.pass(400);
        rig.append(CLOSING_MS + 400, 1);
        while (rig.values("echoes").size() < KEYS + 2) {
            rig.worker.doWork();
        }
        rig.time.nowMs += WorkerSettings.DEFAULT.heartbeatMs();
        rig.worker.doWork();

        assertThat(rig.values("rings")).hasSizeLessThan(KEYS);
        assertThat(rig.leader.headway.getLast().ownedMs()).isEqualTo(CLOSING_MS + 400);
    }

    /// Only an owner has some kinds of upkeep, and their long cycles say nothing about its machine.
    @ParameterizedTest
    @CsvSource({"0, 0", "2, 10", "36, 40"})
    void longCyclesArePausesOnlyAsFarAsTheThreadDidNotRun(long offMsPerCycle, long pauseMs) {
        rig.work();
        for (int cycle = 0; cycle < 20; cycle++) {
            rig.time.nowMs += 40;
            rig.time.offMs += offMsPerCycle;
            rig.worker.doWork();
        }
        assertThat(rig.leader.pausesMs.getLast()).isEqualTo(pauseMs);
    }

    private static final class Ringing extends EchoAndRing {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            if (context.timeMs() == 1) {
                context.setTimer(CLOSING_MS, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<byte[], Long> context) {
            context.emit(CLOSING_MS);
        }
    }
}
