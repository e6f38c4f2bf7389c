package dev.tidewater.sim.log;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/// Compacts partitions, as a broker's log cleaner does.
public final class Cleaner {
    private Cleaner() {}

    /// Removes every record that a later one with its key has replaced.
    public static void compact(SimPartition partition) {
        Set<ByteBuffer> keys = new HashSet<>();
        for (Stored record : partition.records().reversed()) {
            byte[] key = record.payload().key();
            if (key != null && !keys.add(ByteBuffer.wrap(key))) {
                int offset = Math.toIntExact(record.offset());
                partition.abort(offset, offset + 1);
            }
        }
    }

    /// Whether compaction or retention has removed a record.
    public static boolean hasRemoved(SimPartition partition, Stored record) {
        return record.offset() < partition.start() || partition.isAborted(record);
    }
}
