package dev.tidewater.node.migration;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.LandmarkSurvey;
import dev.tidewater.core.savepoint.LaneEnd;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.worker.OfflineCut;
import dev.tidewater.core.worker.TrialReplay;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.CleanStop;
import dev.tidewater.node.job.CommandClock;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.SavepointSeal;
import dev.tidewater.node.job.StoreToken;
import dev.tidewater.node.job.StoredLedgers;
import dev.tidewater.node.job.StoredLogbook;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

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
                CheckpointStore target = new PatientStore(CheckpointStore.open(url))) {
            long ledgerEnd = topics.endOffsets(layout.clusterLedger().topic()).getFirst();
            StoredLedgers stored = new StoredLedgers(log, layout);
            Map<LaneId, LaneLedger> ledgers = layout.lanes().stream().collect(toMap(lane -> lane, stored::of));
            if (!CleanStop.unrecorded(layout, kafka).isEmpty()) {
                throw new UserError("The job is running, or was not stopped cleanly." + ADVICE);
            }
            try (CheckpointStore whole = CheckpointStore.attach(job.store(cluster.config()))) {
                if (!StoreToken.isOf(topics, whole, job)) {
                    throw afterLoss("the store was last used with other logs than these");
                }
            }
            Logbook logbook = new Logbook(new StoredLogbook(store).readNow());
            demandNoLoss(logbook);
            long presentMs = CommandClock.ask(topics, job.name()).presentMs();
            SavepointWriter writer = new SavepointWriter(target, job.id());
            writer.claim();
            Map<LaneId, LaneEnd> ends = new Replays(log, layout, versions::graph, ledgers, logbook)
                    .<LaneEnd>run(job.id(), store, TrialReplay::savedEnd);
            if (!ends.values().stream().allMatch(LaneEnd::hasSentAll)) {
                throw new UserError("The job has input that it had not answered when it stopped." + ADVICE);
            }
            demandNothingPassed(layout, topics, ends);
            List<JobVersion> upgrades = stored.cluster().upgrades();
            OfflineCut cut = new OfflineCut(
                    version -> layout.of(version, versions.graph(version)), upgrades, ledgers, ends, presentMs);
            if (cut.isBetweenVersions()) {
                throw new UserError("An upgrade has begun in only some of the job's lanes." + ADVICE);
            }
            SavedJob saved = cut.export(url, ledgerEnd, task -> export(new PatientStore(store), task, target));
            LandmarkSurvey survey = new LandmarkSurvey(log, layout, saved, logbook.expected(), logbook.acceptances());
            log.await("the last records of the job's topics", CleanStop.PATIENCE, () -> survey.advance() != null);
            LandmarkSurvey.Result found = requireNonNull(survey.advance());
            if (found.flaw() != null) {
                throw afterLoss(found.flaw());
            }
            new SavepointSeal(
                            topics,
                            layout,
                            versions,
                            logbook.setBacks(),
                            stored.cluster().savepoints().schedule())
                    .putOffline(writer, saved, found.landmarks(), cut.times());
            return saved;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Partitions that a source has gained are judged by their records.
    private static void demandNoLoss(Logbook logbook) {
        if (logbook.stopMs() != Long.MAX_VALUE) {
            throw afterLoss(Outcome.adviceAt(logbook.stopMs()));
        }
        if (logbook.begun() != null) {
            throw afterLoss("the acceptance of a loss was cut short");
        }
        for (Logbook.Found found : logbook.open()) {
            if (!found.lost().added()) {
                throw afterLoss(found.lost().lossText());
            }
        }
    }

    /// No lane may have gone past the time of a record in a partition that its source has gained.
    private static void demandNothingPassed(Layout layout, Topics topics, Map<LaneId, LaneEnd> ends) {
        try (BlockingLog log = new BlockingLog(topics)) {
            for (Stage source :
                    layout.stages().stream().filter(layout::goesByStamps).toList()) {
                long reachedMs = ends.entrySet().stream()
                        .filter(lane -> lane.getKey().stage() == source.index())
                        .mapToLong(lane -> lane.getValue().timeMs())
                        .max()
                        .orElseThrow();
                List<Long> starts = topics.startOffsets(source.topic());
                for (int index = source.partitions(); index < starts.size(); index++) {
                    Partition added = new Partition(source.topic(), index);
                    log.readWhile(added, starts.get(index), first -> {
                        if (first.timestampMs() < reachedMs) {
                            throw afterLoss("the job has passed over records in the added partition " + added);
                        }
                        return false;
                    });
                }
            }
        }
    }

    private static UserError afterLoss(String reason) {
        return new UserError(
                "The savepoint cannot be taken, since " + reason + ". Start the job, and see `tidewater status`.");
    }

    private static Share export(CheckpointStore store, Exporter.Task task, CheckpointStore target) {
        try (ExecutorService readers = Executors.newFixedThreadPool(CheckpointExport.READERS)) {
            return CheckpointExport.run(store, task, target, readers, () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
