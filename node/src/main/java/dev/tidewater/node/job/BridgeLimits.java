package dev.tidewater.node.job;

import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.SizeLimit;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.SourceLimits;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.job.StoredAmendments.Migrated;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Raises the size limit of the bridges of a job from before 0.4.0, while it runs. Every method blocks.
///
/// The new limit begins where the bridged partitions end at some moment after every [FerryFence] stands. So each
/// record that an earlier release has judged to any effect keeps the old limit.
public record BridgeLimits(Topics topics, Cluster cluster) {
    /// Records where the new limit begins, unless it is too early. The store gets a copy of that, or of what
    /// `migrate` has recorded. Returns whether nothing is left to do.
    public boolean raise() throws IOException {
        JobRecord job = cluster.job();
        try (CheckpointStore store = cluster.openStore()) {
            StoredAmendments stored = new StoredAmendments(store);
            if (!job.spec().startOffsets().isEmpty() && !Copies.hasFullLimit(job.spec())) {
                if (!areOldFerriesFenced()) {
                    return false;
                }
                Migration from = stored.findMigration().map(Migrated::migration).orElseGet(this::presentEnds);
                SourceLimits.raise(
                        topics, new Layout(cluster.layout().graph(), job.spec().after(from)));
                job = job.amend(topics, seen -> seen.migrated(from, null, seen.fingerprint()));
            }
            stored.keepMigration(job);
        }
        return true;
    }

    /// What is certain by now. Its answers hold for good, but it may have none for a record.
    public SizeLimit lookUp() throws IOException {
        JobSpec recorded =
                JobRecord.read(topics, cluster.job().name()).orElseThrow().spec();
        if (Copies.hasFullLimit(recorded)) {
            return SizeLimit.of(recorded);
        }
        try (CheckpointStore store = cluster.openStore()) {
            Optional<Migrated> lost = new StoredAmendments(store).findMigration();
            if (lost.isPresent()) {
                return SizeLimit.of(recorded.after(lost.get().migration()));
            }
        }
        Migration ends = presentEnds();
        Migration before = areOldFerriesFenced() ? Migration.NONE : ends;
        return (bridged, offset) ->
                offset < before.end(bridged) ? OptionalInt.of(Topic.MAX_FORWARD_BYTES) : OptionalInt.empty();
    }

    /// Where the partitions end, of the bridged topics and of the topics of their copies.
    public static Map<String, List<Long>> ends(Topics topics, Layout layout) {
        Map<String, List<Long>> ends = new TreeMap<>();
        try (BlockingLog log = new BlockingLog(topics)) {
            for (Stage stage : layout.stages()) {
                if (stage.kind() == Stage.Kind.BRIDGE || layout.hasSourceTime(stage)) {
                    ends.put(
                            stage.topic(),
                            IntStream.range(0, topics.endOffsets(stage.topic()).size())
                                    .mapToObj(stage::partition)
                                    .map(log::end)
                                    .toList());
                }
            }
        }
        return ends;
    }

    private Migration presentEnds() {
        return new Migration(0, ends(topics, cluster.layout()), Map.of());
    }

    private boolean areOldFerriesFenced() {
        Layout layout = cluster.layout();
        try (KafkaLog log = KafkaLog.open(cluster.kafka().withFencing(Fencing.MARKER))) {
            StoredLedgers ledgers = new StoredLedgers(log, layout);
            return layout.lanes().stream()
                    .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.BRIDGE
                            && BridgeShare.of(layout, lane).hasFerry())
                    .allMatch(lane -> ledgers.of(lane).bridged().fenced());
        }
    }
}
