package dev.tidewater.node.job;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.table.OfflineTables;
import dev.tidewater.core.table.SavedTables;
import dev.tidewater.core.table.TableCut;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.core.table.TableProgress;
import dev.tidewater.core.table.TableUpdate;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// The work on a job's shared tables that is done outside the sequencer and the writers. Every call blocks.
public final class SharedTables {
    private final Topics topics;
    private final Layout layout;

    public SharedTables(Topics topics, Layout layout) {
        this.topics = topics;
        this.layout = layout;
    }

    /// An offset of the table log, no later than `most`, before which no time from `fromMs` on needs a record.
    public long neededFrom(long fromMs, long most, List<SetBack> setBacks) {
        TableFold fold = new TableFold(setBacks);
        long[] needed = {0};
        read(record -> {
            if (fold.accept(record.offset(), record.value()) && fold.fromMs() <= fromMs) {
                needed[0] = fold.wholeOffset();
            }
            return record.offset() < most && fold.fromMs() <= fromMs;
        });
        return Math.min(needed[0], most);
    }

    /// The tables as they were just before a time.
    SavedTables savedAt(long timeMs, List<SetBack> setBacks) {
        TableCut cut = new TableCut(timeMs, setBacks);
        read(record -> cut.needsMoreAfter(record.offset(), record.value()));
        if (!cut.isSettled()) {
            throw new UserError("the shared tables have not been settled up to its time; see `tidewater status`");
        }
        return new SavedTables(cut.whole(), List.of());
    }

    /// The same for a job that is down. It settles no more, and the restored one goes on from where it had got.
    SavedTables savedOffline(OfflineTables.Times times, List<SetBack> setBacks) {
        return OfflineTables.find(
                times,
                setBacks,
                visitor -> read(record -> {
                    visitor.accept(record.value(), record.offset());
                    return true;
                }));
    }

    private void read(Predicate<LogRecord> goesOn) {
        try (BlockingLog log = new BlockingLog(topics)) {
            log.readWhile(
                    layout.tableLog(),
                    topics.startOffsets(layout.tableLog().topic()).getFirst(),
                    goesOn);
        }
    }

    /// Refuses a restore that would leave a table without some of its saved changes.
    void check(Savepoint savepoint) throws IOException {
        SavepointManifest.Tables saved = savepoint.manifest().tables();
        if (saved != null) {
            demandDue(usable(savepoint, saved).lastChangeMs());
        }
    }

    /// No table can change until the last saved change has taken effect, which may be longer than its own delay.
    private void demandDue(long lastChangeMs) {
        if (lastChangeMs == 0) {
            return;
        }
        long presentMs = CommandClock.ask(topics, layout.graph().name()).latestMs();
        for (DeclaredTable<?, ?> table : layout.graph().tables()) {
            long earlyMs = lastChangeMs - table.effectiveMs(presentMs);
            if (earlyMs > 0) {
                throw new UserError(
                        "The savepoint has a change of a shared table that takes effect at %s, and '%s' could not change until then. Try again in %d s."
                                .formatted(Instant.ofEpochMilli(lastChangeMs), table.topic(), earlyMs / 1000));
            }
        }
    }

    /// A table that is loaded has to be there for every lane, so no time can then be settled beforehand. The other
    /// tables read their later changes again.
    private SavedTables usable(Savepoint savepoint, SavepointManifest.Tables saved) throws IOException {
        SavedTables all = SavedTables.decode(Slice.of(savepoint.code(saved.file())))
                .withProspectsOf(
                        topic -> savepoint.job().wasOffline() && keepsRows(topic, saved) && !isSame(topic, saved))
                .keepingProspectsOf(topic -> keepsDelay(topic, saved) && isSame(topic, saved));
        List<String> declared = List.copyOf(layout.graph().tableTopics());
        Set<String> kept =
                all.last().keeping(topic -> keepsRows(topic, saved)).rows().keySet();
        if (kept.containsAll(declared)) {
            return all;
        }
        for (String topic : all.changedLater()) {
            if (kept.contains(topic) && !isSame(topic, saved)) {
                throw new UserError(
                        ("The savepoint has changes of the shared table '%s' that some of its lanes have yet to meet, and this Kafka does not."
                                        + " They cannot be kept while another shared table is added. Restore it with the tables that it has,"
                                        + " and add the other one from a final savepoint.")
                                .formatted(topic));
            }
        }
        return all.withoutLater();
    }

    private boolean keepsRows(String topic, SavepointManifest.Tables saved) {
        return layout.graph().tableTopics().contains(topic)
                && (isSame(topic, saved)
                        || layout.spec().beginning().movedTables().contains(topic));
    }

