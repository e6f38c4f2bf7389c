package dev.tidewater.api;

import java.util.List;
import java.util.function.ToLongFunction;

/// Rejects the inputs whose output would get a timestamp that Kafka refuses. Such a record would hold up all that is
/// staged behind it.
record TimestampCheck<K, V>(String topic, ToLongFunction<V> timestampMs) implements KeyedFunction<K, V, V> {
    /// The default of Kafka's `message.timestamp.after.max.ms`.
    private static final long MOST_AHEAD_MS = 3_600_000;

    @Override
    public List<State> states() {
        return List.of();
    }

    @Override
    public void onEvent(V value, Context<K, V> context) {
        long givenMs = timestampMs.applyAsLong(value);
        if (givenMs < 0 || givenMs - context.timeMs() > MOST_AHEAD_MS) {
            throw new IllegalArgumentException(
                    "the timestamp %d for %s is negative, or over an hour ahead".formatted(givenMs, topic));
        }
        context.emit(value);
    }
}
