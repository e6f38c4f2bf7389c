package dev.tidewater.internal.table;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Every version of a job's shared tables, for a run on one machine. Threads may share it.
public final class TableHistory {
    /// Views' values are kept for so many versions.
    private static final int MOST_HELD = 32;

    private final NavigableMap<Long, TableVersion> versions = new TreeMap<>();
    private final LinkedHashSet<TableVersion> held = new LinkedHashSet<>();

    /// Starts with tables that have always been empty.
    public TableHistory() {
        versions.put(Long.MIN_VALUE, new TableVersion(Map.of()));
    }

    /// Gives a table these rows at all times from one on.
    public synchronized void set(String topic, long fromMs, Rows rows) {
        TableVersion then = requireNonNull(versions.floorEntry(fromMs)).getValue();
        if (!rows.equals(then.tables().get(topic))) {
            versions.putIfAbsent(fromMs, then);
        }
        versions.tailMap(fromMs, true).replaceAll((_, version) -> {
            Map<String, Rows> tables = new HashMap<>(version.tables());
            tables.put(topic, rows);
            return new TableVersion(tables);
        });
    }

    public synchronized TableVersion at(long timeMs) {
        TableVersion version = requireNonNull(versions.floorEntry(timeMs)).getValue();
        held.addLast(version);
        if (held.size() > MOST_HELD) {
            held.removeFirst().release();
        }
        return version;
    }
}
