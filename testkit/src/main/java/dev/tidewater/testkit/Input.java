package dev.tidewater.testkit;

import org.jspecify.annotations.Nullable;

/// A committed record of a source lane.
///
/// @param control whether it has the control header, which counts only on a record with no key
/// @param origin where it was first written, if it is a copy that Tidewater forwarded and signed
@SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
public record Input(
        long offset,
        long timestampMs,
        byte @Nullable [] key,
        byte @Nullable [] value,
        boolean control,
        @Nullable Origin origin) {
    /// A record's place in a source or a bridged topic.
    public record Origin(Lane lane, long offset) {}

    /// A record from an ordinary producer.
    public static Input event(long offset, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        return new Input(offset, timestampMs, key, value, false, null);
    }

    /// A record that only moves time.
    public static Input tick(long offset, long timestampMs) {
        return new Input(offset, timestampMs, null, null, true, null);
    }
}
