package dev.tidewater.core.table;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.table.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/// The shared tables in a savepoint.
///
/// @param first a whole update, with the rows that its earliest lane goes on with. Its prospects are the changes
///     that follow all others.
/// @param later the changes that lanes have yet to meet, each with its time. Only an offline savepoint has any.
public record SavedTables(TableUpdate first, List<TableUpdate> later) {
    public static SavedTables decode(Slice file) {
        ByteReader in = new ByteReader().reset(file);
        TableUpdate first = TableUpdate.read(in);
        List<TableUpdate> later = new ArrayList<>();
        while (in.remaining() > 0) {
            later.add(TableUpdate.read(in));
        }
        return new SavedTables(first, later);
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        Slice.of(first.encode()).copyTo(out);
        later.forEach(update -> Slice.of(update.encode()).copyTo(out));
        return out.toArray();
    }

    /// The same without the later changes and the prospects that build on them, which then have to be read again.
    public SavedTables withoutLater() {
        Set<String> changed = changedLater();
        return new SavedTables(first, List.of()).keepingProspectsOf(topic -> !changed.contains(topic));
    }

    /// The same with only some tables' prospects.
    public SavedTables keepingProspectsOf(Predicate<String> topics) {
        List<Prospect> kept = first.prospects().stream()
                .filter(each -> topics.test(each.topic()))
                .toList();
        return new SavedTables(first.with(kept), later);
    }

    /// The same with the prospects of some tables among the later changes, since nobody can read those again.
    public SavedTables withProspectsOf(Predicate<String> topics) {
        List<TableUpdate> all = new ArrayList<>(later);
        TableState state = last();
        for (Prospect next : first.prospects()) {
            if (topics.test(next.topic())) {
                Map<String, Rows> rows = new TreeMap<>(state.rows());
                Map<String, TableProgress> progress = new TreeMap<>(state.progress());
                rows.computeIfPresent(next.topic(), (_, before) -> before.with(next.changes()));
                progress.put(next.topic(), next.progress());
                state = new TableState(next.atMs(), rows, progress);
                all.add(TableUpdate.of(
                        TableUpdate.Made.TIMELESS, next.atMs(), false, state, Map.of(next.topic(), next.changes())));
            }
        }
        return new SavedTables(first, all).keepingProspectsOf(topics.negate());
    }

    /// When the last of the later changes takes effect, or 0.
    public long lastChangeMs() {
        return later.isEmpty() ? 0 : later.getLast().head.fromMs();
    }

    /// The topics of the tables that have later changes.
    public Set<String> changedLater() {
        return later.stream()
                .flatMap(update -> update.head.tables().stream())
                .map(TableUpdate.Section::topic)
                .collect(Collectors.toSet());
    }

    /// The tables after all changes.
    public TableState last() {
        TableState state = first.applyTo(TableState.NONE);
        for (TableUpdate update : later) {
            state = update.applyTo(state);
        }
        return state;
    }

    /// The updates that begin a restored job's table log. They settle no more time than their changes need, and
    /// leave the prospects to its first leader.
    ///
    /// @param openMs the first time that is to stay open if no change has a later one
    /// @param adapted gives a saved state as the restored job is to have it
    public List<TableUpdate> restored(long openMs, UnaryOperator<TableState> adapted) {
        List<TableUpdate> updates = new ArrayList<>();
        TableState state = first.applyTo(TableState.NONE);
        TableUpdate pending = first;
        long fromMs = 0;
        for (TableUpdate next : later) {
            updates.add(pending.leadingTo(fromMs, adapted.apply(state).cutAt(next.head.fromMs())));
            pending = next;
            fromMs = next.head.fromMs();
            state = next.applyTo(state);
        }
        long untilMs = later.isEmpty() ? Math.min(state.untilMs(), openMs) : fromMs;
        TableState last = adapted.apply(state).cutAt(untilMs);
        updates.add(pending.leadingTo(fromMs, last));
        List<Prospect> ahead = first.prospects();
        if (!ahead.isEmpty()) {
            // A whole update replaces the prospects that an earlier attempt at the restore has written.
            updates.add(
                    TableUpdate.whole(TableUpdate.Made.TIMELESS, untilMs, last).with(ahead));
        }
        return updates;
    }
}
