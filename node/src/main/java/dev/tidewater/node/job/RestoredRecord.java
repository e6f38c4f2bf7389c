package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.SourceLimits;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a loss in Kafka from undoing a restore. The job's topic would show the replaced job again, which has stopped
/// for good, so the restored job's store has a copy of its record. Every method blocks.
public final class RestoredRecord {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredRecord.class);

    record Copy(JobRecord job) {}

    private RestoredRecord() {}

    /// Gives Kafka the record of the job in the configured store again, if it has gone back to a replaced job's.
    ///
    /// @param seen the one that Kafka has
    /// @return the one that Kafka has afterwards
    public static JobRecord regain(JobRecord seen, Config config, Topics topics) {
        boolean isElsewhere =
                config.find(Setting.STORE).isPresent() && !config.store().equals(seen.store());
        try {
            return isElsewhere ? regain(seen, JobRestore.storeOf(config), config, topics) : seen;
        } catch (IOException e) {
            LOG.debug("The configured store shows no restored job", e);
            return seen;
        }
    }

    /// The same, for a caller that knows the store. The job then finds by itself what its logs have lost.
    public static JobRecord regain(JobRecord seen, String store, Config config, Topics topics) throws IOException {
        Optional<Copy> copy;
        try (CheckpointStore files = CheckpointStore.attach(store)) {
            StoredAmendments stored = new StoredAmendments(files);
            if (stored.isUnrestored()) {
                return seen;
            }
            copy = stored.findRestored()
                    .filter(found -> found.job.spec().beginning().replaced().contains(seen.id()));
        }
        if (copy.isEmpty()) {
            return seen;
        }
        JobRecord job = copy.get().job;
        Layout layout = new Layout(FirstCode.of(job, config).graph(job.params()), job.spec());
        LOG.warn("Kafka has lost the restore of the job '{}'. It gets its record and its topics back", job.name());

        TopicSetup setup = new TopicSetup(topics);
        Map<Boolean, List<Topic>> areLeft =
                layout.topics().stream().collect(Collectors.partitioningBy(topic -> topics.exists(topic.name())));
        setup.grow(requireNonNull(areLeft.get(true)));
        setup.create(requireNonNull(areLeft.get(false)), job.durability());
        SourceLimits.raise(topics, layout);
        restoreTables(layout, topics);

        Map<String, TopicIdentity> identities = new TreeMap<>(job.topics());
        layout.topics().stream()
                .map(Topic::name)
                .filter(name -> !seen.topics().containsKey(name))
                .forEach(name -> identities.put(name, topics.identify(name)));
        JobRecord regained = job.with(new JobRecord.Incarnation(job.spec(), identities), null);
        return seen.amend(topics, newest -> newest.id().equals(seen.id()) ? regained : newest);
    }

    private static void restoreTables(Layout layout, Topics topics) {
        if (layout.tableLogs().stream()
                .allMatch(log -> topics.endOffsets(log.topic()).getFirst() > 0)) {
            return;
        }
        Restoration start = requireNonNull(layout.spec().restoration());
        try (CheckpointStore files = CheckpointStore.attach(start.url())) {
            Savepoint savepoint = Savepoint.open(files);
            if (!savepoint.id().equals(start.savepoint())) {
                throw new IOException("another one lies there");
            }
            new SharedTables(topics, layout).restore(savepoint, LOG::info);
        } catch (IOException | SavepointException e) {
            throw new UserError(
                    "Kafka has lost the restored job's shared tables, so put its savepoint back at %s: %s"
                            .formatted(start.url(), e.getMessage()),
                    e);
        }
    }
}
