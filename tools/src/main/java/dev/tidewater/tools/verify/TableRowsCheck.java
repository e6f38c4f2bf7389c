package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.core.table.TableProgress;
import dev.tidewater.core.table.TableState;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Works a shared table's rows out from its topic, and holds each version in the table log against them.
///
/// From that log it takes only how far each version has read. No log says when a record reached Kafka, so a change
/// that counts at another time than its own is reported as beyond judgement.
final class TableRowsCheck implements AutoCloseable {
    /// @param value null for a deletion
    private record Change(long stampMs, @Nullable ByteBuffer value) {
        static Change of(ConsumerRecord<byte[], byte[]> record) {
            return new Change(record.timestamp(), record.value() == null ? null : ByteBuffer.wrap(record.value()));
        }
    }

    private final class Part {
        final Partition partition = new Partition(table.topic(), parts.size());
        final Logs.Cursor records = new BridgedCursor(scope.logs(), partition, 0);
        final Queue<ConsumerRecord<byte[], byte[]>> unseen = new ArrayDeque<>();
        long position;
        long highestMs;
    }

    private final Scope scope;
    private final DeclaredTable<?, ?> table;
    private final List<Part> parts = new ArrayList<>();
    private Map<ByteBuffer, ByteBuffer> rows = Map.of();
    private @Nullable TableProgress last;
    private String rowsId = "";

    /// By key, the changes that may have counted ahead of their turn.
    private final Map<ByteBuffer, List<Change>> ahead = new HashMap<>();

    private boolean isWhole = true;

    /// Whether the timestamps of the changes in hand decide between partitions.
    private boolean isOrderly;

    private boolean hasEnded;
    private long mistimed;

    private TableRowsCheck(Scope scope, DeclaredTable<?, ?> table) {
        this.scope = scope;
        this.table = table;
    }

    /// Checks all of a job's shared tables, and says what it cannot judge of its keyed ones.
    static void run(Scope scope) {
        for (DeclaredTable<?, ?> table : scope.layout().graph().tables()) {
            try (TableRowsCheck check = new TableRowsCheck(scope, table)) {
                check.run();
            }
        }
        scope.layout().spec().loadedBefore().forEach((topic, ends) -> {
            if (ends.stream().filter(end -> end > 0).count() > 1) {
                scope.verdict()
                        .unjudged("which row won, if a key was in several partitions of " + topic
                                + " when it was loaded");
            }
        });
    }

    private void run() {
        List<TableProgress> newest = new ArrayList<>();
        readTableLog((state, _) -> {
            newest.clear();
            Optional.ofNullable(state.progress().get(table.topic())).ifPresent(newest::add);
        });
        if (!newest.stream().allMatch(this::followsItsTopic)) {
            giveUp(0, "it has left records out or been loaded anew, or its topic has been replaced");
            return;
        }
        readTableLog(this::onVersion);
        if (mistimed > 0) {
            scope.verdict()
                    .unjudged(
                            "%d changes of shared table '%s' did not count at their own times, which is right only if they came late or had odd timestamps"
                                    .formatted(mistimed, table.topic()));
        }
    }

    /// Shows each version with the time from which it counts.
    private void readTableLog(ObjLongConsumer<TableState> visitor) {
        Partition log = scope.layout().tableLog();
        long end = requireNonNull(scope.logs().ends(List.of(log)).get(log));
        TableFold fold = new TableFold(Logbook.setBacks(scope.accepted()));
        Patience patience = new Patience(scope.patience());
        try (Logs.Cursor updates = new BridgedCursor(from -> scope.logs().open(log, from), 0)) {
            while (updates.position() < end && !hasEnded) {
                for (var record : updates.poll(Patience.POLL)) {
                    if (!hasEnded && fold.accept(record.offset(), Slice.of(record.value()))) {
                        visitor.accept(fold.state(), fold.fromMs());
                    }
                }
                patience.demand(updates.position(), log);
            }
        }
    }

    private void onVersion(TableState state, long fromMs) {
        TableProgress progress = state.progress().get(table.topic());
        Rows recorded = state.rows().getOrDefault(table.topic(), Rows.NONE);
        if (progress == null || (progress.equals(last) && recorded.id().equals(rowsId))) {
            return;
        }

        isOrderly = last != null || (fromMs == 0 && scope.layout().spec().restoration() == null);
        Map<ByteBuffer, Map<Part, Change>> changes = new HashMap<>();
        for (int index = 0; index < progress.places().size(); index++) {
            if (index == parts.size()) {
                parts.add(new Part());
            }
            read(parts.get(index), progress.places().get(index).offset(), fromMs, state.untilMs(), changes);
        }
        last = progress;
        ahead.clear();
        for (int index = 0; index < progress.places().size(); index++) {
            lookAhead(parts.get(index), progress.places().get(index).aheadTo());
        }

        compare(recorded, changes, fromMs);
    }

