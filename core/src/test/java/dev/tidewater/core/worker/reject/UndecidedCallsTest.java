package dev.tidewater.core.worker.reject;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.internal.guard.Limits;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// What calls that do not end still cost.
class UndecidedCallsTest {
    private static final long TIME_MS = 10;

    private final Echo job = new Echo();
    private WorkerRig rig = new WorkerRig(job);

    @Test
    @KnownBug(id = "K1-38", failsWith = "the time spent in hangs")
    void fiveInputsThatHangHoldTheirThreadForThirtySecondsAtMost() {
        Duration untilParked = Limits.USUAL.time().plus(Limits.GENEROUS.time());

        assertThat(untilParked.multipliedBy(5))
                .as("the time spent in hangs")
                .isLessThanOrEqualTo(Duration.ofSeconds(30));
    }

    @Test
    @KnownBug(id = "K2-29", failsWith = "the standby's calls")
    void aStandbyStaysOutOfACallThatItsOwnerMayStillBeIn() {
        follow();
        rig.await(BinSet.EMPTY);
        send("hangs");
        rig.pass(1_000);

        assertThat(job.calls).as("the standby's calls").isEmpty();
    }

    private void follow() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
    }

    private void send(String... values) {
        rig.time.wallMs = TIME_MS;
        for (String value : values) {
            rig.log
                    .appender(rig.layout.stage(0).partition(0))
                    .append(Slice.of("key".getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
        }
        rig.work();
    }

    private static final class Echo implements Job, KeyedFunction<String, String, String> {
        final List<String> calls = new ArrayList<>();
        Runnable onCall = () -> {};

        @Override
        public String name() {
            return "echo";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("echo", this)
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            calls.add(value);
            onCall.run();
            context.emit(value);
        }
    }
}
