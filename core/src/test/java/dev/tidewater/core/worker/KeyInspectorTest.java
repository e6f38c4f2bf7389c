package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.TimeToLive;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage.KeyState;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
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

        ask(rig, 0, false);
        rig.pass(400);

        assertThat(rig.leader.keyStates).singleElement().satisfies(answer -> {
            assertThat(answer.values()).containsValue("5000");
            assertThat(answer.timeMs()).isEqualTo(10);
        });
    }

    private record Defined(String name, Consumer<Flow> graph) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            graph.accept(flow);
        }
    }

    private static KeyedStream<String, String> source(Flow flow) {
        return flow.source("in", Codecs.strings(), Codecs.strings());
    }

    private static WorkerRig owning(Job job) {
        WorkerRig rig = new WorkerRig(
                job,
                WorkerRig.SELF,
                new MemoryLog.Topics(),
                new JobSpec(1, 1, 1, 1, "secret", Map.of("other", List.of(0L))));
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.work();
        return rig;
    }

    private static void send(WorkerRig rig, long timeMs) {
        rig.time.wallMs = timeMs;
        rig.log.appender(rig.layout.stage(0).partition(0)).append(Slice.of(KEY), Slice.of(KEY));
    }

    private static void ask(WorkerRig rig, int stage, boolean isJobOver) {
        rig.leader.messages.add(
                new CoordinatorMessage.Inspect(1, stage, Base64.getEncoder().encodeToString(KEY), isJobOver));
    }

    @Test
    void aStateWithATimeToLiveIsShownUntilItExpires() {
        TimeToLive life = Counter.COUNT.expiresAfter(Duration.ofSeconds(1));
        WorkerRig rig = owning(new Defined(
                "job",
                flow -> source(flow).process("count", new Counter(), life).sink("out", Codecs.longs())));

        send(rig, 10);
        ask(rig, 0, false);
        rig.pass(400);
        rig.append(2_000, 1);
        ask(rig, 0, false);
        rig.pass(400);

        assertThat(rig.leader.keyStates).map(KeyState::values).containsExactly(Map.of("count/count", "1"), Map.of());
    }

    @Test
    void aLaterStageWaitsForItsInputBesideABridgeThatDoesNotFeedIt() {
        WorkerRig rig = owning(new Defined("job", flow -> {
            source(flow)
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .process("count", new Counter())
                    .sink("out", Codecs.longs());
            flow.bridge("other", Codecs.strings(), Codecs.strings(), BridgeTime.arrival())
                    .sink("copies", Codecs.strings());
        }));
        Stage stage = rig.layout.stages().stream()
                .filter(each -> each.kind() == Stage.Kind.EXCHANGE)
                .findFirst()
                .orElseThrow();
        LaneId later = new LaneId(stage.index(), 0);
        rig.leader.messages.add(new CoordinatorMessage.Directions(
                1, List.of(WorkerRig.LANE, later), false, 0, 0, 0, null, null, null, null, null));
        Appender ledger = rig.log.appender(rig.layout.ledger(later));
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(
                ledger, new LedgerRecord.Assign(1, WorkerRig.BIN, new Tenure(1, WorkerRig.SELF, Tenure.AT_ONCE), null));
        send(rig, 10);
        rig.pass(400);

        ask(rig, stage.index(), false);
        rig.pass(400);
        new Control.Frontier(100).appendTo(rig.log.appender(stage.partition(0)), new Signer(rig.layout.spec()), later);
        rig.pass(400);

        assertThat(rig.leader.keyStates).map(KeyState::values).containsExactly(Map.of("count/count", "1"));
    }

    @Test
    void aBinThatHasStoppedAnswersOnlyOnceTheJobIsOver() {
        WorkerRig rig = owning(new Counter());
        rig.record(new LedgerRecord.SaveOrdered(1, new SaveOrder(1, 15, SaveOrder.RESIZE + "2", true)));
        rig.work();
        send(rig, 10);
        send(rig, 20);
        rig.pass(400);

        ask(rig, 0, false);
        rig.pass(400);
        assertThat(rig.leader.keyStates).isEmpty();

        ask(rig, 0, true);
        rig.pass(400);
        assertThat(rig.leader.keyStates).map(KeyState::values).containsExactly(Map.of("count/count", "1"));
    }

    @Test
    void anIdleLaneGivesNoAnswerFromBeforeTheQuestion() {
        WorkerRig rig = owning(new Counter());
        send(rig, 10);
        rig.pass(400);
        rig.time.wallMs = 2_000;

        ask(rig, 0, false);
        rig.pass(400);
        rig.time.wallMs = 2_400;
        rig.pass(400);

        assertThat(rig.leader.keyStates).map(KeyState::timeMs).containsExactly(2_400L);
    }
}
