package dev.tidewater.core.table;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Writes the table log while its coordinator leads. About once a second it settles the tables for a further span of
/// time, which lies almost their delay ahead of the clock.
///
/// It goes on from what the log holds, and reads each update back before it makes the next. It has a [Log] of its own,
/// since trouble in a table's topic is no reason for a coordinator to step down.
public final class Sequencer {
    private static final long PROBE_MS = 250;

    private final Layout layout;
    private final TableBoard board;
    private final Log log;
    private final Clock clock;
    private final long leastCostBetweenWholes;
    private final List<Outlook> outlooks = new ArrayList<>();
    private Prospects prospects = new Prospects(0);
    private @Nullable TableLogReader reader;
    private @Nullable FirstUpdate firstUpdate;
    private List<SetBack> setBacks = List.of();

    /// What the feeds' drafts build on.
    private TableState basis = TableState.NONE;

    /// Where the log ends if its last update counts.
    private long expectedEnd;

    private long nextProbeMs = Long.MIN_VALUE;
    private @Nullable String gap;

    /// @param summaryInterval at least about so many idle updates come between two whole ones
    public Sequencer(Layout layout, TableBoard board, Log log, Clock clock, int summaryInterval) {
        this.layout = layout;
        this.board = board;
        this.log = log;
        this.clock = clock;
        this.leastCostBetweenWholes = (long) summaryInterval * TableFold.RECORD_COST;
    }

    /// One bounded duty cycle. Returns whether it did anything.
    public boolean doWork() {
        TableBoard.Mandate mandate = board.mandate;
        if (reader != null && (mandate == null || !mandate.setBacks().equals(setBacks))) {
            reader.close();
            reader = null;
            if (firstUpdate != null) {
                firstUpdate.close();
                firstUpdate = null;
            }
            closeFeeds();
            board.sequencersProblems = List.of();
            board.lacks = Map.of();
        }
        if (mandate == null || failure() != null) {
            return false;
        }
        if (reader == null) {
            setBacks = mandate.setBacks();
            reader = new TableLogReader(log, layout.tableLog(), setBacks, Long.MAX_VALUE);
            prospects = new Prospects(setBacks.size());
            expectedEnd = 0;
        }
        try {
            return advance(reader, mandate);
        } catch (LogGapException e) {
            gap = String.valueOf(e.getMessage());
            board.sequencersProblems = List.of("shared tables cannot be kept up, because " + gap);
            return false;
        }
    }

    private boolean advance(TableLogReader tableLog, TableBoard.Mandate mandate) {
        long presentMs = mandate.presentMs();
        boolean worked = tableLog.advance((_, update) -> {
            prospects.onUpdate(update);
            return true;
        });
        Appender appender = log.appender(layout.tableLog());
        if (tableLog.atEnd() && tableLog.position() >= expectedEnd && appender.acknowledged() == appender.appended()) {
            worked |= extend(tableLog, presentMs, mandate.spreadMs(), mandate.firstLoads());
        }
        if (hasAllTables(basis)) {
            recallFirstLoads(mandate.firstLoads());
        }
        if (clock.nowMs() >= nextProbeMs) {
            nextProbeMs = clock.nowMs() + PROBE_MS;
            feeds().forEach(feed -> feed.probe(presentMs));
            exchangeWithOperator();
            board.sequencersProblems = problems(tableLog.fold().state(), presentMs);
        }
        return worked;
    }

    private void recallFirstLoads(FirstLoads firstLoads) {
        Map<String, FirstLoad> stored = firstLoads.stored();
        if (stored != null && stored.isEmpty()) {
            firstUpdate = firstUpdate != null ? firstUpdate : new FirstUpdate(log, layout.tableLog());
            Map<String, FirstLoad> found = firstUpdate.advance();
            if (!found.isEmpty()) {
                var _ = firstLoads.submit(found);
            }
        }
    }

    /// A consent counts only for the very lack that it names.
    private void exchangeWithOperator() {
        Map<String, String> lacks = new TreeMap<>();
        for (TableFeed feed : feeds()) {
            String accepted = board.consents.remove(feed.topic());
            if (accepted != null && feed.lack().equals(Optional.of(accepted))) {
                feed.onConsent();
            }
            feed.lack().ifPresent(text -> lacks.put(feed.topic(), text));
        }
        board.lacks = lacks;
    }

    private boolean extend(TableLogReader tableLog, long presentMs, long spreadMs, FirstLoads firstLoads) {
        TableState state = tableLog.fold().state();
        if (outlooks.isEmpty() || !state.equals(basis)) {
            closeFeeds();
            Map<String, FirstLoad> stored = firstLoads.stored();
            if (stored == null && !hasAllTables(state)) {
                return false;
            }
            basis = state;
            layout.graph().tables().forEach(table -> outlooks.add(outlookOf(table)));
            if (stored != null) {
                for (TableFeed feed : feeds()) {
                    FirstLoad earlier = stored.get(feed.topic());
                    if (earlier != null) {
                        feed.beginWith(earlier);
                    } else if (state.equals(TableState.NONE) && firstLoads.hasHadLog()) {
                        feed.onFirstLoadUnknown();
                    }
                }
            }
        }
        boolean worked = false;
        for (Outlook outlook : outlooks) {
            outlook.feed.onSetBack(setBacks.isEmpty() ? 0 : setBacks.getLast().presentMs());
            worked |= outlook.advance(state.untilMs(), presentMs, spreadMs);
        }
        long untilMs = outlooks.stream().mapToLong(Outlook::versionEndsMs).min().orElseThrow();
        if (untilMs <= state.untilMs() || !(hasAllTables(state) || firstLoads.submit(madeLoads()))) {
            return worked;
        }
        TableUpdate.Made made = new TableUpdate.Made(presentMs, setBacks.size());
        long wholeBytes =
                state.bytes() + outlooks.stream().mapToLong(Outlook::bytes).sum();
        boolean isSummaryDue = tableLog.fold().costSinceWhole() > Math.max(wholeBytes, leastCostBetweenWholes);
        expectedEnd = tableLog.position();
        append(settle(made, untilMs));
        if (isSummaryDue) {
            append(TableUpdate.whole(made, state.untilMs(), basis));
        }
        return true;
    }

