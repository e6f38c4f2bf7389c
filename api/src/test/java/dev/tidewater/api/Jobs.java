package dev.tidewater.api;

import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphShape;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// Defines small jobs around one codec.
final class Jobs {
    static final Codec<String> TEXT = Codecs.strings();

    private record Holding(List<State> states) implements KeyedFunction<String, String, String> {
        @Override
        public void onEvent(String value, Context<String, String> context) {}
    }

    private Jobs() {}

    static Graph graph(Consumer<Flow> definition) {
        return Flow.graphOf(job(definition), Map.of());
    }

    static Graph ofFirstFormat(Consumer<Flow> definition) {
        return Flow.graphOfFirstFormat(job(definition), Map.of());
    }

    private static Job job(Consumer<Flow> definition) {
        return new Job() {
            @Override
            public String name() {
                return "job";
            }

            @Override
            public void define(Flow flow, Params params) {
                definition.accept(flow);
            }
        };
    }

    static KeyedStream<String, String> in(Flow flow) {
        return flow.source("in", TEXT, TEXT);
    }

    static Graph holding(State state, TimeToLive... lives) {
        return graph(keeping(state, lives));
    }

    static Consumer<Flow> keeping(State state, TimeToLive... lives) {
        return flow -> in(flow).process("p", new Holding(List.of(state)), lives);
    }

    static Graph holding(Codec<?> codec) {
        return holding(new ValueState<>("s", codec));
    }

    static List<String> obstacles(Graph old, Graph next) {
        return GraphShape.of(old).obstaclesTo(GraphShape.of(next));
    }
}
