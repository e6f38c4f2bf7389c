package dev.tidewater.core.table;

import dev.tidewater.api.SharedTable;
import dev.tidewater.internal.table.Row;
import java.util.List;

/// Changes to one table that have been read, and are to take effect at a time which is not settled yet.
///
/// @param progress how far the topic is read once they have
record Prospect(String topic, long atMs, List<Row> changes, TableProgress progress) {
    /// About what it takes in memory, with each change counted like a table's row.
    long bytes() {
        return TableFold.RECORD_COST
                + changes.stream()
                        .mapToLong(row -> (long) SharedTable.ROW_BYTES
                                + row.key().length
                                + (row.value() == null ? 0 : row.value().length))
                        .sum();
    }
}
