package dev.tidewater.node.job;

import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes a replaced job the job again, once Kafka has gone back to before its final savepoint. The restored job's first
/// state then holds lost input, and only the replaced job has earlier restore points. That job finds the loss by
/// itself. Any later restores and resizes are undone too. See `journal/bugs/witness-5.md`.
///
/// Each step can be repeated, and the replaced job's stop is lifted last. Every method blocks.
///
/// @param config the restored job's
public record RestoreUndoing(Savepoint savepoint, SavedCode former, Config config, Topics topics) {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreUndoing.class);
    private static final String NOT_FROM_IT = "the job does not descend from this savepoint";

    /// The highest incarnation of a job and its undone successors, as far as its store can still tell.
    public static int lastIncarnation(JobRecord job) {
        int own = job.spec().incarnation();
        try (CheckpointStore store = CheckpointStore.attach(job.store())) {
            return Math.max(own, logbookOf(store, job).lastIncarnation());
        } catch (UncheckedIOException e) {
            LOG.debug("The store of the replaced job cannot be read", e);
            return own;
        }
    }

    private static Logbook logbookOf(CheckpointStore store, JobRecord job) {
        return new Logbook(StoredLogbook.of(store, job).readNow());
    }

    /// Returns the replaced job's record. A refusal changes nothing.
    ///
    /// @param stopNodes is run before anything is changed
    JobRecord run(Runnable stopNodes) throws IOException {
        JobRecord seen = JobRecord.read(topics, former.job().name())
                .orElseThrow(() -> refusal("this Kafka has no job of that name"));
        if (seen.id().equals(former.job().id()) && seen.store().equals(config.store())) {
            return seen;
        }
        JobRecord restored = restored(seen);
        JobRecord replaced = former.job()
                .lastIn(topics)
                .orElseThrow(
                        () -> refusal(
                                "this Kafka never had its job (if it has gone back past several restores, give an earlier savepoint)"));
        demandGoneBack(replaced);
        StoreClaim.demand(replaced.store(), replaced.id());
        Layout layout = restored.firstLayout(FirstCode.of(restored, config), config);
        try (CheckpointStore own = CheckpointStore.attach(restored.store(config));
                CheckpointStore formers = CheckpointStore.attach(replaced.store())) {
            var _ = heirs(restored, layout);
            stopNodes.run();
            List<Heir> heirs = heirs(restored, layout);

            StoredLogbook logbook = StoredLogbook.of(formers, former.job());
            logbook.writeNow(new Logbook.Unrestored(
                    heirs.stream().mapToInt(Heir::lastIncarnation).max().orElseThrow(),
                    heirs.stream().flatMap(Heir::abandonment).toList()));
            for (Topic sink : layout.topics()) {
                if (sink.isCompactedSink()) {
                    CompactionHold.handOver(sink.name(), own, formers);
                }
            }
            for (Heir heir : heirs) {
                giveUp(heir, replaced);
            }
            JobRecord job = seen.amend(topics, newest -> newest.id().equals(restored.id()) ? replaced : newest);
            if (!job.id().equals(replaced.id())) {
                throw new UserError("Another restore came first. Look at the job, and try again.");
            }
            logbook.deleteStop();
            return job;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /// Kafka may have its record, or have lost that too.
    private JobRecord restored(JobRecord seen) throws IOException {
        Optional<JobRecord> job = Optional.of(seen);
        if (seen.id().equals(former.job().id())) {
            try (CheckpointStore store = CheckpointStore.attach(JobRestore.storeOf(config))) {
                job = new StoredAmendments(store).findRestored().map(RestoredRecord.Copy::job);
            }
        }
        return job.filter(each ->
                        each.spec().beginning().replaced().contains(former.job().id()))
                .orElseThrow(() -> refusal(NOT_FROM_IT));
    }

    /// The jobs that have followed the replaced one, newest first.
    private List<Heir> heirs(JobRecord restored, Layout layout) throws IOException {
        List<Heir> heirs = new ArrayList<>(List.of(Heir.read(restored, layout.graph(), restored.store(config))));
        while (!heirs.getLast()
                .job()
                .spec()
                .beginning()
                .replaced()
                .getLast()
                .equals(former.job().id())) {
            heirs.add(heirs.getLast().readFormer());
        }
        if (!heirs.getLast().start().savepoint().equals(savepoint.id())) {
            throw refusal(NOT_FROM_IT);
        }
        // A job that has gone on may have trimmed the input of the former one's restore points.
        if (heirs.stream().anyMatch(Heir::hasAcceptedLoss)) {
            throw refusal("the restored job has accepted a loss");
        }
        return heirs;
    }

    private void demandGoneBack(JobRecord replaced) {
        Layout layout = new Layout(former.layout().graph(), replaced.spec());
        String ledger = layout.clusterLedger().topic();
        TopicIdentity identity = replaced.topics().get(ledger);
        if (identity == null
                || !topics.isStill(ledger, identity)
                || new ReplacedJob(replaced, topics, config.kafka())
                                .ledgerOf(layout)
                                .savepoints()
                                .stoppedMs()
                        != 0) {
            throw refusal("Kafka has not taken the former job's own topics back to before its final savepoint");
        }
        try (BlockingLog log = new BlockingLog(replaced.bind(config.kafka(), layout)
                .withGrowing(replaced.topics().keySet()))) {
            if (savepoint.manifest().landmarks().stream()
                    .filter(seen -> topics.exists(seen.partition().topic()))
                    .noneMatch(log::isLost)) {
                throw refusal("Kafka has lost nothing that the savepoint holds");
            }
        }
    }

    /// Keeps it from being regained, and deletes the topics that only it has used.
    private void giveUp(Heir heir, JobRecord replaced) throws IOException {
        Map<String, TopicIdentity> own = new TreeMap<>();
        try (CheckpointStore store = CheckpointStore.attach(heir.store())) {
            StoredAmendments stored = new StoredAmendments(store);
            stored.keepUnrestored();
            for (Heir.Part each : heir.layouts()) {
                Layout layout = each.layout();
                own.putAll(stored.ownTopics(layout.spec().incarnation()));
                layout.topics().stream()
                        .filter(topic -> !TopicClaims.isUsers(layout, topic))
                        .forEach(
                                topic -> Optional.ofNullable(heir.job().topics().get(topic.name()))
                                        .ifPresent(known -> own.put(topic.name(), known)));
            }
        }
        own.keySet().removeAll(replaced.topics().keySet());
        new TopicSetup(topics).delete(StoredAmendments.leftOf(own, topics));
    }

    private static UserError refusal(String why) {
        return new UserError("The restore cannot be undone, since %s. Nothing has been changed.".formatted(why));
    }
}
