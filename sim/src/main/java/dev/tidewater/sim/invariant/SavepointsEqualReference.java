package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Series;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testkit.StateVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/// A savepoint holds exactly the state, timers and windows of a single-machine run over the input before its time, and
/// says rightly where the later input begins. Its files are read as a restore would read them.
public final class SavepointsEqualReference implements Invariant {
    private final Layout layout;
    private final Signer signer;
    private final OutputEqualsReference outputs;
    private final Map<LaneId, List<Stored>> inputs = new HashMap<>();
    private final List<Sent> sent = new ArrayList<>();

    public SavepointsEqualReference(Layout layout, OutputEqualsReference outputs) {
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        this.outputs = outputs;
        outputs.observeInput((lane, record) ->
                inputs.computeIfAbsent(lane, _ -> new ArrayList<>()).add(record));
    }

    @Override
    public void onOutput(Sent output) {
        sent.add(output);
    }

    /// Returns how many items it has.
    public int check(CheckpointStore place) throws IOException {
        Savepoint savepoint = Savepoint.open(place);
        savepoint.requireFiles();
        SavedJob job = savepoint.job();
        Set<String> expected = stateOfReference(job);
        Set<String> found = new TreeSet<>();
        Map<Bin, BinCounts> counts = new HashMap<>();
        for (Share share : job.shares()) {
            savepoint.read(share, item -> {
                if (!found.add(textOf(share.stage(), item)) && !(item instanceof Item.Timer)) {
                    throw broken("it has twice " + textOf(share.stage(), item));
                }
            });
            savepoint
                    .counts(share)
                    .forEach(bin -> counts.put(new Bin(new LaneId(share.stage(), share.lane()), bin.bin()), bin));
        }
        inputs.forEach((lane, records) -> {
            if (layout.hasSourceTime(layout.stage(lane.stage()))) {
                checkCopies(job, lane, records, counts, expected);
            } else if (job.stageFor(layout, layout.stage(lane.stage())).isPresent()) {
                checkResumeOffset(job, lane, records);
                expectEarlyRecords(job, lane, records, expected);
            }
        });
        if (!found.equals(expected)) {
            throw broken("at %d it lacks %s, and should not have %s"
                    .formatted(job.timeMs(), some(expected, found), some(found, expected)));
        }
        checkOutput(job, counts);
        return found.size();
    }

    private static List<String> some(Set<String> these, Set<String> butNot) {
        return these.stream().filter(each -> !butNot.contains(each)).limit(3).toList();
    }

    private Graph graphOf(SavedJob job) {
        return job.version() == JobVersion.FIRST
                ? layout.graph()
                : Editions.of(layout, job.upgrades().get(job.version() - JobVersion.FIRST - 1));
    }

    private Set<String> stateOfReference(SavedJob job) {
        Graph graph = graphOf(job);
        Graph version = graph.within(layout.graph().wiring());
        Map<Integer, Node.Keyed> operators = new HashMap<>();
        graph.operators().forEach(operator -> operators.put(graph.numberOf(operator), operator));
        Set<String> all = new TreeSet<>();
        // An open window is a cell that has a timer.
        Map<String, String> windowsByTimer = new HashMap<>();
        Set<String> windowTimers = new HashSet<>();
        outputs.runBefore(job.timeMs()).showState(new StateVisitor() {
            @Override
            public void onValue(int node, String state, byte[] key, byte[] entry, byte[] value) {
                Node.Keyed operator = operators.get(node);
                if (operator == null) {
                    return;
                }
                if (operator.function() instanceof FixedWindows) {
                    long startMs = ByteBuffer.wrap(entry).getLong();
                    long closingMs = ByteBuffer.wrap(value).getLong();
                    Slice total = Slice.of(Arrays.copyOfRange(value, Long.BYTES, value.length));
                    windowsByTimer.put(
                            text(node, new Item.Timer(operator.name(), Slice.of(key), closingMs, startMs)),
                            text(node, new Item.Window(operator.name(), Slice.of(key), startMs, closingMs, total)));
                } else {
                    operator.function().states().stream()
                            .filter(each -> graph.numbering()
                                    .cellsOf(operator.name(), each.name())
                                    .equals(state))
                            .forEach(each -> all.add(text(
                                    node,
                                    new Item.Value(
                                            operator.name(),
                                            each.name(),
                                            Slice.of(key),
                                            Slice.of(entry),
                                            Slice.of(value)))));
                }
            }

            @Override
            public void onTimer(int node, byte[] key, long timeMs, long tag) {
                Node.Keyed operator = operators.get(node);
                if (operator == null) {
                    return;
                }
                Set<String> into = operator.function() instanceof FixedWindows ? windowTimers : all;
                into.add(text(node, new Item.Timer(operator.name(), Slice.of(key), timeMs, tag)));
            }

            private String text(int node, Item item) {
                return textOf(
                        version.stageOf(requireNonNull(operators.get(node)).id()), item);
            }
        });
        windowTimers.forEach(timer -> all.add(requireNonNull(windowsByTimer.get(timer))));
        return all;
    }

