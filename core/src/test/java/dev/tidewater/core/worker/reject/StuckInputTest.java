package dev.tidewater.core.worker.reject;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInput.Phase;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.internal.guard.InputId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What a worker does at an input that has hung in earlier processes.
class StuckInputTest {
    private static final long TIME_MS = 10;
    private static final long HOUR_MS = 3_600_000;
    /// The event at offset 0 of lane 0.
    private static final InputId FIRST = InputId.of(
            TIME_MS,
            ByteBuffer.allocate(1 + 2 * Integer.BYTES + Long.BYTES)
                    .put((byte) 1)
                    .array());

    private final List<String> calls = new ArrayList<>();
    private WorkerRig rig = new WorkerRig(new Echo());
    private long processes = 10;

    @Test
    void theOwnerTriesItOnceMoreAndSaysThatItHasPassed() {
        hang(0);
        hang(0);
        own();

        assertThat(rig.values("out")).containsExactly("first", "next");
        assertThat(phase()).isEqualTo(Phase.PASSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Formats.THIRD, Formats.FOURTH, Formats.FIFTH})
    void aParkedInputIsNeitherRunNorRejectedNorAReasonToMoveItsBin(int format) {
        rig = new WorkerRig(new Echo(), format);
        park();
        own();

        assertThat(calls).isEmpty();
        assertThat(rig.values("echo.rejects")).isEmpty();
        assertThat(rig.leader.heartbeats.getLast().problems())
                .allMatch(problem -> problem.bins().isEmpty());
        assertThat(phase()).isEqualTo(Phase.PARKED);
    }

    @Test
    void anInputThatHungOnlyOnTheTwoWorkersOfOneSickMachineGivesItsOutputAfterRetry() {
        park();
        own();
        order(new LedgerRecord.Retry(1, FIRST, 20_000));

        assertThat(rig.values("out")).containsExactly("first", "next");
        assertThat(rig.values("echo.rejects")).isEmpty();
    }

    @Test
    void skipRejectsItWithoutACall() {
        park();
        own();
        order(new LedgerRecord.Skip(1, FIRST, false));

        assertThat(calls).containsExactly("next");
        assertThat(rig.values("out")).containsExactly("next");
        assertThat(rig.values("echo.rejects")).containsExactly("first");
        assertThat(rig.decisions()).singleElement().extracting(Rejection::stack).isEqualTo("Job.read");
        assertThat(rig.stuck().all()).isEmpty();
    }

    @Test
    void aDeposedLeadersOrdersDoNothing() {
        park();
        own();
        rig.record(new LedgerRecord.Term(2));
        order(new LedgerRecord.Skip(1, FIRST, false));
        order(new LedgerRecord.Retry(1, FIRST, 20_000));

        assertThat(phase()).isEqualTo(Phase.PARKED);
    }

    @Test
    void lateNewsOfAnEarlierTryDoesNotUndoARetry() {
        park();
        rig.record(new LedgerRecord.Retry(1, FIRST, 20_000));
        hang(1);
        own();

        assertThat(rig.values("out")).containsExactly("first", "next");
    }

    @Test
    void anInputWhoseOutputWasSentIsNotSkippedAndCostsNoFurtherTry() {
        park();
        rig.record(new LedgerRecord.Skip(1, FIRST, false));
        follow();
        rig.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Fenced(OTHER.id(), List.of(0L, 0L)));
        rig.record(new LedgerRecord.Scanned(2, BIN, List.of(new Cut(0, List.of(0L, 1L, 0L), List.of(0, 0, 0))), true));
        send();

        assertThat(calls).isEmpty();
        assertThat(rig.decisions()).isEmpty();
        assertThat(phase()).isEqualTo(Phase.COUNTED_ON);
    }

    @Test
    void aFollowerLeavesTheSecondTryToTheOwner() {
        hang(0);
        follow();
        send();

        assertThat(calls).isEmpty();
    }

    @Test
    void aMoveDoesNotWaitForItsDestinationToGetPastAParkedInput() {
        park();
        follow();
        rig.await(BIN);
        send();

        assertThat(rig.leader.heartbeats.getLast().followed().getFirst().ready())
                .isEqualTo(BIN);
    }

    @Test
    void aFollowerThatStandsAtAnInputWhichItsOwnerHasPassedIsNotWarm() {
        hang(0);
        follow();
        rig.await(BIN);
        send();
        WorkerRig owner = new WorkerRig(new Echo(), OTHER, rig.topics);
        owner.work();
        owner.pass(HOUR_MS);
        rig.time.wallMs += HOUR_MS;
        rig.pass(HOUR_MS);

        assertThat(phase()).isEqualTo(Phase.PASSED);
        var followed = rig.leader.heartbeats.getLast().followed().getFirst();
        assertThat(followed.warm().union(followed.ready()).isEmpty()).isTrue();
    }

    @Test
    void aParkedBinMakesItsStageLateAndNotItsWriter() {
        park();
        own();
        rig.time.wallMs += HOUR_MS;
        rig.pass(4_000);

        assertThat(rig.leader.loads.getLast().lagMs()).isZero();
        assertThat(rig.leader.loads.getLast().wholeLagMs()).isBetween(HOUR_MS, HOUR_MS + TIME_MS);
    }

    private void park() {
        hang(0);
        hang(1);
    }

    private void hang(int attempt) {
        Writer writer = new Writer(++processes, "sick-" + attempt, 0);
        HungCall.Symptom symptom = new HungCall.Symptom("it waited", "Job.read");
        rig.record(new LedgerRecord.Hung(new HungCall(writer, TIME_MS, 0, TIME_MS, FIRST, 0, null, attempt, symptom)));
    }

    private void own() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        send();
    }

    private void follow() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
    }

    private void order(LedgerRecord order) {
        rig.record(order);
        rig.pass(10_000);
    }

    private Phase phase() {
        return rig.stuck().all().getFirst().phase();
    }

    private void send() {
        rig.time.wallMs = TIME_MS;
        for (String value : List.of("first", "next")) {
            rig.log
                    .appender(rig.layout.stage(0).partition(0))
                    .append(Slice.of("key".getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
        }
        rig.work();
        rig.pass(HOUR_MS);
    }

    private final class Echo implements Job {
        @Override
        public String name() {
            return "echo";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .filter(calls::add)
                    .sink("out", Codecs.strings());
        }
    }
}
