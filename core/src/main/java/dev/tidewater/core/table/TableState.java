package dev.tidewater.core.table;

import dev.tidewater.internal.table.Rows;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/// What a prefix of the table log adds up to. Tables go by their topics.
///
/// @param untilMs the tables of all earlier times are settled
/// @param rows those just before that time
public record TableState(long untilMs, Map<String, Rows> rows, Map<String, TableProgress> progress) {
    public static final TableState NONE = new TableState(0, Map.of(), Map.of());

    /// The same rows, settled only up to an earlier time at which they were in force.
    public TableState cutAt(long timeMs) {
        return new TableState(timeMs, rows, progress);
    }

    /// The same without some tables, which a sequencer then loads anew.
    public TableState keeping(Predicate<String> topics) {
        Map<String, Rows> keptRows = new TreeMap<>(rows);
        Map<String, TableProgress> keptProgress = new TreeMap<>(progress);
        keptRows.keySet().removeIf(topics.negate());
        keptProgress.keySet().retainAll(keptRows.keySet());
        return new TableState(untilMs, keptRows, keptProgress);
    }

    /// The same rows, to which all records of some other topics are changes that have yet to be read.
    public TableState movedTo(Map<String, List<Long>> startOffsets) {
        Map<String, TableProgress> next = new TreeMap<>(progress);
        startOffsets.forEach((topic, starts) -> next.put(
                topic,
                new TableProgress(
                        starts.stream()
                                .map(start -> new TableProgress.Place(start, null))
                                .toList(),
                        null)));
        return new TableState(untilMs, rows, next);
    }

    long bytes() {
        return rows.values().stream().mapToLong(Rows::bytes).sum();
    }
}
