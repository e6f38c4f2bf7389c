package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphShape;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    private record TestJob(String name, BiConsumer<Flow, Params> definition) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            definition.accept(flow, params);
        }
    }

    private record Holding(List<State> states) implements KeyedFunction<String, String, String> {
        Holding(State... states) {
            this(List.of(states));
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {}
    }

    @Test
    void jobsThatCouldNotRunAreRefused() {
        refused("is empty", _ -> {});
        refused("topic name 'a b'", flow -> in(flow).sink("a b", TEXT));
        refused("topic name '..'", flow -> in(flow).sink("..", TEXT));
        refused("clashes with source 'in'", flow -> in(flow).sink("in", TEXT));
        refused("Tidewater's own topic", flow -> in(flow).sink("job.rejects", TEXT));
        refused(
                "clashes with bridged topic",
                flow -> flow.bridge("theirs", TEXT, TEXT).sink("theirs", TEXT));
        refused("sink 'a_b' clashes with sink 'a.b'", flow -> {
            KeyedStream<String, String> in = in(flow);
            List.of("a.b", "a_b").forEach(topic -> in.sink(topic, TEXT));
        });
        refused(
                "job.exchange.x",
                flow -> in(flow).keyBy("x", v -> v, TEXT, TEXT).keyBy("x", v -> v, TEXT, TEXT));
        refused("two operators", flow -> in(flow).process("p", new Holding()).process("p", new Holding()));
        refused("two states", flow -> in(flow).process("p", new Holding(COUNT, COUNT)));
        refused("missing from", flow -> in(flow).process("p", new Holding(), COUNT.expiresAfter(Duration.ofDays(1))));
        refused("whole milliseconds", _ -> Windows.tumbling(Duration.ZERO));
        refused("1 to 1000 times", _ -> Windows.sliding(Duration.ofDays(1), Duration.ofSeconds(1)));
    }

    @Test
    void parametersAreParsed() {
        Params params = new Params(Map.of("a", "250ms", "b", "2h", "c", "-7", "d", "0.5"));
        assertThat(params.duration("a", Duration.ZERO)).hasMillis(250);
        assertThat(params.duration("b", Duration.ZERO)).hasHours(2);
        assertThat(params.integer("c", 0)).isEqualTo(-7);
        assertThat(params.decimal("d", 0)).isEqualTo(0.5);
        assertThat(params.integer("e", 3)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "10", "0s", "-1s", "1.5s", "1 s", "9223372036854775807d"})
    void aBadDurationIsNamed(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Params(Map.of("window", text)).duration("window", Duration.ZERO))
                .withMessageContaining("parameter 'window' is '" + text + "'");
    }

    @Test
    void anUnknownParameterIsRefused() {
        Job job = new TestJob("job", (flow, params) -> flow.source(params.text("topic", "in"), TEXT, TEXT));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Flow.graphOf(job, Map.of("topc", "x")))
                .withMessage("the job has no parameter 'topc'; it takes topic");
    }

    @Test
    void aNewVersionMayAddStateAndChangeLogic() {
        assertThat(obstacles(flow -> in(flow).process("p", new Holding(COUNT, new ValueState<>("more", TEXT)))
                        .map(String::length)
                        .sink("out", Codecs.ints())))
                .isEmpty();
    }

    @Test
    void whatWouldLoseStateIsExplained() {
        explained(
                "type of state 'count' of operator 'p' changed from long to string",
                flow -> in(flow).process("p", new Holding(new ValueState<>("count", TEXT)))
                        .sink("out", TEXT));
        explained(
                "state 'count' of operator 'p' is gone",
                flow -> in(flow).process("p", new Holding()).sink("out", TEXT));
        explained(
                "operator 'p' is gone",
                flow -> in(flow).process("q", new Holding(COUNT)).sink("out", TEXT));
        explained(
                "operator 'p' is gone from source in",
                flow -> in(flow).keyBy("x", v -> v, TEXT, TEXT).process("p", new Holding(COUNT)));
    }

    @Test
    void aShapeSurvivesJson() throws IOException {
        GraphShape shape = GraphShape.of(
                graph(flow -> in(flow).keyBy("x", v -> v, TEXT, TEXT).process("p", new Holding(COUNT))));
        ObjectMapper json = new ObjectMapper();
        assertThat(json.readValue(json.writeValueAsString(shape), GraphShape.class))
                .isEqualTo(shape);
    }

    private static void explained(String reason, Consumer<Flow> next) {
        assertThat(obstacles(next)).singleElement().asString().contains(reason);
    }

    private static List<String> obstacles(Consumer<Flow> next) {
        Graph old = graph(flow -> in(flow).process("p", new Holding(COUNT)).sink("out", TEXT));
        return GraphShape.of(old).obstaclesTo(GraphShape.of(graph(next)));
    }

    private static KeyedStream<String, String> in(Flow flow) {
        return flow.source("in", TEXT, TEXT);
    }

    private static Graph graph(Consumer<Flow> definition) {
        return Flow.graphOf(new TestJob("job", (flow, _) -> definition.accept(flow)), Map.of());
    }

    private static void refused(String reason, Consumer<Flow> definition) {
        assertThatIllegalArgumentException().isThrownBy(() -> graph(definition)).withMessageContaining(reason);
    }
}
