package dev.tidewater.node.migration;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.migration.OldRejects;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Migration.Cutover;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.BridgeLimits;
import dev.tidewater.state.offline.CheckpointReader;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;

/// Reads from a stopped job's logs where its bridges have come to.
record BridgeCutovers(Topics topics, Layout layout, Map<LaneId, LaneLedger> ledgers, String storeUrl) {
    /// @param mayRepeatRejects whether rejects that cannot be counted are sent again
    Migration read(boolean mayRepeatRejects) {
        Map<String, List<Long>> ends = BridgeLimits.ends(topics, layout);
        Map<String, List<Cutover>> cutovers = new TreeMap<>();
        try (BlockingLog log = new BlockingLog(topics)) {
            for (Stage stage : layout.stages()) {
                if (stage.kind() == Stage.Kind.BRIDGE) {
                    cutovers.put(
                            stage.topic(),
                            IntStream.range(
                                            0,
                                            requireNonNull(ends.get(stage.topic()))
                                                    .size())
                                    .mapToObj(stage::partition)
                                    .map(each -> cutoverOf(log, stage, each, mayRepeatRejects))
                                    .toList());
                } else if (layout.hasSourceTime(stage)) {
                    ends.put(
                            stage.topic(),
                            IntStream.range(0, stage.lanes())
                                    .mapToObj(lane -> endOfOldCopies(log, new LaneId(stage.index(), lane)))
                                    .toList());
                }
            }
        }
        return new Migration(Long.MAX_VALUE, ends, cutovers);
    }

    /// The offset of the lane's first fence, or else its end. No checkpoint lies beyond such a fence.
    private long endOfOldCopies(BlockingLog log, LaneId lane) {
        Partition home = layout.stage(lane.stage()).partition(lane.index());
        Signer signer = new Signer(layout.spec());
        long from = requireNonNull(ledgers.get(lane)).groups().stream()
                .mapToLong(group -> group.status().current().offset())
                .max()
                .orElseThrow();
        LongAccumulator first = new LongAccumulator(Math::min, log.end(home));
        log.read(home, from, first.get(), record -> {
            if (Control.isIn(record) && Control.read(record.value(), signer, lane) instanceof Control.FencingFrontier) {
                first.accumulate(record.offset());
            }
        });
        return first.get();
    }

    /// Each lane's bin read one of the first partitions, and a ferry its share of those that were added.
    private Cutover cutoverOf(BlockingLog log, Stage bridge, Partition bridged, boolean mayRepeatRejects) {
        LaneId lane = new LaneId(bridge.index(), bridged.index() % bridge.lanes());
        LaneLedger ledger = requireNonNull(ledgers.get(lane));
        boolean wasAdded = bridged.index() >= bridge.lanes();
        long from = wasAdded
                ? ledger.bridged().offsets().getOrDefault(bridged.index(), 0L)
                : ledger.status(Stage.HOUSEKEEPING_BIN).current().offset();
        long end = log.end(bridged);
        long lead = ledger.rewinds().originOffset(bridged.index(), from) - from;
        if (from > end || ledger.rewinds().originOffset(bridged.index(), end) - end != lead) {
            throw new UserError(
                    "%s has lost records, and its bridge has no checkpoint from after that, so nothing has changed. Run the earlier release until it has taken its checkpoints, and stop it again."
                            .formatted(bridged));
        }
        OldRejects.Bounds owed = wasAdded ? new OldRejects.Bounds(0, 0) : owedRejects(log, lane, ledger, end);
        if (owed.earliest() != owed.latest() && !mayRepeatRejects) {
            throw new UserError(
                    ("Kafka no longer shows whether the records that cannot be events at offsets %d to %d of %s have been rejected,"
                                    + " so nothing has changed. Add --repeat-rejects to have them rejected, perhaps for the second time.")
                            .formatted(owed.earliest(), owed.latest() - 1, bridged));
        }
        return new Cutover(from, owed.earliest(), lead);
    }

    private OldRejects.Bounds owedRejects(BlockingLog log, LaneId lane, LaneLedger ledger, long end) {
        Stage bridge = layout.stage(lane.stage());
        Checkpoint checkpoint = ledger.status(Stage.HOUSEKEEPING_BIN).current();
        Partition sink = bridge.sinks(lane.index()).get(Stage.REJECTS);
        long originalsStart = topics.startOffsets(bridge.topic()).get(lane.index());
        long rejectsStart = topics.startOffsets(sink.topic()).get(lane.index());
        OldRejects rejects = new OldRejects(lane.stage(), ledger, rejectsIn(lane, checkpoint));
        log.read(
                bridge.partition(lane.index()),
                Math.max(originalsStart, checkpoint.offset()),
                end,
                Log.Isolation.COMMITTED,
                rejects::onOriginal);
        log.read(
                sink,
                Math.max(rejectsStart, checkpoint.sinkOffsets().get(Stage.REJECTS)),
                log.end(sink),
                rejects::onReject);
        return rejects.owedFrom(originalsStart, rejectsStart);
    }

    /// Release 0.1.0 kept their count only in the checkpoint's files, which may be damaged.
    private OptionalLong rejectsIn(LaneId lane, Checkpoint checkpoint) {
        if (checkpoint.rejects() != null || checkpoint.id().equals(CheckpointId.ORIGIN)) {
            return OptionalLong.of(requireNonNullElse(checkpoint.rejects(), 0L));
        }
        try (CheckpointStore store = CheckpointStore.attach(storeUrl)) {
            return new CheckpointReader(store, lane, checkpoint.id())
                    .smallExtra(Stage.HOUSEKEEPING_BIN).stream()
                            .mapToLong(Bin::rejectsIn)
                            .findAny();
        } catch (DamagedCheckpointException _) {
            return OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
