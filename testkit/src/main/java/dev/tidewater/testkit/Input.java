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
    ///
    /// @param bin that gets the copy. A bin takes a bridged partition's records only in order of offset, so a
    ///     copy that has been overtaken is no event. That happens if its original had been removed by the time
    ///     that another writer went on with the bridge.
    public record Origin(Lane lane, long offset, int bin) {
        public Origin(Lane lane, long offset) {
            this(lane, offset, 0);
        }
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
