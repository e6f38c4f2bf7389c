package dev.tidewater.core.table;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Finds the [FirstLoad]s in the table log's first update, for a job whose leader could not store them at the time.
final class FirstUpdate implements AutoCloseable {
    private final TableFold fold = new TableFold(List.of());
    private @Nullable LogReader reader;

    FirstUpdate(Log log, Partition tableLog) {
        reader = log.read(tableLog, 0, Log.Isolation.REPLICATED);
    }

    /// Reads at most one record. It gives the loads once, unless the log is trimmed or began with a savepoint's rows.
    Map<String, FirstLoad> advance() {
        Map<String, FirstLoad> loads = new TreeMap<>();
        TableUpdate first = next();
        if (first != null) {
            close();
            if (first.head.fromMs() == 0 && !first.head.made().equals(TableUpdate.Made.TIMELESS)) {
                for (TableUpdate.Section table : first.head.tables()) {
                    TableProgress read = table.progress();
                    loads.put(table.topic(), new FirstLoad(table.id(), read.places(), read.topicId()));
                }
            }
        }
        return loads;
    }

    private @Nullable TableUpdate next() {
        try {
            LogRecord record;
            if (reader == null || (record = reader.peek()) == null) {
                return null;
            }
            TableUpdate update = fold.take(record.offset(), record.value());
            reader.advance();
            return update;
        } catch (TrimmedException _) {
            close();
            return null;
        }
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