    /// Otherwise the changes that it had read ahead have other times, and are read again.
    private boolean keepsDelay(String topic, SavepointManifest.Tables saved) {
        Map<String, Long> before = saved.delaysMs();
        return before != null && Objects.equals(before.get(topic), delaysMs().get(topic));
    }

    private Map<String, Long> delaysMs() {
        Map<String, Long> delays = new TreeMap<>();
        layout.graph().tables().forEach(table -> delays.put(table.topic(), table.delayMs()));
        return delays;
    }

    private boolean isSame(String topic, SavepointManifest.Tables saved) {
        return topics.identify(topic).id().equals(saved.topicIds().get(topic));
    }

    /// Refuses to move a table without its rows, which an offline savepoint of release 0.5.0 lacks.
    ///
    /// @param whole see [dev.tidewater.core.restore.Allowances#wholeTables]
    void demandRows(SavepointManifest saved, Set<String> whole) {
        List<String> lacking =
                saved.tables() == null ? layout.spec().beginning().movedTables() : List.of();
        if (!lacking.containsAll(whole)) {
            throw new UserError(
                    "--whole-table is only for a shared table whose rows the savepoint lacks on another Kafka.");
        }
        if (!whole.containsAll(lacking)) {
            throw new UserError(
                    ("The savepoint has no rows of the shared tables %1$s, and this Kafka has other topics. Take the savepoint again with"
                                    + " this release. Or send all rows to those topics, and add --whole-table %1$s.")
                            .formatted(String.join(",", lacking)));
        }
    }

    /// Begins a restored job's table log with those of a savepoint's tables that the job still has. If an attempt has
    /// been cut short, the next one may call it again.
    void restore(Savepoint savepoint, Consumer<String> progress) throws IOException {
        SavepointManifest.Tables saved = savepoint.manifest().tables();
        long timeMs = savepoint.job().timeMs();
        if (layout.tableLogs().isEmpty()) {
            return;
        }
        if (saved == null) {
            demandNothingAfter(timeMs);
            return;
        }

        SavedTables tables = usable(savepoint, saved);
        Map<String, List<Long>> moved = new TreeMap<>();
        Set<String> kept = new HashSet<>();
        tables.last().keeping(layout.graph().tableTopics()::contains).progress().forEach((topic, read) -> {
            if (!keepsRows(topic, saved)) {
                progress.accept("%s has been made again, so its table is loaded anew, without the saved rows."
                        .formatted(topic));
                return;
            }
            kept.add(topic);
            if (!isSame(topic, saved)) {
                moved.put(topic, topics.startOffsets(topic));
                progress.accept(
                        ("%s is another topic than the saved job read. The table keeps its saved rows, and this topic's records change them."
                                        + " What the other one has from the offsets %s on counts only if it is sent here.")
                                .formatted(
                                        topic,
                                        read.places().stream()
                                                .map(TableProgress.Place::offset)
                                                .toList()));
            }
        });

        // A new source's earlier records count a millisecond before the savepoint's time, and need its rows by then.
        List<TableUpdate> updates = tables.restored(
                timeMs - 1, state -> state.keeping(kept::contains).movedTo(moved));
        demandNothingAfter(Math.max(timeMs, updates.getLast().untilMs()));
        try (BlockingLog log = new BlockingLog(topics)) {
            long end = log.end(layout.tableLog());
            for (TableUpdate update : updates) {
                for (byte[] record : update.recordsAt(end)) {
                    log.append(layout.tableLog(), record);
                    end++;
                }
            }
        }
    }

    private void demandNothingAfter(long timeMs) {
        TableFold earlier = new TableFold(List.of());
        read(record -> {
            if (earlier.accept(record.offset(), record.value())
                    && earlier.state().untilMs() > timeMs) {
                throw new UserError("The job writes to %s, which has been written to before. Delete it."
                        .formatted(layout.tableLog().topic()));
            }
            return true;
        });
    }

    /// Adds the job's tables, if it has any, to a savepoint that is about to be sealed.
    SavepointManifest addTo(SavepointWriter savepoint, SavepointManifest manifest, Supplier<SavedTables> saved)
            throws IOException {
        if (layout.tableLogs().isEmpty()) {
            return manifest;
        }
        byte[] content = saved.get().encode();
        String name = VersionFiles.nameOf(content);
        savepoint.putCode(name, content);
        Map<String, String> ids = new TreeMap<>();
        layout.graph()
                .tableTopics()
                .forEach(topic -> ids.put(topic, topics.identify(topic).id()));
        return manifest.with(new SavepointManifest.Tables(name, ids, delaysMs()));
    }
}
