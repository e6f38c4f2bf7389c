package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.graph.Node;
import dev.tidewater.api.graph.Outgoing;
import dev.tidewater.api.graph.TopicCodecs;
import dev.tidewater.api.registry.Schemas;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// Says what else the records of a sink have. See [KeyedStream#sink(String, Function, Codec)].
public final class Sink<V> {
    private record Contents<V, T>(Function<V, T> value, Codec<T> codec) {
        byte[] pack(V given, boolean isTombstone, Headers headers) {
            return Outgoing.pack(
                    codec,
                    isTombstone ? null : requireNonNull(value.apply(given), "a sink's value is null: use tombstoneIf"),
                    requireNonNull(headers, "a sink's headers are null: use Headers.NONE"));
        }
    }

    private final KeyedStream<?, V> stream;
    private final String topic;
    private final Contents<V, ?> contents;
    private Supplier<KeyedStream<?, byte[]>> packed;
    private Function<V, Headers> headers = _ -> Headers.NONE;
    private Predicate<V> isTombstone = _ -> false;
    private boolean isCompacted;
    private boolean isFinished;

    <T> Sink(KeyedStream<?, V> stream, String topic, Function<V, T> value, Codec<T> codec) {
        this.stream = stream;
        this.topic = topic;
        this.contents =
                new Contents<>(value, Schemas.underSubject(topic + "-value", () -> TopicCodecs.ofOutput(codec)));
        this.packed = () -> stream.map(this::pack);
    }

    /// Gives each record headers. Any that is named `tw`, or begins with `tidewater.`, is left out.
    public Sink<V> headers(Function<V, Headers> function) {
        demandUnfinished();
        headers = requireNonNull(function);
        return this;
    }

    /// Writes a null value for each value that passes the test.
    public Sink<V> tombstoneIf(Predicate<V> test) {
        demandUnfinished();
        isTombstone = requireNonNull(test);
        return this;
    }

    /// Writes each record under another key. A key's records lie in the partition that Java's partitioner picks, in
    /// order of time. To that end they pass through a stage of their own, `sink.TOPIC`, as after a `keyBy`.
    public <N> Sink<V> key(Function<V, N> key, Codec<N> keyCodec) {
        demandUnfinished();
        packed = () -> Schemas.underSubject(topic + "-key", () -> packedBy(key, keyCodec));
        return this;
    }

    private <N> KeyedStream<N, byte[]> packedBy(Function<V, N> key, Codec<N> keyCodec) {
        return stream.map(value -> new Side.Routed<>(key.apply(value), pack(value)))
                .keyBy(
                        "sink." + topic,
                        routed -> requireNonNull(routed.key(), "a sink's key is null"),
                        keyCodec,
                        Side.withoutKey(Codecs.bytes()))
                .map(Side.Routed::value);
    }

    /// Has Kafka compact the topic, so that it keeps each key's last value for good.
    public Sink<V> compacted() {
        demandUnfinished();
        isCompacted = true;
        return this;
    }

    private void demandUnfinished() {
        if (isFinished) {
            throw new IllegalStateException("the sink '" + topic + "' can be changed only while the job is defined");
        }
    }

    private byte[] pack(V value) {
        return contents.pack(value, isTombstone.test(value), headers.apply(value));
    }

    /// Adds its operators, after all others.
    void finish() {
        isFinished = true;
        packed.get()
                .addSink(
                        topic,
                        new Outgoing(contents.codec().storedForm()),
                        isCompacted ? Node.Sink.Kind.COMPACTED : Node.Sink.Kind.RECORDS);
    }
}
