package dev.tidewater.node.schema;

import dev.tidewater.api.registry.Schemas;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.schema.SchemaBook;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.WriteOnceRecord;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Settles a job's facts about schemas. The topic `JOB.schemas` puts proposals in order, so anyone may propose, a
/// deposed
/// leader too. The store gets each fact that has counted before anything acts on it, so no loss in Kafka undoes one,
/// and
/// the topic mends the store in turn. Its calls block, and it is for one thread.
public final class SchemaLog {
    /// @param job its id, since a restored job has the same topic
    private record Proposal(String job, SchemaFact fact) {}

    private final Topics topics;
    private final Partition partition;
    private final String store;
    private final String job;
    private final SchemaBook book = new SchemaBook(List.of());

    /// The names of the files that it has read or written.
    private final Set<String> sound = new HashSet<>();

    /// The store is given by its URL.
    public SchemaLog(Topics topics, JobRecord job, String store) {
        this.topics = topics;
        this.partition = new Partition(Schemas.topicOf(job.name()), 0);
        this.store = store;
        this.job = job.id();
    }

    /// All that has counted so far. It writes nothing.
    public SchemaBook read() throws IOException {
        try (CheckpointStore attached = CheckpointStore.attach(store)) {
            catchUp(new SchemaFiles(attached, job), List.of());
        }
        return book;
    }

    /// Proposes some facts, and returns all that have counted so far, once the store has them.
    public SchemaBook settle(List<? extends SchemaFact> proposals) throws IOException {
        try (CheckpointStore attached = CheckpointStore.attach(store)) {
            SchemaFiles files = new SchemaFiles(attached, job);
            catchUp(files, proposals);
            for (SchemaFact fact : book.facts()) {
                if (!sound.contains(fact.name())) {
                    files.put(fact);
                    sound.add(fact.name());
                }
            }
        }
        return book;
    }

    /// The store's facts come first, since the topic may have lost them. Kafka may then use their offsets again, so the
    /// topic is read from its start.
    private void catchUp(SchemaFiles files, List<? extends SchemaFact> proposals) throws IOException {
        Set<String> names = new HashSet<>(files.names());
        sound.retainAll(names);
        for (String name : names) {
            if (!sound.contains(name)) {
                files.find(name).ifPresent(fact -> {
                    book.add(fact);
                    sound.add(name);
                });
            }
        }
        if (!topics.exists(partition.topic())) {
            if (proposals.isEmpty()) {
                return;
            }
            new WriteOnceRecord(topics, partition.topic()).createTopic();
        }
        try (BlockingLog log = new BlockingLog(topics)) {
            proposals.forEach(fact -> log.append(partition, Json.write(new Proposal(job, fact))));
            log.read(partition, 0, log.end(partition, Log::endOffset), record -> {
                Proposal proposal = Json.read(record.value().toArray(), Proposal.class);
                if (job.equals(proposal.job())) {
                    book.add(proposal.fact());
                }
            });
        }
    }
}
