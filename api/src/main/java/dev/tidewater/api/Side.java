package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Node;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One input of a [Flow#join] or [Flow#merge], from [KeyedStream#byKey] or [KeyedStream#by].
public final class Side<K, V> {
    /// A value with the key that it is going to. It arrives without, since the exchange carries keys apart.
    record Routed<K, V>(@Nullable K key, V value) {}

    final Codec<V> codec;
    private final KeyedStream<?, Routed<K, V>> stream;

    Side(KeyedStream<?, Routed<K, V>> stream, Codec<V> codec) {
        this.stream = stream;
        this.codec = codec;
    }

    Node.Feed feed(Function<V, Object> mark) {
        return stream.map(routed -> new Routed<>(routed.key(), mark.apply(routed.value())))
                .feed(routed -> requireNonNull(routed.key(), "a new key is null"));
    }

    static <K, V> Codec<Routed<K, V>> withoutKey(Codec<V> codec) {
        return Codecs.mapped(codec, value -> new Routed<K, V>(null, value), Routed::value);
    }
}
