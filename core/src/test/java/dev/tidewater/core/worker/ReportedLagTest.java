package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage.Load;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Operators see all lateness, but only that which a writer causes makes it overloaded.
class ReportedLagTest {
    private static final LaneId LATER = new LaneId(1, 0);
    private static final long CALL_MS = 5;

    private final WorkerRig rig = new WorkerRig(new SlowLaterStage());

    private final class SlowLaterStage implements Job {
        @Override
        public String name() {
            return "slow";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .map(value -> {
                        elapse(CALL_MS);
                        return value;
                    })
                    .sink("out", Codecs.strings());
        }
    }

    @BeforeEach
    void ownBothStages() {
        rig.leader.messages.add(new CoordinatorMessage.Directions(
                1, List.of(LANE, LATER), false, 0, 0, 0, null, null, null, null, null));
        rig.assign(1, SELF, Tenure.AT_ONCE);
        Appender ledger = rig.log.appender(rig.layout.ledger(LATER));
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(ledger, new LedgerRecord.Assign(1, BIN, new Tenure(1, SELF, Tenure.AT_ONCE), null));
        rig.pass(100);
    }

    @Test
    void aSourceThatWaitsForOthersIsLateButKeepsUp() {
        rig.append(1_000, 0);
        append(new Control.Await(), LANE);
        rig.append(2_000, 1);
        run(6_000);

        assertThat(rig.leader.loads).map(Load::lagMs).containsOnly(0L);
        assertThat(rig.leader.loads.getLast().wholeLagMs()).isBetween(5_000L, 6_000L);
    }

    @Test
    void heldEventsAreLoadOnceTheyAreApplied() {
        rig.append(1_000, 0);
        append(new Control.Await(), LANE);
        rig.append(2_000, 50);
        run(3_000);
        assertThat(rig.leader.loads).map(Load::eventsPerSecond).containsOnly(0.0);

        append(new Control.Frontier(2_001), LANE);
        run(3_000);
        assertThat(rig.leader.loads).map(Load::eventsPerSecond).containsOnlyOnce(50.0);
    }

    @Test
    void aLaterStageThatWaitsForItsSendersIsLateButKeepsUp() {
        rig.append(2_000, 1);
        run(6_000);

        assertThat(rig.leader.loads).map(Load::lagMs).containsOnly(0L);
        assertThat(rig.leader.loads.getLast().wholeLagMs()).isBetween(5_000L, 6_000L);
    }

    @Test
    void aLaterStageThatCannotKeepUpLagsUntilItHas() {
        for (long timeMs = 1_000; timeMs < 2_000; timeMs++) {
            rig.append(timeMs, 2);
        }
        rig.work();
        append(new Control.Frontier(2_000), LATER);
        run(6_000);

        // It has applied about 0.6 s of the input in 6 s, and its last report is up to a second old.
        Load load = rig.leader.loads.getLast();
        assertThat(load.lagMs()).isBetween(5_000L, 7_000L);
        assertThat(load.stageLagsMs()).containsEntry(0, 0L).containsEntry(1, load.lagMs());

        run(8_000);
        assertThat(rig.values("out")).hasSize(2_000);
        assertThat(rig.leader.loads.getLast().wholeLagMs()).isZero();
    }

    @Test
    void aCrowdOfOneMillisecondIsLateAtOnceAndAnOverloadOnlyAfterTenSeconds() {
        rig.append(1_000, 4_000);
        rig.work();
        append(new Control.Frontier(1_001), LATER);
        run(6_000);
        assertThat(rig.leader.loads.getLast().lagMs()).isZero();
        assertThat(rig.leader.loads.getLast().wholeLagMs()).isGreaterThan(4_000);

        run(7_000);
        assertThat(rig.leader.loads.getLast().lagMs()).isGreaterThan(10_000);
    }

    /// A table's first rows count at 2 ms, and each sets a timer for the next millisecond. A job's own may be later.
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 86_400_002})
    void workThatFollowsFromAFirstLoadLagsByTheTimeThatItHasTaken(long dueMs) {
        rig.append(dueMs, 4_000);
        rig.work();
        rig.time.wallMs = 1_800_000_000_000L;
        append(new Control.Frontier(rig.time.wallMs), LATER);
        run(6_000);

        assertThat(rig.leader.loads.getLast().wholeLagMs()).isBetween(4_000L, 7_000L);
    }

    private void append(Control control, LaneId lane) {
        Appender appender = rig.log.appender(rig.layout.stage(lane.stage()).partition(0));
        control.appendTo(appender, new Signer(rig.layout.spec()), lane);
    }

    private void run(long ms) {
        for (long endMs = rig.time.nowMs + ms; rig.time.nowMs < endMs; elapse(1)) {
            rig.worker.doWork();
        }
    }

    private void elapse(long ms) {
        rig.time.nowMs += ms;
        rig.time.wallMs += ms;
    }

    @Test
    void inputBehindAnOpenTransactionIsLateAndNamed() {
        rig.log.withheldMs = Map.of(rig.layout.stage(0).partition(0), 45_000L);
        run(3_000);

        assertThat(rig.leader.loads.getLast().lagMs()).isZero();
        assertThat(rig.leader.loads.getLast().stageLagsMs()).containsEntry(0, 45_000L);
        assertThat(rig.problems()).singleElement().asString().contains("open transaction", "in-0");
    }
}
