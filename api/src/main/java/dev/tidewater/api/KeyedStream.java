package dev.tidewater.api;

import static dev.tidewater.api.Flow.erase;

import dev.tidewater.api.graph.Node;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Values, each with a key and a logical time. A stream may feed any number of operators.
public final class KeyedStream<K, V> {
    private final Flow flow;
    private final int node;

    KeyedStream(Flow flow, int node) {
        this.flow = flow;
        this.node = node;
    }

    /// Replaces each value.
    public <R> KeyedStream<K, R> map(Function<V, R> function) {
        return transform((_, value) -> function.apply(value));
    }

    /// Keeps the values that pass.
    public KeyedStream<K, V> filter(Predicate<V> test) {
        return transform((_, value) -> test.test(value) ? value : null);
    }

    private <R> KeyedStream<K, R> transform(BiFunction<K, V, @Nullable R> function) {
        return flow.add(id -> new Node.Transform(id, node, erase(function)));
    }

    /// Applies a stateful function. Its state is stored under `name`.
    public <R> KeyedStream<K, R> process(String name, KeyedFunction<K, V, R> function) {
        return flow.add(id -> new Node.Keyed(id, node, name, erase(function)));
    }

    /// Adds up each key's values by window, and gives each window's total when it closes.
    public <A> KeyedStream<K, Windowed<A>> window(String name, Windows<V> windows, Aggregate<V, A> aggregate) {
        return process(name, new FixedWindowing<>(windows, aggregate));
    }

    /// Sends each value to a new key, in a stage called `name`.
    public <N> KeyedStream<N, V> keyBy(String name, Function<V, N> key, Codec<N> keyCodec, Codec<V> valueCodec) {
        List<Node.Feed> feeds = List.of(new Node.Feed(node, erase(key)));
        return flow.add(id -> new Node.Exchange(id, feeds, name, erase(keyCodec), erase(valueCodec)));
    }

    /// Writes each value to a topic, under its key.
    public void sink(String topic, Codec<V> codec) {
        flow.add(id -> new Node.Sink(id, node, topic, erase(codec)));
    }
}
