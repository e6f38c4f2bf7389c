package dev.tidewater.sim.log;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/// Compacts partitions, as a broker's log cleaner does.
public final class Cleaner {
    private Cleaner() {}

    /// Removes every record that a later one with its key has replaced.
    public static void compact(SimPartition partition) {
        compact(partition, partition.end(), false);
    }

    /// The same among the records before an offset, whose tombstones go too.
    public static void compactSink(SimPartition partition, long before) {
        compact(partition, before, true);
    }

    private static void compact(SimPartition partition, long before, boolean dropsTombstones) {
        Set<ByteBuffer> keys = new HashSet<>();
        for (Stored record :
                partition.records().subList(0, partition.indexOf(before)).reversed()) {
            byte[] key = record.payload().key();
            if (key != null
                    && (!keys.add(ByteBuffer.wrap(key))
                            || (dropsTombstones && record.payload().value() == null))) {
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
