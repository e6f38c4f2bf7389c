package dev.tidewater.node.migration;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.LaneEnd;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.Share;
import dev.tidewater.core.worker.OfflineCut;
import dev.tidewater.core.worker.TrialReplay;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.CleanStop;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.StoredLedgers;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/// Writes an [OfflineCut] of a job that has been stopped cleanly. It changes nothing in Kafka.
public final class OfflineSavepoint {
    private static final String ADVICE =
            " Stop the producers, let the job run until it has caught up, and stop it with `tidewater down`. Then try again.";

    private OfflineSavepoint() {}

    public static SavedJob write(Cluster cluster, String url) {
        JobRecord job = cluster.job();
        Layout layout = cluster.layout();
        VersionStore versions = cluster.versions();
        cluster.demandMigrated();
        // A restore reads from their start any partitions that a source has gained since the job stopped.
        KafkaConfig kafka = cluster.kafka().withGrowing(job.topics().keySet());
        try (KafkaLog log = KafkaLog.open(kafka.withFencing(Fencing.MARKER), CleanStop.PATIENCE);
                Topics topics = Topics.open(kafka);
                CheckpointStore store = cluster.openStore();
                CheckpointStore target = CheckpointStore.open(url)) {
            long ledgerEnd = topics.endOffsets(layout.clusterLedger().topic()).getFirst();
            StoredLedgers stored = new StoredLedgers(log, layout);
            Map<LaneId, LaneLedger> ledgers = layout.lanes().stream().collect(toMap(lane -> lane, stored::of));
            if (!CleanStop.unrecorded(layout, kafka).isEmpty()) {
                throw new UserError("The job is running, or was not stopped cleanly." + ADVICE);
            }
            SavepointWriter writer = new SavepointWriter(target, job.id());
            writer.claim();
            Map<LaneId, LaneEnd> ends = new Replays(log, layout, versions::graph, ledgers)
                    .<LaneEnd>run(job.id(), store, TrialReplay::savedEnd);
            if (!ends.values().stream().allMatch(LaneEnd::hasSentAll)) {
                throw new UserError("The job has input that it had not answered when it stopped." + ADVICE);
            }
            List<JobVersion> upgrades = stored.cluster().upgrades();
            JobVersion newest = JobVersion.newestOf(upgrades);
            Layout version = layout.of(newest, versions.graph(newest));
            SavedJob saved = new OfflineCut(version, upgrades, ledgers, ends, System.currentTimeMillis())
                    .export(url, ledgerEnd, task -> export(store, task, target));
            writer.seal(versions.copyTo(writer, saved));
            return saved;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Share export(CheckpointStore store, Exporter.Task task, CheckpointStore target) {
        try {
            return CheckpointExport.run(store, task, target, () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
