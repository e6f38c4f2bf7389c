package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportedLoadTest {
    private final WorkerRig rig = new WorkerRig(new Echo());

    @Test
    void whatAFollowerHasReplayedIsNotItsLoad() {
        WorkerRig owner = new WorkerRig(new Echo(), OTHER, rig.topics);
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.append(10, 500);
        owner.pass(100);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
        rig.pass(400);
        rig.assign(2, SELF, Tenure.AT_ONCE);
        owner.time.wallMs = 20;
        owner.pass(4_000);
        rig.pass(100);
        rig.append(30, 7);
        rig.pass(2_000);

        assertThat(rig.values("out")).hasSize(507);
        assertThat(rig.leader.loads)
                .anyMatch(load -> load.eventsPerSecond() > 0)
                .allMatch(load -> load.eventsPerSecond() <= 7);
    }

    @Test
    void aThreadThatWasHeldUpDoesNotTakeItselfToBeLevel() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.append(10, 1);
        rig.pass(2_000);
        assertThat(rig.leader.loads.getLast().lagMs()).isZero();

        rig.time.nowMs += 6_000;
        rig.work();
        assertThat(rig.leader.loads.getLast().lagMs()).isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void aJobThatRejectsEveryInputIsNotHealthy() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        for (int second = 1; second <= 60; second++) {
            rig.time.wallMs = second * 1_000L;
            rig.log.appender(rig.layout.stage(0).partition(0)).append(new Slice(), Slice.of(new byte[1]));
            rig.pass(1_000);
        }

        assertThat(rig.values(rig.layout.graph().rejectsTopic())).hasSize(60);
        assertThat(rig.problems().toString()).contains("its last 60 inputs were all rejected");

        rig.append(61_000, 1);
        rig.pass(1_000);
        assertThat(rig.problems()).isEmpty();
    }

    @Test
    void timersThatSucceedDoNotHideIt() {
        WorkerRig beating = new WorkerRig(new Beating());
        beating.assign(1, SELF, Tenure.AT_ONCE);
        beating.append(10, 1);
        for (int second = 1; second <= 30; second++) {
            beating.time.wallMs = second * 1_000L;
            beating.log
                    .appender(beating.layout.stage(0).partition(0))
                    .append(Slice.of(new byte[1]), Slice.of(new byte[1]));
            beating.pass(1_000);
        }

        assertThat(beating.values("rings")).hasSize(30);
        assertThat(beating.problems().toString()).contains("its last 30 inputs were all rejected");

        beating.append(31_000, 1);
        beating.pass(1_000);
        assertThat(beating.problems()).isEmpty();
    }

    /// It rejects values of one byte. Any other starts a timer that rings every second.
    private static final class Beating extends EchoAndRing {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            if (value.length == 1) {
                throw new IllegalArgumentException("malformed");
            }
            context.setTimer(context.timeMs() + 500, 0);
        }

        @Override
        public void onTimer(long tag, Context<byte[], Long> context) {
            context.emit(context.timeMs());
            context.setTimer(context.timeMs() + 1_000, 0);
        }
    }
}
