package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Series;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.LaterStages;
import dev.tidewater.testkit.SourceLane;
import dev.tidewater.testkit.StateVisitor;
import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/// The savepoint from which a check starts, in place of empty state. It is read as it was written, so the check does
/// not rest on how a restore has divided it.
///
/// It is either the one that the job was started from, or one that the job has taken. In that case the earlier input is
/// still read, for its times and copies, but neither run nor compared.
final class SavedStart {
    private final Savepoint savepoint;
    private final Layout layout;
    private final boolean isOwn;
    private final Set<String> dropped;
    private final Graph graph;
    private final Map<LaneId, Map<Integer, Long>> copied = new ConcurrentHashMap<>();
    private final Map<String, Node.Keyed> operators = new HashMap<>();

    SavedStart(Savepoint savepoint, Layout layout, Function<JobVersion, Graph> versions) {
        this.savepoint = savepoint;
        this.layout = layout;
        Restoration start = layout.spec().restoration();
        this.isOwn = start == null || !start.savepoint().equals(savepoint.id());
        this.dropped = start == null || isOwn ? Set.of() : Set.copyOf(start.dropped());
        this.graph = savepoint.job().upgrades().stream()
                .filter(version -> (isOwn || layout.spec().resizing() != null)
                        && version.number() == savepoint.job().version())
                .findFirst()
                .map(versions)
                .orElse(layout.graph());
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Keyed keyed) {
                operators.put(keyed.name(), keyed);
            }
        }
    }

    /// A stage's output of an earlier time is not compared.
    long firstMs(int stage) {
        Resizing resizing = layout.resizingOf(layout.stage(stage));
        return isOwn || resizing == null
                ? runFromMs()
                : requireNonNull(resizing.takeover()).timeMs(stage);
    }

    /// For each partition, the offset of the last record whose copy had reached the lane that had a lane's keys.
    Map<Integer, Long> copiedTo(LaneId lane) {
        return copied.computeIfAbsent(
                lane,
                _ -> sharesOf(lane).stream()
                        .flatMap(share -> Unchecked.get(() -> savepoint.counts(share)).stream())
                        .flatMap(bin -> bin.copied().entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }

    private long runFromMs() {
        return isOwn ? savepoint.job().timeMs() : Long.MIN_VALUE;
    }

    /// How many records each of a lane's bins had sent to one of its sinks by then.
    long[] sentBefore(LaneId lane, int sink) {
        Stage stage = layout.stage(lane.stage());
        long[] counts = new long[stage.binsPerLane() * stage.series().strandsIn(sink)];
        String topic = stage.sinks(lane.index()).get(sink).topic();
        if (isOwn
                && savepoint
                        .job()
                        .stageFor(layout, stage)
                        .filter(saved -> saved.channels().contains(topic))
                        .isPresent()) {
            sharesOf(lane)
                    .forEach(share -> Unchecked.get(() -> savepoint.counts(share))
                            .forEach(bin -> {
                                Series then =
                                        stage.seriesWhenThereWere(bin.produced().size());
                                then.in(sink)
                                        .forEach(series ->
                                                counts[SinkCheck.placeOf(stage, bin.bin(), then.strand(series))] =
                                                        bin.produced().get(series));
                            }));
        }
        return counts;
    }

    void fill(LaneId lane, SourceLane reference) {
        StateVisitor state = reference.startAt(runFromMs());
        if (!isOwn) {
            SourceOrder order = new LaneLedger(layout, lane).origin().order();
            reference.setTime(
                    layout.spec().startMs(layout.graph().rootOfStage(lane.stage())),
                    order == null ? 0 : order.stampMs());
        }
        read(lane, item -> {
            show(item, state);
            if (!isOwn && item instanceof Item.Waiting waiting) {
                if (waiting.keepsItsPlaceIn(layout, layout.stage(lane.stage()))) {
                    reference.keep(waiting.partition(), inputOf(waiting));
                } else {
                    waiting.keptBy(layout.spec().beginning(), SavedStage.inputOf(layout, layout.stage(lane.stage())))
                            .ifPresent(kept -> reference.keepBridged(kept.partition(), inputOf(kept)));
                }
            }
        });
    }

    void fill(LaneId lane, LaterStages reference) {
        StateVisitor state = reference.startAt(lane.stage(), runFromMs());
        int lanes = layout.stage(lane.stage()).lanes();
        read(lane, item -> {
            show(item, state);
            if (!isOwn && item instanceof Item.Waiting waiting) {
                reference.keep(new Lane(lane.stage(), lanes + waiting.partition()), inputOf(waiting));
            }
        });
    }

    private static Input inputOf(Item.Waiting waiting) {
        return Input.event(
                        waiting.offset(),
                        waiting.timeMs(),
                        waiting.key().toArray(),
                        waiting.value().isNull() ? null : waiting.value().toArray())
                .in(waiting.envelope());
    }

    private List<Share> sharesOf(LaneId lane) {
        Stage stage = layout.stage(lane.stage());
        return savepoint.job().stageFor(layout, stage).stream()
                .flatMap(saved ->
                        saved.shares().stream().filter(share -> saved.mayFeed(share, lane.index(), stage.lanes())))
                .toList();
    }

    private void read(LaneId lane, Item.Sink sink) {
        int lanes = layout.stage(lane.stage()).lanes();
        try {
            for (Share share : sharesOf(lane)) {
                savepoint.read(share, item -> {
                    if (Homes.lane(item.key().toArray(), lanes) == lane.index() && !item.isAmong(dropped)) {
                        sink.accept(item);
                    }
                });
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// The reference keeps a window as [dev.tidewater.internal.graph.FixedWindows] does by itself.
    private void show(Item item, StateVisitor state) {
        byte[] key = item.key().toArray();
        switch (item) {
            case Item.Value value ->
                state.onValue(
                        graph.numberOf(operator(value.operator())),
                        graph.numbering().cellsOf(value.operator(), value.state()),
                        key,
                        value.entry().toArray(),
                        value.value().toArray());
            case Item.Timer timer ->
                state.onTimer(graph.numberOf(operator(timer.operator())), key, timer.timeMs(), timer.tag());
            case Item.Window window -> {
                Node.Keyed node = operator(window.operator());
                byte[] total = window.total().toArray();
                state.onValue(
                        graph.numberOf(node),
                        graph.numbering()
                                .cellsOf(
                                        node.name(),
                                        node.function().states().getFirst().name()),
                        key,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(window.startMs())
                                .array(),
                        ByteBuffer.allocate(Long.BYTES + total.length)
                                .putLong(window.closingMs())
                                .put(total)
                                .array());
                state.onTimer(graph.numberOf(node), key, window.closingMs(), window.startMs());
            }
            case Item.Waiting _ -> {}
        }
    }

    private Node.Keyed operator(String name) {
        return requireNonNull(operators.get(name), name);
    }
}
