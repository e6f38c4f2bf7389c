package dev.tidewater.internal.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.function.UnaryOperator;

/// A lane's time is `byMs` ahead of the present, to which an offline savepoint brings it back. What began before the
/// present keeps its times, and what began in the future keeps the time that it had left.
public record Leap(long presentMs, long byMs) {
    /// For a time at which something happened.
    public long pastMs(long timeMs) {
        return timeMs > presentMs ? dueMs(timeMs) : timeMs;
    }

    /// For a time that stays as far from the lane's as it is.
    public long dueMs(long timeMs) {
        return timeMs - byMs;
    }

    /// For the end of something that lasts so long. What is over stays over.
    public long endMs(long endMs, long lastsMs) {
        return endMs - lastsMs > presentMs || dueMs(endMs) < presentMs ? dueMs(endMs) : endMs;
    }

    /// A stored value after a change.
    public static <T> byte[] changed(Codec<T> codec, byte[] value, UnaryOperator<T> change) {
        return Codecs.encode(codec, change.apply(Codecs.decode(codec, value)));
    }
}
