package dev.tidewater.sim.whole;

import dev.tidewater.api.Codecs;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import java.util.Map;
import java.util.function.LongFunction;

/// A record of one of [WholeJob]'s inputs or sinks.
///
/// @param key empty if it has none
/// @param value [#DELETED] in a tombstone
record Item(long timeMs, String key, long value) {
    static final long DELETED = Long.MIN_VALUE;

    /// A value ends with its number, with or without a schema.
    static Item of(long timeMs, Stored.Payload payload) {
        byte[] key = payload.key();
        byte[] value = payload.value();
        return new Item(
                timeMs,
                key == null ? "" : Codecs.decode(WholeJob.KEYS, key),
                value == null ? DELETED : WholeJob.VALUES.decode(value, value.length - Long.BYTES, Long.BYTES));
    }

    Stored.Payload payload(LongFunction<byte[]> writer) {
        return new Stored.Payload(
                key.isEmpty() ? null : Codecs.encode(WholeJob.KEYS, key),
                value == DELETED ? null : writer.apply(value),
                Map.of());
    }

    void applyTo(Map<String, Long> rows) {
        if (value == DELETED) {
            rows.remove(key);
        } else {
            rows.put(key, value);
        }
    }

    @Override
    public String toString() {
        return value + " at " + (timeMs - Scheduler.EPOCH_MS);
    }
}
