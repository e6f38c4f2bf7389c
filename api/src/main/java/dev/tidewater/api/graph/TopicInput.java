package dev.tidewater.api.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Use;

/// Tells the codec of a source or table from one that a job's own codec has asked for with [Use#SOURCE]. A migrated job
/// does that to keep JSON in its state, which has to be read as it was written.
public final class TopicInput {
    private static final ScopedValue<Boolean> ASKED = ScopedValue.newInstance();

    private TopicInput() {}

    public static <T> Codec<T> codecOf(Codec<T> declared) {
        return ScopedValue.where(ASKED, true).call(() -> declared.forUse(Use.SOURCE));
    }

    /// For a codec to call in [Codec#forUse].
    public static boolean isAsked() {
        return ASKED.isBound();
    }
}
