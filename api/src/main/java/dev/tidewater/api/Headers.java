package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A Kafka record's headers, in their order. A name may come several times, and a value may be null. They never change.
public final class Headers {
    public static final Headers NONE = new Headers("");

    /// For state and between stages.
    ///
    /// Each name and each value follows its length, which has four bytes and is -1 for null.
    public static final Codec<Headers> CODEC = new Codec<>() {
        @Override
        public String type() {
            return "headers";
        }

        @Override
        public void encode(Headers headers, ByteWriter out) {
            out.putBytes(headers.packed.getBytes(ISO_8859_1));
        }

        @Override
        public Headers decode(byte[] bytes, int offset, int length) {
            return length == 0 ? NONE : new Headers(new String(bytes, offset, length, ISO_8859_1));
        }
    };

    /// Collects many headers faster than [Headers#with] does.
    public static final class Builder {
        private final ByteWriter out = new ByteWriter();

        public void add(String name, byte @Nullable [] value) {
            put(name.getBytes(UTF_8));
            put(value);
        }

        private void put(byte @Nullable [] bytes) {
            out.putInt(bytes == null ? -1 : bytes.length);
            if (bytes != null) {
                out.putBytes(bytes);
            }
        }

        public Headers build() {
            return CODEC.decode(out.array(), 0, out.length());
        }
    }

    /// The codec's bytes, one to a character. Unlike an array, a text needs no guard where readers share it.
    private final String packed;

    private Headers(String packed) {
        this.packed = packed;
    }

    /// These headers, and one more after them.
    public Headers with(String name, byte @Nullable [] value) {
        Builder more = new Builder();
        more.add(name, value);
        return new Headers(packed + more.build().packed);
    }

    /// The same, with a value in UTF-8.
    public Headers with(String name, String text) {
        return with(name, Codecs.encode(Codecs.strings(), text));
    }

    /// Those that have one of these names.
    public Headers only(String... names) {
        return filter(List.of(names)::contains);
    }

    /// Those whose names pass a test.
    public Headers filter(Predicate<String> isKept) {
        Builder kept = new Builder();
        forEach((name, value) -> {
            if (isKept.test(name)) {
                kept.add(name, value);
            }
        });
        return kept.build();
    }

    /// The value of the last header with this name. It is null if there is none, or if its value is null.
    public byte @Nullable [] bytes(String name) {
        List<byte @Nullable []> values = new ArrayList<>();
        only(name).forEach((_, value) -> values.add(value));
        return values.isEmpty() ? null : values.getLast();
    }

    /// The same as text.
    ///
    /// @throws IllegalArgumentException if it is not UTF-8
    public @Nullable String text(String name) {
        byte[] value = bytes(name);
        return value == null ? null : Codecs.decode(Codecs.strings(), value);
    }

    /// Shows each name and value, in order.
    public void forEach(BiConsumer<String, byte @Nullable []> visitor) {
        for (ByteBuffer in = ByteBuffer.wrap(packed.getBytes(ISO_8859_1)); in.hasRemaining(); ) {
            visitor.accept(new String(requireNonNull(next(in)), UTF_8), next(in));
        }
    }

    private static byte @Nullable [] next(ByteBuffer in) {
        int length = in.getInt();
        if (length < 0) {
            return null;
        }
        if (length > in.remaining()) {
            throw new IllegalArgumentException("the bytes are not headers that Tidewater has stored");
        }
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Headers that && packed.equals(that.packed);
    }

    @Override
    public int hashCode() {
        return packed.hashCode();
    }

    /// The values are in hexadecimal.
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ", "[", "]");
        forEach((name, value) ->
                text.add(name + "=" + (value == null ? null : HexFormat.of().formatHex(value))));
        return text.toString();
    }
}
