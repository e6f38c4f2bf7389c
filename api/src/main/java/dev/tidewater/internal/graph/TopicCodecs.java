package dev.tidewater.internal.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Use;

/// Tells the codec of a source, table or sink from one that a job's own codec has asked for with that [Use]. A job does
/// that to keep JSON in its keys or state, which has to stay as it was written.
public final class TopicCodecs {
    private static final ScopedValue<Boolean> ASKED = ScopedValue.newInstance();

    private TopicCodecs() {}

    public static <T> Codec<T> ofInput(Codec<T> declared) {
        return ScopedValue.where(ASKED, true).call(() -> declared.forUse(Use.SOURCE));
    }

    public static <T> Codec<T> ofOutput(Codec<T> declared) {
        return ScopedValue.where(ASKED, true).call(() -> declared.forUse(Use.SINK));
    }

    /// For a codec to call in [Codec#forUse].
    public static boolean isAsked() {
        return ASKED.isBound();
    }
}
