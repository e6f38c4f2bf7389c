package dev.tidewater.testkit;

import dev.tidewater.api.Headers;
import dev.tidewater.internal.graph.Envelope;
import org.jspecify.annotations.Nullable;

/// A committed record of a source lane.
///
/// @param control whether it has the control header, which counts only on a record with no key
/// @param origin where it was first written, if it is a copy that Tidewater forwarded and signed
/// @param envelope that of its original, if it is a copy
@SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
public record Input(
        long offset,
        long timestampMs,
        byte @Nullable [] key,
        byte @Nullable [] value,
        boolean control,
        @Nullable Origin origin,
        Envelope envelope) {
    /// A record's place in a source or a bridged topic.
    ///
    /// @param bin that gets the copy. A bin takes a bridged partition's records only in order of offset, so a
    ///     copy that has been overtaken is no event. That happens if its original had been removed by the time
    ///     that another writer went on with the bridge.
    public record Origin(Lane lane, long offset, int bin) {
        public Origin(Lane lane, long offset) {
            this(lane, offset, 0);
        }
    }

    /// One that has no headers.
    public Input(
            long offset,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            boolean control,
            @Nullable Origin origin) {
        this(offset, timestampMs, key, value, control, origin, new Envelope(timestampMs, Headers.NONE));
    }

    public Input in(Envelope other) {
        return new Input(offset, timestampMs, key, value, control, origin, other);
    }

    /// A record from an ordinary producer.
    public static Input event(long offset, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        return new Input(offset, timestampMs, key, value, false, null);
    }

    /// A record that only moves time.
    public static Input tick(long offset, long timestampMs) {
        return new Input(offset, timestampMs, null, null, true, null);
    }
}
