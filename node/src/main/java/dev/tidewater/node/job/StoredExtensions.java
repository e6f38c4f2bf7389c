package dev.tidewater.node.job;

import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The store's copy of each [JobExtension]. A version outlasts a loss in Kafka, so its sinks and stages have to as
/// well. Every method blocks.
///
/// @param job a record that this process has read
public record StoredExtensions(CheckpointStore store, JobRecord job, Layout layout, KafkaConfig kafka) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredExtensions.class);
    private static final String FOLDER = "extensions";

    private record Extension(Wiring wiring, Map<String, TopicIdentity> topics) {}

    /// Stores the job's present wiring. That has to come before any version that uses it is ordered.
    public void keep() throws IOException {
        Wiring wiring = job.wiring();
        if (wiring != null) {
            PackedJson.put(store, FOLDER, job.id() + "." + wiring.revision(), new Extension(wiring, job.topics()));
        }
    }

    /// Returns whether the store has a later wiring than that record. If so, Kafka has been given it back.
    public boolean restore() throws IOException {
        Optional<Extension> later = findLater();
        later.filter(this::isLost)
                .ifPresent(lost -> JobExtension.make(
                        job,
                        layout,
                        lost.wiring,
                        lost.topics,
                        kafka,
                        step -> LOG.warn("Kafka has lost what an upgrade added to the job. {}", step)));
        return later.isPresent();
    }

    private boolean isLost(Extension extension) {
        try (Topics topics = Topics.open(kafka)) {
            return JobRecord.read(topics, job.name())
                    .map(JobRecord::wiring)
                    .filter(recorded -> recorded.revision() >= extension.wiring.revision())
                    .isEmpty();
        }
    }

    private Optional<Extension> findLater() throws IOException {
        String prefix = job.id() + ".";
        int newest = store.list(FOLDER).stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .filter(revision -> revision.matches("\\d{1,9}"))
                .mapToInt(Integer::parseInt)
                .reduce(0, Math::max);
        Wiring known = job.wiring();
        if (newest <= (known == null ? 0 : known.revision())) {
            return Optional.empty();
        }
        return Optional.of(PackedJson.find(store, FOLDER, prefix + newest, Extension.class)
                .orElseThrow(() -> new IOException(FOLDER + "/" + prefix + newest + " is damaged")));
    }
}
