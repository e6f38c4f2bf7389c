package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Side;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.CoordinatorMessage.Hedge;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputGuardsTest {
    private final WorkerRig rig = new WorkerRig(new Merging());

    @BeforeEach
    void confirmTheLease() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.work();
        assertThat(maySend()).isFalse();
        rig.work();
        assertThat(maySend()).isTrue();
    }

    @Test
    void aWriterThatWakesAfterItsEvictionSendsNothingToAnExchange() {
        rig.record(new LedgerRecord.Evicted(1, SELF.id(), "silent"));
        rig.time.nowMs += Lease.TERM_MS;
        assertThat(maySend()).isFalse();
        rig.work();
        assertThat(maySend()).isFalse();
    }

    @Test
    void aLaneWhoseLedgerIsStillBeingReadHoldsUpNoOther() {
        LaneId joined = new LaneId(1, 0);
        for (int term = 1; term < 500; term++) {
            LedgerCodec.append(rig.log.appender(rig.layout.ledger(joined)), new LedgerRecord.Term(term));
        }
        rig.leader.messages.add(new CoordinatorMessage.Directions(
                1, List.of(LANE, joined), false, 0, 0, 0, null, null, null, null, null));
        rig.worker.doWork();

        assertThat(maySend()).isTrue();
    }

    /// An overloaded owner's duty cycles take 60 ms, and its three standbys each claim a hedge whenever they are
    /// called.
    @Test
    void standbysThatHedgeDoNotCostABusyOwnerItsLease() {
        assertThat(shutCycles(3))
                .as("the cycles in which its exchange was shut")
                .isZero();
    }

    @Test
    void longCyclesAloneCostItNoLease() {
        assertThat(shutCycles(0)).isZero();
    }

    private int shutCycles(int standbys) {
        List<Writer> hedgers = IntStream.range(0, standbys)
                .mapToObj(i -> new Writer(10 + i, "standby-" + i, 0))
                .toList();
        hedgers.forEach(hedger -> rig.record(new LedgerRecord.Follow(1, BIN, hedger)));
        int shut = 0;
        for (int cycle = 0; cycle < 200; cycle++) {
            for (long ms = 0; ms < 60; ms += Hedge.REPEAT_MS) {
                long nowMs = rig.time.nowMs += Hedge.REPEAT_MS;
                hedgers.forEach(hedger ->
                        rig.record(new LedgerRecord.Hedged(hedger.id(), 0, BIN, nowMs, nowMs, List.of(), List.of())));
            }
            rig.worker.doWork();
            shut += maySend() ? 0 : 1;
        }
        return shut;
    }

    private boolean maySend() {
        return requireNonNull(rig.log.gates.get(rig.layout.stage(2).partition(0)))
                .test(Integer.MAX_VALUE * 1_000L);
    }

    private static final class Merging implements Job {
        @Override
        public String name() {
            return "merging";
        }

        @Override
        public void define(Flow flow, Params params) {
            Side<String, String> left = side(flow, "left");
            Side<String, String> right = side(flow, "right");
            flow.merge("both", Codecs.strings(), left, right)
                    .map(Object::toString)
                    .sink("out", Codecs.strings());
        }

        private static Side<String, String> side(Flow flow, String topic) {
            return flow.source(topic, Codecs.strings(), Codecs.strings()).by(value -> value, Codecs.strings());
        }
    }
}
