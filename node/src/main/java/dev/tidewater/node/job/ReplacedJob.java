package dev.tidewater.node.job;

import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The job that has a restored one's name on its Kafka.
record ReplacedJob(JobRecord job, Topics kafka, KafkaConfig connection) {
    /// Refuses unless the savepoint is this job's, and the job has sent nothing since and never will.
    void demandStoppedAt(SavedJob saved, @Nullable SavedCode former) {
        String beside =
                " To run beside it, give the job another name and new sinks, and have it read that job's sources with flow.bridge.";
        if (former == null || !job.id().equals(former.job().id())) {
            throw new UserError(
                    "This Kafka has another job '%s' than the one that the savepoint is of. To replace it, restore its own final savepoint."
                                    .formatted(job.name())
                            + beside);
        }
        if (!saved.stopped()) {
            throw new UserError(
                    ("The savepoint is not final, so the job '%s' has sent later output, which would come twice. To replace that job,"
                                            + " restore what `tidewater savepoint --final` writes.")
                                    .formatted(job.name())
                            + beside);
        }
        if (saved.wasOffline()) {
            if (!kafka.endOffsets(former.layout().clusterLedger().topic())
                    .getFirst()
                    .equals(saved.ledgerEnd())) {
                throw new UserError("The job '%s' has run since the savepoint was taken. Stop it, and take another."
                        .formatted(job.name()));
            }
            return;
        }
        if (ledgerOf(former).savepoints().stoppedMs() != saved.timeMs()) {
            throw new UserError(
                    "This Kafka does not show that the job '%s' has stopped at the savepoint. If it has lost records, see that job's `tidewater status`, or restore on another Kafka."
                            .formatted(job.name()));
        }
    }

    /// The highest number that it has given out, also to a resize that never took over and to an undone restore.
    int lastIncarnation(SavedCode former) {
        ResizeRun resize = ledgerOf(former).resize();
        return Math.max(
                Math.max(RestoreUndoing.lastIncarnation(job), JobResize.incarnationAfter(job)),
                resize == null ? 0 : resize.incarnation());
    }

    @Nullable
    SavepointSchedule schedule(SavedCode former) {
        return ledgerOf(former).savepoints().schedule();
    }

    /// The offsets that its accepted losses have left to new records.
    Map<String, Reuse> reused(SavedCode former) {
        try (KafkaLog log = openLog()) {
            StoredLedgers ledgers = new StoredLedgers(log, former.layout());
            return ledgers.cluster().acceptances().isEmpty()
                    ? Map.of()
                    : Rewinds.reuseIn(former.layout(), lane -> ledgers.of(lane).rewinds());
        }
    }

    private KafkaLog openLog() {
        return KafkaLog.open(connection.withFencing(Fencing.MARKER), CleanStop.PATIENCE);
    }

    private ClusterState ledgerOf(SavedCode former) {
        return ledgerOf(former.layout());
    }

    ClusterState ledgerOf(Layout layout) {
        try (KafkaLog log = openLog()) {
            return new StoredLedgers(log, layout).cluster();
        }
    }
}
