package dev.tidewater.node.job;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Migration;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The store's copies of the [Amendments] that a loss in Kafka must not undo. The wiring is in [StoredExtensions].
/// Every method blocks.
public record StoredAmendments(CheckpointStore store) {
    private static final String FOLDER = "amendments";
    private static final String MIGRATION = "migration.1";

    record Migrated(Migration migration, @Nullable Conversion conversion, String fingerprint) {
        JobRecord applyTo(JobRecord job) {
            return job.migrated(migration, conversion, fingerprint);
        }
    }

    private record Retention(long ms) {}

    void keepMigration(JobRecord job) throws IOException {
        Migration migration = job.spec().migration();
        if (migration != null) {
            PackedJson.put(store, FOLDER, MIGRATION, new Migrated(migration, job.conversion(), job.fingerprint()));
        }
    }

    Optional<Migrated> findMigration() throws IOException {
        return PackedJson.find(store, FOLDER, MIGRATION, Migrated.class);
    }

    void keepSuccessor(JobSpec spec) throws IOException {
        PackedJson.put(store, FOLDER, successorOf(spec.incarnation()), spec);
    }

    Optional<JobSpec> findSuccessor(int incarnation) throws IOException {
        return PackedJson.find(store, FOLDER, successorOf(incarnation), JobSpec.class);
    }

    private static String successorOf(int incarnation) {
        return "layout-" + incarnation + ".1";
    }

    public void keepRetention(String sink, Duration retention) throws IOException {
        PackedJson.put(store, FOLDER, retentionOf(sink), new Retention(retention.toMillis()));
    }

    /// The record's retentions, or the store's where those are longer, since either may have gone back.
    public Map<String, Duration> sinkRetentions(JobRecord job) throws IOException {
        Map<String, Duration> all = new HashMap<>();
        for (var recorded : job.sinkRetentionsMs().entrySet()) {
            long storedMs = PackedJson.find(store, FOLDER, retentionOf(recorded.getKey()), Retention.class)
                    .map(Retention::ms)
                    .orElse(0L);
            all.put(recorded.getKey(), Duration.ofMillis(Math.max(recorded.getValue(), storedMs)));
        }
        return all;
    }

    private static String retentionOf(String sink) {
        return "retention-" + sink + ".1";
    }
}
