package dev.tidewater.api;

import java.util.function.UnaryOperator;

/// Copies values for job code that may change them.
final class Copies {
    private Copies() {}

    /// Each copy is what a state with this codec would give back.
    static <T> UnaryOperator<T> by(Codec<T> codec) {
        Codec<T> stored = codec.forUse(Use.STORED);
        return value -> Codecs.decode(stored, Codecs.encode(stored, value));
    }
}
