package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Envelope;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A value with the timestamp and the headers of the Kafka record that brought it. See [KeyedStream#records].
public final class Received<V> {
    /// The envelope's length, the envelope, and the value.
    private record Stored<V>(Codec<V> values) implements Codec<Received<V>> {
        @Override
        public String type() {
            return "received<" + values.type() + ">";
        }

        @Override
        public Form storedForm() {
            return Form.of("received", Map.of("value", Form.of(values)));
        }

        @Override
        public Codec<Received<V>> forUse(Use use) {
            return new Stored<>(values.forUse(use));
        }

        @Override
        public void encode(Received<V> record, ByteWriter out) {
            byte[] envelope = record.envelope.toBytes();
            out.putInt(envelope.length);
            out.putBytes(envelope);
            values.encode(record.value, out);
        }

        @Override
        public Received<V> decode(byte[] bytes, int offset, int length) {
            int size = ByteBuffer.wrap(bytes, offset, length).getInt();
            int at = offset + Objects.checkFromIndexSize(Integer.BYTES, size, length);
            return new Received<>(
                    values.decode(bytes, at + size, length - Integer.BYTES - size), Envelope.read(bytes, at, size));
        }
    }

    private final V value;
    private final Envelope envelope;

    Received(V value, Envelope envelope) {
        this.value = requireNonNull(value, "a value is null");
        this.envelope = envelope;
    }

    /// For a test of a function that takes one.
    public static <V> Received<V> of(V value, long timestampMs, Headers headers) {
        return new Received<>(value, Envelope.of(timestampMs, headers));
    }

    /// For state and between stages.
    public static <V> Codec<Received<V>> codec(Codec<V> values) {
        return new Stored<>(values);
    }

    public V value() {
        return value;
    }

    /// Another value, with the same timestamp and headers.
    public <R> Received<R> with(R other) {
        return new Received<>(other, envelope);
    }

    /// The timestamp that a consumer of the topic sees, or -1 if the record has none. It need not be the logical time.
    ///
    /// @throws IllegalStateException if the record was copied before the job asked for it
    public long timestampMs() {
        if (envelope.equals(Envelope.NONE)) {
            throw new IllegalStateException(
                    "the record was taken in by a version of the job that kept no headers or timestamps; see Received.isWhole");
        }
        return envelope.timestampMs();
    }

    /// The headers that the producer gave the record.
    ///
    /// @throws IllegalStateException unless it [#isWhole]
    public Headers headers() {
        Headers headers = envelope.headers();
        if (headers == null) {
            throw new IllegalStateException(
                    "the headers of the record of %d have more than %d bytes; see Received.isWhole"
                            .formatted(timestampMs(), Envelope.MAX_HEADER_BYTES));
        }
        return headers;
    }

    /// False if its headers have over 32 KiB. It is also false for a record that had been copied, and was waiting
    /// for its time, under a version from before Tidewater 0.6.0 that did not call [KeyedStream#records].
    public boolean isWhole() {
        return envelope.headers() != null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Received<?> that && value.equals(that.value) && envelope.equals(that.envelope);
    }

    @Override
    public int hashCode() {
        return Objects.hash(value, envelope);
    }

    @Override
    public String toString() {
        return value + " in " + envelope;
    }
}