    private boolean hasAllTables(TableState state) {
        return layout.graph().tables().stream()
                .allMatch(table -> state.progress().containsKey(table.topic()));
    }

    private Map<String, FirstLoad> madeLoads() {
        Map<String, FirstLoad> loads = new TreeMap<>();
        feeds().forEach(feed -> feed.firstLoad().ifPresent(load -> loads.put(feed.topic(), load)));
        return loads;
    }

    private Outlook outlookOf(DeclaredTable<?, ?> table) {
        return new Outlook(
                log,
                table,
                basis,
                prospects.from(table.topic(), basis.untilMs()),
                layout.graph().tables().stream().anyMatch(other -> other.effectiveMs(0) < table.effectiveMs(0)),
                !layout.spec().beginning().movedTables().contains(table.topic()));
    }

    /// Makes the tables' next versions the basis.
    private TableUpdate settle(TableUpdate.Made made, long untilMs) {
        TableState before = basis;
        boolean isWhole = false;
        Map<String, Rows> rows = new TreeMap<>();
        Map<String, TableProgress> progress = new TreeMap<>();
        Map<String, List<Row>> changes = new TreeMap<>();
        for (Outlook outlook : outlooks) {
            String topic = outlook.feed.topic();
            Outlook.Version next = outlook.takeVersion(before);
            isWhole |= next.isAnew();
            rows.put(topic, next.rows());
            progress.put(topic, next.progress());
            if (!next.progress().equals(before.progress().get(topic))) {
                changes.put(topic, next.changes());
            }
        }
        basis = new TableState(untilMs, rows, progress);
        return isWhole
                ? TableUpdate.whole(made, before.untilMs(), basis)
                : TableUpdate.of(made, before.untilMs(), false, basis, changes);
    }

    private void append(TableUpdate update) {
        List<Prospect> ahead = outlooks.stream()
                .flatMap(outlook -> outlook.takeProspects(update.head.whole()))
                .toList();
        for (byte[] record : update.with(ahead).recordsAt(expectedEnd)) {
            log.appender(layout.tableLog()).append(new Slice(), Slice.of(record));
            expectedEnd++;
        }
    }

    private void closeFeeds() {
        outlooks.forEach(Outlook::close);
        outlooks.clear();
    }

    private List<TableFeed> feeds() {
        return outlooks.stream().map(outlook -> outlook.feed).toList();
    }

    private List<String> problems(TableState state, long presentMs) {
        List<String> problems = new ArrayList<>();
        board.lacks.forEach((topic, lack) -> problems.add(
                "inputs that read a shared table wait for '%s': %s. See that the topic holds every row, and then give `tidewater accept-gap %s`, which loads the table anew"
                        .formatted(topic, lack, topic)));
        feeds().stream()
                .filter(feed -> feed.lack().isEmpty())
                .filter(feed -> Math.max(state.untilMs(), feed.completeBeforeMs()) < presentMs)
                .forEach(feed -> problems.add(
                        "inputs that read a shared table wait for '%s': %s".formatted(feed.topic(), feed.obstacle())));
        state.progress().forEach((topic, progress) -> {
            TableProgress.Remark remark = progress.remark();
            if (remark != null && remark.isShown(presentMs)) {
                problems.add("shared table '%s' may lack changes: at %s, %s%s"
                        .formatted(
                                topic,
                                Instant.ofEpochMilli(remark.atMs()),
                                remark.text(),
                                remark.count() > 1 ? " (the last of " + remark.count() + " such cases)" : ""));
            }
        });
        if (layout.graph().tables().stream()
                .anyMatch(table -> state.untilMs() > table.effectiveMs(presentMs + 2 * AgreedClock.TOLERANCE_MS))) {
            problems.add(
                    "shared tables cannot change before %s, since the clocks have been ahead. Give `tidewater set-time-back`, or if no lane is ahead, go on from a final savepoint"
                            .formatted(Instant.ofEpochMilli(state.untilMs())));
        }
        return problems;
    }

    /// How long the driver may wait for I/O after [#doWork] has returned false.
    public long idleNs() {
        return TimeUnit.MILLISECONDS.toNanos(PROBE_MS / 5);
    }

    /// Why it cannot go on, or null. The driver then starts another with a fresh log.
    public @Nullable String failure() {
        return log.landmarks().losses().stream()
                .filter(lost -> lost.partition().equals(layout.tableLog()))
                .map(Sighting::lossText)
                .findFirst()
                .orElse(gap != null ? gap : log.failure());
    }
}
