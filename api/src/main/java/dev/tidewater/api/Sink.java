package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Outgoing;
import dev.tidewater.internal.graph.TopicCodecs;
import dev.tidewater.internal.registry.Schemas;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Says what else the records of a sink have. See [KeyedStream#sink(String, Function, Codec)].
public final class Sink<V> {
    private record Contents<V, T>(Function<V, T> value, Codec<T> codec) {
        byte[] pack(V given, boolean isTombstone, Headers headers) {
            return Outgoing.pack(
                    codec,
                    isTombstone ? null : requireNonNull(value.apply(given), "a sink's value is null: use tombstoneIf"),
                    headers);
        }
    }

    private final KeyedStream<?, V> stream;
    private final String job;
    private final String topic;
    private final Contents<V, ?> contents;
    private Function<KeyedStream<?, V>, KeyedStream<?, byte[]>> packing = values -> values.map(this::pack);
    private Function<V, Headers> headers = _ -> Headers.NONE;
    private Predicate<V> isTombstone = _ -> false;
    private @Nullable ToLongFunction<V> timestampMs;
    private boolean isCompacted;
    private boolean isAdopted;
    private boolean isFinished;

    <T> Sink(KeyedStream<?, V> stream, String job, String topic, Function<V, T> value, Codec<T> codec) {
        this.stream = stream;
        this.job = job;
        this.topic = topic;
        this.contents =
                new Contents<>(value, Schemas.underSubject(topic + "-value", () -> TopicCodecs.ofOutput(codec)));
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
        packing = values -> Schemas.underSubject(topic + "-key", () -> packedBy(values, key, keyCodec));
        return this;
    }

    private <N> KeyedStream<N, byte[]> packedBy(KeyedStream<?, V> values, Function<V, N> key, Codec<N> keyCodec) {
        return values.map(value -> new Side.Routed<>(key.apply(value), pack(value)))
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

    /// Writes to a topic that exists already, whatever records, partitions, settings and other writers it has. Each key
    /// goes to the partition that Java's partitioner picks. The topic is never trimmed or reconfigured.
    ///
    /// Output is staged in `JOB.staged.TOPIC` and copied from there exactly once, which costs one more trip through
    /// Kafka.
    public Sink<V> adopt() {
        demandUnfinished();
        isAdopted = true;
        return this;
    }

    /// Gives each record of an [adopted][#adopt] topic a timestamp other than its logical time. One that is negative,
    /// or over an hour ahead of that time, rejects the input.
    public Sink<V> timestamp(ToLongFunction<V> epochMs) {
        demandUnfinished();
        timestampMs = requireNonNull(epochMs);
        return this;
    }

    private void demandUnfinished() {
        if (isFinished) {
            throw new IllegalStateException("the sink '" + topic + "' can be changed only while the job is defined");
        }
    }

    private byte[] pack(V value) {
        boolean isDeleted = isTombstone.test(value);
        Headers given = requireNonNull(headers.apply(value), "a sink's headers are null: use Headers.NONE");
        if (isAdopted) {
            given = given.filter(Adoption::isPassedOn);
            given = timestampMs == null ? given : Adoption.withTimestamp(given, timestampMs.applyAsLong(value));
        }
        return contents.pack(value, isDeleted, given);
    }

    /// Adds its operators, after all others.
    void finish() {
        isFinished = true;
        if (isAdopted && isCompacted) {
            throw new IllegalArgumentException(
                    "the adopted sink '" + topic + "' keeps its topic's settings: leave out compacted()");
        }
        if (!isAdopted && timestampMs != null) {
            throw new IllegalArgumentException(
                    "brokers give the sink '" + topic + "' its timestamps: create the topic yourself, and add adopt()");
        }
        packing.apply(
                        timestampMs == null
                                ? stream
                                : stream.process("timestamp." + topic, new TimestampCheck<>(topic, timestampMs)))
                .addSink(
                        isAdopted ? Adoption.stagedTopic(job, topic) : topic,
                        new Outgoing(contents.codec().storedForm()),
                        isCompacted ? Node.Sink.Kind.COMPACTED : Node.Sink.Kind.RECORDS,
                        isAdopted ? topic : null);
    }
}
