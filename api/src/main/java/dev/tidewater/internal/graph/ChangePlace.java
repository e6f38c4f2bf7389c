package dev.tidewater.internal.graph;

import dev.tidewater.api.Headers;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Where a keyed table's change lies in its topic. Changes count at their producers' timestamps, so one may overtake
/// an earlier one of its key, and a join tells that by their places.
///
/// @param eraMs the time of the savepoint that the job was restored from, or 0. Offsets of two eras cannot be
///     compared. A resize begins no era, since the ferries of both layouts copy the same changes for a while.
/// @param overtakesToMs no earlier change of the partition counts after this time
/// @param loadedStampMs the Kafka timestamp of a row that is loaded first, since all of those count at one time
public record ChangePlace(int partition, long eraMs, long offset, long overtakesToMs, long loadedStampMs) {
    public static final int BYTES = Integer.BYTES + 4 * Long.BYTES;

    private static final long NOT_LOADED = Long.MIN_VALUE;

    private static final String HEADER = "tidewater.place";

    /// For a change that counts at its own time.
    public ChangePlace(int partition, long eraMs, long offset, long overtakesToMs) {
        this(partition, eraMs, offset, overtakesToMs, NOT_LOADED);
    }

    public static ChangePlace ofLoaded(int partition, long offset, long stampMs) {
        return new ChangePlace(partition, 0, offset, 0, Math.max(stampMs, -1));
    }

    public boolean isLoaded() {
        return loadedStampMs != NOT_LOADED;
    }

    /// Whether it lies before another place in the same partition.
    public boolean isBefore(ChangePlace other) {
        return eraMs == other.eraMs ? offset < other.offset : eraMs < other.eraMs;
    }

    /// What the change's copy has instead of its original's envelope, which no job can read.
    public Envelope toEnvelope(long timestampMs) {
        return new Envelope(timestampMs, Headers.NONE.with(HEADER, toBytes()));
    }

    /// Null for a change that an earlier release has copied.
    public static @Nullable ChangePlace in(Envelope envelope) {
        byte[] bytes = envelope.headers() == null ? null : envelope.headers().bytes(HEADER);
        return bytes == null || bytes.length != BYTES ? null : read(ByteBuffer.wrap(bytes));
    }

    public byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putInt(partition)
                .putLong(eraMs)
                .putLong(offset)
                .putLong(overtakesToMs)
                .putLong(loadedStampMs)
                .array();
    }

    public static ChangePlace read(ByteBuffer in) {
        return new ChangePlace(in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }
}
