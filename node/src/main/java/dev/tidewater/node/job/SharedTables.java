package dev.tidewater.node.job;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.table.TableCut;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.core.table.TableProgress;
import dev.tidewater.core.table.TableState;
import dev.tidewater.core.table.TableUpdate;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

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

    /// The tables as they were just before a time, in the form that a savepoint holds.
    /// A job that is down settles no more, and the restored one goes on from where it had got.
    private byte[] savedAt(SavedJob saved, List<SetBack> setBacks) {
        if (saved.wasOffline()) {
            TableFold all = new TableFold(setBacks);
            read(record -> {
                var _ = all.accept(record.offset(), record.value());
                return true;
            });
            long presentMs = CommandClock.ask(topics, layout.graph().name()).presentMs();
            Optional<TableUpdate> leapt = TableCut.ofLeapt(all, saved.timeMs(), presentMs);
            if (leapt.isPresent()) {
                return leapt.get().encode();
            }
        }
        TableCut cut = new TableCut(saved.timeMs(), setBacks);
        read(record -> cut.needsMoreAfter(record.offset(), record.value()));
        if (!cut.isSettled() && !saved.wasOffline()) {
            throw new UserError("the shared tables have not been settled up to its time; see `tidewater status`");
        }
        return cut.whole().encode();
    }

    private void read(Predicate<LogRecord> goesOn) {
        try (BlockingLog log = new BlockingLog(topics)) {
            log.readWhile(
                    layout.tableLog(),
                    topics.startOffsets(layout.tableLog().topic()).getFirst(),
                    goesOn);
        }
    }

    /// Begins a restored job's table log with those of a savepoint's tables that the job still has. If an attempt has
    /// been cut short, the next one may call it again.
    void restore(Savepoint savepoint, Consumer<String> progress) throws IOException {
        SavepointManifest.Tables saved = savepoint.manifest().tables();
        if (layout.tableLogs().isEmpty()) {
            return;
        }
        TableFold earlier = new TableFold(List.of());
        read(record -> {
            if (earlier.accept(record.offset(), record.value())
                    && earlier.state().untilMs() > savepoint.job().timeMs()) {
                throw new UserError("The job writes to %s, which has been written to before. Delete it."
                        .formatted(layout.tableLog().topic()));
            }
            return true;
        });
        if (saved == null) {
            return;
        }
        TableState state = TableUpdate.decode(Slice.of(savepoint.code(saved.file())))
                .applyTo(TableState.NONE)
                .keeping(layout.graph().tableTopics()::contains);
        Map<String, List<Long>> moved = new TreeMap<>();
        List<String> remade = new ArrayList<>();
        state.progress().forEach((topic, read) -> {
            if (topics.identify(topic).id().equals(saved.topicIds().get(topic))) {
                return;
            }
            if (!layout.spec().beginning().movedTables().contains(topic)) {
                remade.add(topic);
                progress.accept("%s has been made again, so its table is loaded anew, without the saved rows."
                        .formatted(topic));
            } else {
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
        long settledMs = Math.min(state.untilMs(), savepoint.job().timeMs() - 1);
        try (BlockingLog log = new BlockingLog(topics)) {
            TableUpdate.whole(
                            TableUpdate.Made.TIMELESS,
                            0,
                            state.keeping(topic -> !remade.contains(topic))
                                    .movedTo(moved)
                                    .cutAt(settledMs))
                    .recordsAt(log.end(layout.tableLog()))
                    .forEach(record -> log.append(layout.tableLog(), record));
        }
    }

    /// Adds the job's tables, if it has any, to a savepoint that is about to be sealed.
    public SavepointManifest addTo(SavepointWriter savepoint, SavepointManifest manifest, List<SetBack> setBacks)
            throws IOException {
        if (layout.tableLogs().isEmpty()) {
            return manifest;
        }
        byte[] content = savedAt(manifest.job(), setBacks);
        String name = VersionFiles.nameOf(content);
        savepoint.putCode(name, content);
        Map<String, String> ids = new TreeMap<>();
        layout.graph()
                .tableTopics()
                .forEach(topic -> ids.put(topic, topics.identify(topic).id()));
        return manifest.with(new SavepointManifest.Tables(name, ids));
    }
}
