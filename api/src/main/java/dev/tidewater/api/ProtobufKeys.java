package dev.tidewater.api;

import dev.tidewater.internal.graph.Rules;
import java.util.Arrays;
import java.util.function.Predicate;

/// The keys of a stage in Protobuf, which writes no bytes for a message of defaults. No key may be empty, so such a one
/// is written as a field that no message has.
record ProtobufKeys<K>(Codec<K> plain) implements Codec<K> {
    /// The field with the highest number that Protobuf allows, with the value 0. Unlike a field of the message, it
    /// stays the same through upgrades.
    private static final byte[] DEFAULTS = {(byte) 0xf8, (byte) 0xff, (byte) 0xff, (byte) 0xff, 0x0f, 0};

    /// Any other codec stays as it is.
    static <K> Codec<K> around(Codec<K> codec) {
        return codec.storedForm().kind().startsWith("protobuf ") && Rules.ofCaller() >= Rules.SIXTH
                ? new ProtobufKeys<>(codec)
                : codec;
    }

    /// Tells the keys that a stock producer writes with no bytes, which no topic's reader takes.
    static <K> Predicate<K> emptyIn(Codec<K> codec) {
        Codec<K> ofKeys = codec.forUse(Use.KEY);
        return around(codec) instanceof ProtobufKeys ? key -> Codecs.encode(ofKeys, key).length == 0 : _ -> false;
    }

    @Override
    public String type() {
        return plain.type();
    }

    @Override
    public Form storedForm() {
        return Form.of(plain);
    }

    @Override
    public Codec<K> forUse(Use use) {
        return new ProtobufKeys<>(plain.forUse(use));
    }

    @Override
    public void encode(K key, ByteWriter out) {
        int at = out.length();
        plain.encode(key, out);
        if (out.length() == at) {
            out.putBytes(DEFAULTS);
        }
    }

    @Override
    public K decode(byte[] bytes, int offset, int length) {
        return plain.decode(bytes, offset, plainLength(bytes, offset, length));
    }

    /// How many of these bytes are the message. A sink has such keys too, so any topic may.
    static int plainLength(byte[] bytes, int offset, int length) {
        return Arrays.equals(bytes, offset, offset + length, DEFAULTS, 0, DEFAULTS.length) ? 0 : length;
    }
}