    private void lookAhead(Part part, long to) {
        Patience patience = new Patience(scope.patience());
        while (part.records.position() < to) {
            part.unseen.addAll(part.records.poll(Patience.POLL));
            patience.demand(part.records.position(), part.partition);
        }
        var records =
                part.unseen.stream().takeWhile(record -> record.offset() < to).toList();
        isWhole &= records.size() >= to - part.position;
        records.stream()
                .filter(record -> record.key() != null)
                .forEach(record -> ahead.computeIfAbsent(keyOf(record.key()), _ -> new ArrayList<>())
                        .add(Change.of(record)));
    }

    /// Whether the newest progress shows only plain reading of records that the topic still reaches. A remark stays.
    private boolean followsItsTopic(TableProgress progress) {
        List<Partition> read = IntStream.range(0, progress.places().size())
                .mapToObj(index -> new Partition(table.topic(), index))
                .toList();
        return progress.remark() == null
                && !scope.layout().spec().beginning().movedTables().contains(table.topic())
                && scope.logs().partitions(table.topic(), 0) >= read.size()
                && scope.logs().ends(read).entrySet().stream()
                        .allMatch(end -> end.getValue()
                                >= progress.places().get(end.getKey().index()).offset());
    }

    private void read(Part part, long to, long fromMs, long untilMs, Map<ByteBuffer, Map<Part, Change>> changes) {
        Patience patience = new Patience(scope.patience());
        long shown = 0;
        while (part.unseen.isEmpty()
                ? part.records.position() < to
                : part.unseen.element().offset() < to) {
            var record = part.unseen.poll();
            if (record == null) {
                part.unseen.addAll(part.records.poll(Patience.POLL));
                patience.demand(part.records.position(), part.partition);
                continue;
            }
            shown++;
            if (record.key() != null && record.key().length > 0) {
                isOrderly &= record.timestamp() >= part.highestMs && table.effectiveMs(record.timestamp()) <= untilMs;
                part.highestMs = Math.max(part.highestMs, record.timestamp());
                if (last != null) {
                    judgeTime(record.timestamp(), fromMs);
                }
                changes.computeIfAbsent(keyOf(record.key()), _ -> new HashMap<>())
                        .put(part, Change.of(record));
            }
        }
        isWhole &= shown == to - part.position;
        part.position = to;
    }

    private ByteBuffer keyOf(byte[] key) {
        return ByteBuffer.wrap(table.plainKey(key));
    }

    private void judgeTime(long stampMs, long fromMs) {
        isOrderly &= table.effectiveMs(stampMs) == fromMs;
        mistimed += table.effectiveMs(stampMs) == fromMs ? 0 : 1;
    }

    private void compare(Rows recorded, Map<ByteBuffer, Map<Part, Change>> changes, long fromMs) {
        Map<ByteBuffer, ByteBuffer> found = new HashMap<>();
        for (Row row : recorded.all()) {
            found.put(keyOf(row.key()), ByteBuffer.wrap(requireNonNull(row.value())));
        }
        long wrong = Stream.of(rows.keySet(), found.keySet(), changes.keySet())
                .flatMap(Set::stream)
                .filter(key -> ahead.getOrDefault(key, List.of()).stream()
                        .noneMatch(change -> Objects.equals(change.value, found.get(key))))
                .filter(key -> changes.containsKey(key)
                        ? !mayWin(requireNonNull(changes.get(key)).values(), found.get(key))
                        : !Objects.equals(rows.get(key), found.get(key)))
                .distinct()
                .count();
        rows = found;
        rowsId = recorded.id();
        if (wrong > 0 && isWhole) {
            hasEnded = true;
            scope.verdict()
                    .add(new Finding(
                            Finding.Kind.ALTERED,
                            fromMs,
                            "shared table '" + table.topic() + "'",
                            "%d rows differ from its topic's at %s".formatted(wrong, Instant.ofEpochMilli(fromMs))));
        } else if (wrong > 0) {
            giveUp(fromMs, "its topic may no longer hold the records that they came from");
        }
    }

    /// Takes the last change of a key in each partition that has one.
    private boolean mayWin(Collection<Change> changes, @Nullable ByteBuffer value) {
        long latestMs = changes.stream().mapToLong(Change::stampMs).max().orElseThrow();
        return changes.stream()
                .anyMatch(change -> Objects.equals(change.value, value) && (!isOrderly || change.stampMs == latestMs));
    }

    private void giveUp(long fromMs, String reason) {
        hasEnded = true;
        scope.verdict()
                .unjudged("the rows of shared table '%s'%s, since %s"
                        .formatted(
                                table.topic(),
                                fromMs == 0 ? "" : " from " + Instant.ofEpochMilli(fromMs) + " on",
                                reason));
    }

    @Override
    public void close() {
        parts.forEach(part -> part.records.close());
    }
}
