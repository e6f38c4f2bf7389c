package dev.tidewater.internal.table;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Decides which of one key's records gives its row while a table is loaded, in whatever order they come. Within a
/// partition the last one does. Between partitions the key's own latest timestamp decides, and then the higher number.
public final class Rivals {
    private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;

    /// The key's last offset and latest timestamp in a partition.
    private record Last(int partition, long offset, long stampMs) {}

    private static final Comparator<Last> RANK =
            Comparator.comparingLong(Last::stampMs).thenComparingInt(Last::partition);

    private final Map<Integer, Last> byPartition = new HashMap<>();

    /// @param bytes from [#toBytes], or null for a key's first record
    public Rivals(byte @Nullable [] bytes) {
        for (ByteBuffer in = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes); in.hasRemaining(); ) {
            Last last = new Last(in.getInt(), in.getLong(), in.getLong());
            byPartition.put(last.partition(), last);
        }
    }

    /// Takes note of a record, and returns whether it replaces the key's row.
    public boolean admit(int partition, long offset, long stampMs) {
        Last before = byPartition.getOrDefault(partition, new Last(partition, offset, stampMs));
        if (before.offset() > offset) {
            return false;
        }
        Last next = new Last(partition, offset, Math.max(before.stampMs(), stampMs));
        byPartition.put(partition, next);
        return byPartition.values().stream().allMatch(other -> RANK.compare(other, next) <= 0);
    }

    public byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(byPartition.size() * ENTRY_BYTES);
        byPartition.values().stream()
                .sorted(RANK)
                .forEach(last ->
                        out.putInt(last.partition()).putLong(last.offset()).putLong(last.stampMs()));
        return out.array();
    }
}
