package dev.tidewater.node.job;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Migration;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The store's copies of the [Amendments] that a loss in Kafka must not undo. The wiring is in [StoredExtensions].
/// Every method blocks.
public record StoredAmendments(CheckpointStore store) {
    private static final String FOLDER = "amendments";
    private static final String MIGRATION = "migration.1";
    private static final String RESTORED = "restored.1";
    private static final String UNRESTORED = "unrestored.1";
    private static final String LAYOUT = "layout-";
    private static final String TOPICS = "topics-";

    record Migrated(Migration migration, @Nullable Conversion conversion, String fingerprint) {
        JobRecord applyTo(JobRecord job) {
            return job.migrated(migration, conversion, fingerprint);
        }
    }

    private record Retention(long ms) {}

    private record OwnTopics(Map<String, TopicIdentity> topics) {}

    /// @param isLifted whether the operator has since taken the sink's retention away
    record Mark(boolean isLifted) {}

    void keepMigration(JobRecord job) throws IOException {
        Migration migration = job.spec().migration();
        if (migration != null) {
            PackedJson.put(store, FOLDER, MIGRATION, new Migrated(migration, job.conversion(), job.fingerprint()));
        }
    }

    Optional<Migrated> findMigration() throws IOException {
        return PackedJson.find(store, FOLDER, MIGRATION, Migrated.class);
    }

    void keepRestored(RestoredRecord.Copy copy) throws IOException {
        PackedJson.put(store, FOLDER, RESTORED, copy);
    }

    Optional<RestoredRecord.Copy> findRestored() throws IOException {
        return PackedJson.find(store, FOLDER, RESTORED, RestoredRecord.Copy.class);
    }

    /// Notes that the operator has given this restored job up. See [RestoreUndoing].
    void keepUnrestored() throws IOException {
        store.put(FOLDER, UNRESTORED, _ -> {});
    }

    boolean isUnrestored() throws IOException {
        return store.list(FOLDER).contains(UNRESTORED);
    }

    void keepSuccessor(JobSpec spec) throws IOException {
        PackedJson.put(store, FOLDER, successorOf(spec.incarnation()), spec);
    }

    Optional<JobSpec> findSuccessor(int incarnation) throws IOException {
        return PackedJson.find(store, FOLDER, successorOf(incarnation), JobSpec.class);
    }

    /// Those of all resizes that have divided the state.
    List<JobSpec> successors() throws IOException {
        List<JobSpec> all = new ArrayList<>();
        for (String file : store.list(FOLDER)) {
            if (file.startsWith(LAYOUT)) {
                PackedJson.find(store, FOLDER, file, JobSpec.class).ifPresent(all::add);
            }
        }
        return all;
    }

    private static String successorOf(int incarnation) {
        return LAYOUT + incarnation + ".1";
    }

    /// Notes the topics that no other layout of the job uses, and that go when this one does.
    void keepOwnTopics(int incarnation, Map<String, TopicIdentity> topics) throws IOException {
        PackedJson.put(store, FOLDER, topicsOf(incarnation), new OwnTopics(topics));
    }

    /// The same for the jobs that this one has replaced, whose topics come back if Kafka does.
    void keepReplacedTopics(Map<String, TopicIdentity> topics) throws IOException {
        keepOwnTopics(0, topics);
    }

    List<String> ownTopicsLeft(int incarnation, Topics kafka) throws IOException {
        return leftOf(ownTopics(incarnation), kafka);
    }

    Map<String, TopicIdentity> ownTopics(int incarnation) throws IOException {
        return topicsIn(topicsOf(incarnation));
    }

    /// Those that are still there. One that somebody has made anew is another topic.
    static List<String> leftOf(Map<String, TopicIdentity> known, Topics kafka) {
        return known.entrySet().stream()
                .filter(own -> kafka.isStill(own.getKey(), own.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    Map<String, TopicIdentity> topicsOfAllLayouts() throws IOException {
        Map<String, TopicIdentity> all = new HashMap<>();
        for (String file : store.list(FOLDER)) {
            if (file.startsWith(TOPICS)) {
                all.putAll(topicsIn(file));
            }
        }
        return all;
    }

    private Map<String, TopicIdentity> topicsIn(String file) throws IOException {
        return PackedJson.find(store, FOLDER, file, OwnTopics.class)
                .map(OwnTopics::topics)
                .orElse(Map.of());
    }

    private static String topicsOf(int incarnation) {
        return TOPICS + incarnation + ".1";
    }

    /// See [SinkRetention].
    void keepMark(String sink, boolean isLifted) throws IOException {
        PackedJson.put(store, FOLDER, markOf(sink), new Mark(isLifted));
    }

    Optional<Mark> findMark(String sink) throws IOException {
        return PackedJson.find(store, FOLDER, markOf(sink), Mark.class);
    }

    private static String markOf(String sink) {
        return "marked-" + sink + ".1";
    }

    void keepRetention(String sink, Duration retention) throws IOException {
        PackedJson.put(store, FOLDER, retentionOf(sink), new Retention(retention.toMillis()));
    }

    /// The record's retentions, or the store's where those are longer, since either may have gone back.
    public Map<String, Duration> sinkRetentions(JobRecord job) throws IOException {
        Map<String, Duration> all = new HashMap<>();
        for (var recorded : job.sinkRetentionsMs().entrySet()) {
            if (findMark(recorded.getKey()).filter(Mark::isLifted).isPresent()) {
                continue;
            }
            long storedMs = retentionMs(recorded.getKey());
            all.put(recorded.getKey(), Duration.ofMillis(Math.max(recorded.getValue(), storedMs)));
        }
        return all;
    }

    long retentionMs(String sink) throws IOException {
        return PackedJson.find(store, FOLDER, retentionOf(sink), Retention.class)
                .map(Retention::ms)
                .orElse(0L);
    }

    private static String retentionOf(String sink) {
        return "retention-" + sink + ".1";
    }
}
