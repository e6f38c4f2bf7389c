package dev.tidewater.testkit;

import dev.tidewater.api.Headers;
import dev.tidewater.internal.graph.Graph;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A record for a sink, or for the job's rejects topic.
///
/// @param lane where it was made; a later stage runs as a whole, as its lane 0
/// @param key null only in a reject
/// @param value null only in a reject or a tombstone
/// @param reason why the input was rejected, or null in a sink's record; free text, which equality ignores
/// @param headers those that the job gave it
@SuppressWarnings("ArrayRecordComponent") // Equality is by content.
public record Output(
        String topic,
        Lane lane,
        long timeMs,
        byte @Nullable [] key,
        byte @Nullable [] value,
        @Nullable String reason,
        Headers headers) {
    public Output(
            String topic,
            Lane lane,
            long timeMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable String reason) {
        this(topic, lane, timeMs, key, value, reason, Headers.NONE);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Output that
                && topic.equals(that.topic)
                && lane.equals(that.lane)
                && timeMs == that.timeMs
                && headers.equals(that.headers)
                && Arrays.equals(key, that.key)
                && Arrays.equals(value, that.value);
    }

    @Override
    public int hashCode() {
        return Objects.hash(topic, lane, timeMs, Arrays.hashCode(key), Arrays.hashCode(value));
    }

    @Override
    public String toString() {
        return "%s at %d: %s = %s%s"
                .formatted(
                        topic,
                        timeMs,
                        hex(key),
                        hex(value) + (headers.equals(Headers.NONE) ? "" : " " + headers),
                        reason == null ? "" : " (" + reason + ")");
    }

    private static String hex(byte @Nullable [] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }

    /// What a reject keeps of an input's key, or of its value after that key. It is no larger than any other output.
    public static byte @Nullable [] cut(byte @Nullable [] bytes, byte @Nullable [] after) {
        int most = Math.max(0, Graph.MAX_RECORD_BYTES - (after == null ? 0 : after.length));
        return bytes == null || bytes.length <= most ? bytes : Arrays.copyOf(bytes, most);
    }
}
