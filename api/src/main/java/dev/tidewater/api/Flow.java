package dev.tidewater.api;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/// Collects a job's operators.
public final class Flow {
    private final List<Node> nodes = new ArrayList<>();

    private Flow() {}

    /// Runs a job's definition and returns its operators.
    public static Graph graphOf(Job job, Map<String, String> params) {
        Flow flow = new Flow();
        job.define(flow, new Params(params));
        return new Graph(job.name(), List.copyOf(flow.nodes));
    }

    /// Reads a topic that Tidewater creates, keyed by each record's own key.
    public <K, V> KeyedStream<K, V> source(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return add(id -> new Node.Source(id, topic, null, erase(keyCodec), erase(valueCodec)));
    }

    <K, V> KeyedStream<K, V> add(IntFunction<Node> withId) {
        Node node = withId.apply(nodes.size());
        nodes.add(node);
        return new KeyedStream<>(this, node.id());
    }

    /// The builder's signatures have checked the types, so the graph can do without them.
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    static <T> T erase(Object typed) {
        return (T) typed;
    }
}
