package dev.tidewater.core.table;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Finds the rows whose deletion compaction has hidden, in a topic that [keeps every key][Cleanup#keepsEveryKey].
///
/// Unlike a fresh load, it leaves all other changes to take effect at their own times.
final class TableSweep {
    final TopicScan scan;
    private final List<TableProgress.Place> read;
    private final Map<ByteBuffer, Row> unfounded = new HashMap<>();

    /// @param read how far the rows have taken in each partition
    TableSweep(Log log, String topic, Rows rows, List<TableProgress.Place> read, long presentMs) {
        this.scan = new TopicScan(log, topic, TopicScan.openEnds(read.size()), presentMs);
        this.read = read;
        rows.all().forEach(row -> unfounded.put(ByteBuffer.wrap(row.key()), row));
    }

    boolean advance(long presentMs) {
        return scan.advance(presentMs, this::see);
    }

    /// A row stays if its own record is still there, or if a change to it is still to come.
    private void see(Partition partition, LogRecord record) {
        ByteBuffer key = ByteBuffer.wrap(record.key().toArray());
        Row row = unfounded.get(key);
        if (row != null
                && (record.offset() >= read.get(partition.index()).offset()
                        || (!record.value().isNull()
                                && Arrays.equals(row.value(), record.value().toArray())))) {
            unfounded.remove(key);
        }
    }

    /// Known once the scan is done.
    Collection<Row> deleted() {
        return unfounded.values();
    }
}
