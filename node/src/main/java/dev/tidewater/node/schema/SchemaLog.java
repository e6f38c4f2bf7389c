package dev.tidewater.node.schema;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.WriteOnceRecord;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Settles a job's facts about schemas. The topic `JOB.schemas` puts proposals in order, so anyone may propose, a
/// deposed
/// leader too. The store gets each fact that has counted before anything acts on it, so no loss in Kafka undoes one,
/// and
/// the topic mends the store in turn. Its calls block, and it is for one thread.
public final class SchemaLog implements AutoCloseable {
    /// @param job its id, since a restored job has the same topic
    private record Proposal(String job, SchemaFact fact) {}

    private record Seen(long offset, long stampMs, int hash) {
        static Seen of(LogRecord record) {
            return new Seen(
                    record.offset(),
                    record.timestampMs(),
                    Arrays.hashCode(record.value().toArray()));
        }
    }

    private final Topics topics;
    private final Partition partition;
    private final SchemaFiles files;
    private final String job;
    private final SchemaCatalog catalog = new SchemaCatalog(List.of());

    /// The names of the files that it has read or written.
    private final Set<String> sound = new HashSet<>();

    /// It stays open, since connecting takes far longer than settling a fact.
    private @Nullable BlockingLog log;

    private @Nullable Seen last;

    /// The store is given by its URL.
    public SchemaLog(Topics topics, JobRecord job, String store) {
        this.topics = topics;
        this.partition = new Partition(Schemas.topicOf(job.name()), 0);
        this.files = new SchemaFiles(CheckpointStore.attach(store), job.id());
        this.job = job.id();
    }

    /// All that has counted so far. It writes nothing.
    public SchemaCatalog read() throws IOException {
        catchUp(List.of());
        return catalog;
    }

    /// Proposes some facts, and returns all that have counted so far, once the store has them.
    public SchemaCatalog settle(List<? extends SchemaFact> proposals) throws IOException {
        catchUp(proposals);
        for (SchemaFact fact : catalog.facts()) {
            if (!sound.contains(fact.name())) {
                files.put(fact);
                sound.add(fact.name());
            }
        }
        return catalog;
    }

    /// The store's facts come first, since the topic may have lost them.
    private void catchUp(List<? extends SchemaFact> proposals) throws IOException {
        Set<String> names = new HashSet<>(files.names());
        sound.retainAll(names);
        names.removeAll(sound);
        for (SchemaFact fact : files.findAll(names)) {
            catalog.add(fact);
            sound.add(fact.name());
        }
        if (log == null && !topics.exists(partition.topic())) {
            if (proposals.isEmpty()) {
                return;
            }
            new WriteOnceRecord(topics, partition.topic()).createTopic();
        }
        try {
            BlockingLog open = log != null ? log : new BlockingLog(topics);
            log = open;
            proposals.forEach(fact -> open.append(partition, Json.write(new Proposal(job, fact))));
            readOn(open);
        } catch (RuntimeException e) {
            disconnect();
            throw e;
        }
    }

    /// Kafka may have lost records and used their offsets again. The topic is then read from its start.
    private void readOn(BlockingLog open) {
        long end = open.end(partition, Log::endOffset);
        Seen before = last;
        last = null;
        if (before != null && before.offset() < end) {
            open.read(partition, before.offset(), end, record -> {
                if (last != null || before.equals(Seen.of(record))) {
                    take(record);
                }
            });
        }
        if (last == null) {
            open.read(partition, 0, end, this::take);
        }
    }

    private void take(LogRecord record) {
        Proposal proposal = Json.read(record.value().toArray(), Proposal.class);
        if (job.equals(proposal.job())) {
            catalog.add(proposal.fact());
        }
        last = Seen.of(record);
    }

    @Override
    public void close() {
        disconnect();
        files.store().close();
    }

    private void disconnect() {
        if (log != null) {
            log.close();
        }
        log = null;
        last = null;
    }
}
