package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableDraft;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What is known of one table beyond the settled time, which all tables share. A table with a longer delay than
/// another's reads ahead of that time, since its changes would otherwise wait where Kafka may compact them.
final class Outlook implements AutoCloseable {
    /// Further changes wait in the topic.
    private static final long MOST_BYTES = 32 << 20;

    /// A table's next version.
    ///
    /// @param isAnew whether the changes lead to it from other rows than its last ones
    record Version(Rows rows, List<Row> changes, TableProgress progress, boolean isAnew) {}

    final TableFeed feed;
    private final boolean readsAhead;
    private final Deque<Prospect> waiting = new ArrayDeque<>();
    private long bytes;
    private long settledMs;

    /// The table log has the prospects up to this time.
    private long writtenMs = Long.MIN_VALUE;

    /// From when the feed's draft counts, and the progress that it builds on.
    private long draftMs;

    private @Nullable TableProgress drafted;

    /// The rows before the feed's draft.
    private Rows draftedRows;

    /// @param recorded the table's prospects in the log that adds up to `state`
    /// @param isAllFromTopic false if the table may have rows that this topic never held
    Outlook(
            Log log,
            DeclaredTable<?, ?> table,
            TableState state,
            List<Prospect> recorded,
            boolean readsAhead,
            boolean isAllFromTopic) {
        this.readsAhead = readsAhead;
        Rows rows = state.rows().getOrDefault(table.topic(), Rows.NONE);
        drafted = state.progress().get(table.topic());
        for (Prospect prospect : recorded) {
            add(prospect);
            rows = rows.with(prospect.changes());
            writtenMs = prospect.atMs();
            draftMs = (Math.floorDiv(writtenMs, DeclaredTable.STEP_MS) + 1) * DeclaredTable.STEP_MS;
        }
        draftedRows = rows;
        TableState last = drafted == null
                ? state
                : new TableState(draftMs, Map.of(table.topic(), rows), Map.of(table.topic(), drafted));
        feed = new TableFeed(log, table, last, isAllFromTopic);
    }

    private void add(Prospect prospect) {
        waiting.add(prospect);
        bytes += prospect.bytes();
        drafted = prospect.progress();
    }

    /// See [TableFeed#advance].
    boolean advance(long untilMs, long presentMs, long spreadMs) {
        settledMs = untilMs;
        draftMs = Math.max(draftMs, untilMs);
        boolean worked = feed.advance(draftMs, presentMs, spreadMs);
        boolean isNextWhole = feed.isAnew() && draftMs <= untilMs;
        long completeMs = readsAhead && !isNextWhole && bytes < MOST_BYTES ? feed.completeBeforeMs() : 0;
        if (completeMs <= draftMs) {
            return worked;
        }
        if (feed.isAnew() || !feed.progress().equals(drafted)) {
            List<Row> changes = feed.takeChangesFrom(draftedRows);
            draftedRows = draftedRows.with(changes);
            add(new Prospect(feed.topic(), draftMs, changes, feed.progress()));
        }
        draftMs = completeMs;
        return true;
    }

    /// Up to when the version that [#takeVersion] gives holds.
    long versionEndsMs() {
        return waiting.stream()
                .mapToLong(Prospect::atMs)
                .filter(atMs -> atMs > settledMs)
                .findFirst()
                .orElseGet(() -> draftMs > settledMs ? draftMs : feed.completeBeforeMs());
    }

    /// The version of the first time that is not settled.
    Version takeVersion(TableState before) {
        if (draftMs <= settledMs) {
            boolean isAnew = feed.isAnew();
            TableDraft draft = feed.takeDraft();
            drafted = feed.progress();
            draftedRows = draft.rows();
            return new Version(draft.rows(), draft.changes(), drafted, isAnew);
        }
        Rows rows = before.rows().getOrDefault(feed.topic(), Rows.NONE);
        if (waiting.isEmpty() || waiting.element().atMs() > settledMs) {
            return new Version(rows, List.of(), requireNonNull(before.progress().get(feed.topic())), false);
        }
        Prospect due = waiting.remove();
        bytes -= due.bytes();
        return new Version(rows.with(due.changes()), due.changes(), due.progress(), false);
    }

    /// The prospects for the next update of the log.
    Stream<Prospect> takeProspects(boolean isForWhole) {
        long afterMs = isForWhole ? Long.MIN_VALUE : writtenMs;
        writtenMs = waiting.isEmpty() ? writtenMs : waiting.getLast().atMs();
        return waiting.stream().filter(prospect -> prospect.atMs() > afterMs);
    }

    long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        feed.close();
    }
}
