package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyInspectorTest {
    private static final byte[] KEY = "truck".getBytes(UTF_8);

    private static final class Counter implements Job, KeyedFunction<String, String, Long> {
        private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        @Override
        public String name() {
            return "counter";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("count", this)
                    .sink("out", Codecs.longs());
        }

        @Override
        public List<State> states() {
            return List.of(COUNT);
        }

        @Override
        public void onEvent(String value, Context<String, Long> context) {
            context.put(COUNT, Objects.requireNonNullElse(context.get(COUNT), 0L) + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAnswerWaitsUntilTheBinHasAppliedAllEarlierInput(boolean isLeaderDeposed) {
        WorkerRig rig = new WorkerRig(new Counter());
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.work();
        rig.time.wallMs = 10;
        for (int event = 0; event < 5_000; event++) {
            rig.log.appender(rig.layout.stage(0).partition(0)).append(Slice.of(KEY), Slice.of(KEY));
        }
        if (isLeaderDeposed) {
            rig.log.deposed.put(rig.layout.stage(0).partition(0), 100);
        }

        rig.leader.messages.add(
                new CoordinatorMessage.Inspect(1, 0, Base64.getEncoder().encodeToString(KEY)));
        rig.pass(400);

        assertThat(rig.leader.keyStates).singleElement().satisfies(answer -> {
            assertThat(answer.values()).containsValue("5000");
            assertThat(answer.timeMs()).isEqualTo(10);
        });
    }
}