    private void checkResumeOffset(SavedJob job, LaneId lane, List<Stored> records) {
        long offset = job.stage(lane.stage()).lanes().get(lane.index()).resumeOffset();
        for (Stored record : records) {
            boolean isLater = record.timestampMs() >= job.timeMs();
            if (record.offset() == offset
                    ? !isLater
                    : record.offset() < offset && isLater && record.payload().key() != null) {
                throw broken(
                        "lane %s is to resume at %d from %d, but has %s".formatted(lane, offset, job.timeMs(), record));
            }
        }
    }

    /// A source that has had no version yet keeps all the events that a restored job would not read.
    private void expectEarlyRecords(SavedJob job, LaneId lane, List<Stored> records, Set<String> expected) {
        Graph version = graphOf(job).within(layout.graph().wiring());
        if (!version.awaits(version.rootOfStage(lane.stage()))) {
            return;
        }
        long end = job.stage(lane.stage()).lanes().get(lane.index()).resumeOffset();
        for (Stored record : records) {
            Slice key = Slice.of(record.payload().key());
            if (record.offset() < end && key.length() > 0 && record.payload().origin(signer, lane) == null) {
                expected.add(textOf(
                        lane.stage(),
                        new Item.Waiting(
                                key,
                                job.timeMs(),
                                lane.index(),
                                record.offset(),
                                Slice.of(record.payload().value()),
                                outputs.asLogged(lane, record).envelope(false))));
            }
        }
    }

    /// Adds the copies that have to be waiting to `expected`.
    private void checkCopies(
            SavedJob job, LaneId lane, List<Stored> records, Map<Bin, BinCounts> counts, Set<String> expected) {
        SavedStage stage = job.stage(lane.stage());
        Map<Integer, Long> coveredBefore = new HashMap<>(requireNonNull(stage.bridgedFrom()));
        counts.forEach((bin, its) -> {
            if (bin.lane().equals(lane)) {
                its.copied().forEach((partition, offset) -> coveredBefore.merge(partition, offset + 1, Math::max));
            }
        });
        Set<List<Long>> seen = new HashSet<>();
        long laneMs = 0;
        for (Stored record : records) {
            Origin origin = record.payload().origin(signer, lane);
            laneMs = Math.max(
                    laneMs, SourceTime.of(record.payload().control(signer, lane), origin, record.timestampMs()));
            if (origin == null || !seen.add(List.of((long) origin.lane().index(), origin.offset()))) {
                continue;
            }
            boolean isRead = record.offset() < stage.lanes().get(lane.index()).readOffset();
            if (isRead
                    != (origin.offset()
                            < coveredBefore.getOrDefault(origin.lane().index(), 0L))) {
                throw broken("lane %s covers %s, which is wrong for %s".formatted(lane, coveredBefore, origin));
            }
            Slice key = Slice.of(record.payload().key());
            if (isRead && key.length() > 0 && origin.dueMs(laneMs) >= job.timeMs()) {
                expected.add(textOf(
                        lane.stage(),
                        new Item.Waiting(
                                key,
                                origin.dueMs(laneMs),
                                origin.lane().index(),
                                origin.offset(),
                                Slice.of(record.payload().value()),
                                record.envelope(true))));
            }
        }
    }

    /// A sink that was added after the savepoint had had nothing.
    private long countFor(Sent output, SavedJob job, BinCounts bin) {
        int channel = job.stage(output.bin().lane().stage())
                .channels()
                .indexOf(output.partition().name().topic());
        Stage stage = layout.stage(output.bin().lane().stage());
        Series then = stage.seriesWhenThereWere(bin.produced().size());
        return channel < 0
                ? 0
                : bin.produced().get(then.of(channel, stage.series().strand(output.series())));
    }

    private void checkOutput(SavedJob job, Map<Bin, BinCounts> counts) {
        for (Sent output : sent) {
            boolean isBefore = output.position().timeMs() < job.timeMs();
            if (job.stopped() && !isBefore) {
                throw broken("the job has stopped at " + job.timeMs() + ", but has sent " + output);
            }
            BinCounts bin = counts.get(output.bin());
            if (bin != null && isBefore != (output.position().ordinal() < countFor(output, job, bin))) {
                throw broken(bin + " at " + job.timeMs() + " does not fit " + output);
            }
        }
        // The world also has input for a source that the job may stop without ever gaining.
        if (outputs.due().stream()
                .filter(output -> !job.stopped()
                        || job.stageFor(layout, layout.stage(output.lane().stage()))
                                .isPresent())
                .anyMatch(output -> output.timeMs() < job.timeMs())) {
            throw broken("output from before " + job.timeMs() + " has not been sent: " + outputs.due());
        }
    }

    private static String textOf(int stage, Item item) {
        List<Object> fields = switch (item) {
            case Item.Value value -> List.of(value.operator(), value.state(), hex(value.entry()), hex(value.value()));
            case Item.Timer timer -> List.of(timer.operator(), timer.timeMs(), timer.tag());
            case Item.Window window ->
                List.of(window.operator(), window.startMs(), window.closingMs(), hex(window.total()));
            case Item.Waiting waiting ->
                List.of(
                        waiting.timeMs(),
                        waiting.partition(),
                        waiting.offset(),
                        hex(waiting.value()),
                        waiting.envelope());
        };
        return stage + " " + item.getClass().getSimpleName() + " " + hex(item.key()) + fields;
    }

    private static String hex(Slice bytes) {
        return bytes.isNull() ? "null" : HexFormat.of().formatHex(bytes.toArray());
    }
}
