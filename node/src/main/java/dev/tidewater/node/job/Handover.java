package dev.tidewater.node.job;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.Partitioning;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.PartitionKeys;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Annex;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.Sizes;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.savepoint.Succession;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Decides what a restored job may take over in Kafka, and refuses whatever could lose or repeat a record.
final class Handover {
    private final Topics kafka;
    private final KafkaConfig connection;
    private final SavedJob saved;
    private final List<Sighting> landmarks;
    private final @Nullable SavedCode former;
    private final @Nullable JobRecord replaced;
    private final Succession succession;

    /// @param former null if no job wrote the savepoint
    /// @param replaced the job that has the new one's name on this Kafka, if there is one
    Handover(
            Topics kafka,
            KafkaConfig connection,
            Savepoint savepoint,
            @Nullable SavedCode former,
            @Nullable JobRecord replaced) {
        this.kafka = kafka;
        this.connection = connection;
        this.saved = savepoint.job();
        this.landmarks = savepoint.manifest().landmarks();
        this.former = former;
        this.replaced = replaced;
        Set<String> existing = kafka.names();
        Set<String> shared = Optional.ofNullable(former).stream()
                .flatMap(code -> code.job().topics().entrySet().stream())
                .filter(topic -> existing.contains(topic.getKey())
                        && kafka.identify(topic.getKey())
                                .id()
                                .equals(topic.getValue().id()))
                .map(Map.Entry::getKey)
                .collect(toSet());
        this.succession =
                savepoint.succession(former == null ? null : former.job().spec(), shared);
    }

    /// See [JobSpec#startOffsets].
    Map<String, List<Long>> bridgeStarts(Graph graph, List<String> reloaded) {
        Map<String, List<Long>> starts = JobCreation.bridgedStarts(graph, kafka);
        starts.replaceAll((topic, earliest) -> reloaded.contains(topic)
                ? earliest
                : succession.startIn(topic, earliest.size()).orElse(earliest));
        return starts;
    }

    /// A compacted sink's keys have to keep their partitions, and can if the lanes are a multiple of those.
    @Nullable
    Sizes firstSizesFor(Layout layout) {
        if (former == null || takenBy(layout).stream().noneMatch(Topic::isCompactedSink)) {
            return null;
        }
        Sizes first = former.job().spec().firstSizes();
        Sizes own = Sizes.of(layout.spec());
        IntBinaryOperator kept = (before, lanes) -> lanes % before == 0 ? before : lanes;
        return new Sizes(
                kept.applyAsInt(first.lanes(), own.lanes()),
                own.bins(),
                kept.applyAsInt(first.exchangeLanes(), own.exchangeLanes()),
                own.exchangeBins());
    }

    /// A source that the job takes over keeps the partitions that it has.
    Map<String, Annex> annexesFor(Layout layout, int incarnation) {
        return layout.annexesFor(
                incarnation,
                layout.spec().lanes(),
                source -> succession.readerOf(source.topic()).isPresent()
                        ? kafka.identify(source.topic()).partitions()
                        : source.lanes());
    }

    Restoration.Inheritance inheritanceOf(Layout layout) {
        return succession.inheritanceOf(layout, kafka::endOffsets);
    }

    /// The new job's own topics that it has from the former one.
    List<Topic> takenBy(Layout layout) {
        return layout.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK
                        ? wasSink(topic.name())
                        : succession.readerOf(topic.name()).isPresent())
                .toList();
    }

    private boolean wasSink(String topic) {
        return former != null
                && succession.shared().contains(topic)
                && former.layout().topics().stream()
                        .anyMatch(
                                old -> old.use() == Topic.Use.SINK && old.name().equals(topic));
    }

    /// See [JobSpec#othersTopics].
    Stream<String> othersTopics(Layout layout) {
        return layout.spec().startOffsets().keySet().stream()
                .filter(topic -> former != null
                        && succession
                                .readerOf(topic)
                                .filter(reader -> reader.bridgedFrom() == null
                                        || former.job().spec().othersTopics().contains(topic))
                                .isPresent());
    }

    /// It changes nothing.
    void check(Layout layout, RestoreRequest request) {
        if (replaced != null) {
            demandStopped(replaced);
        }
        for (Topic topic : takenBy(layout)) {
            if (topic.use() != Topic.Use.SINK) {
                checkSource(layout, topic);
            } else if (replaced == null) {
                throw new UserError(
                        ("The sink %s has output of the job '%s', which could then come twice. Name a new sink. To go on in that one,"
                                        + " restore a final savepoint under the same name, while that job's topics are still there.")
                                .formatted(topic.name(), saved.name()));
            } else if (topic.isCompactedSink()) {
                demandSamePlaces(topic);
            }
        }
        for (Stage stage : layout.stages()) {
            if (stage.kind() == Stage.Kind.SOURCE) {
                saved.stageFor(layout, stage).ifPresent(input -> {
                    checkInput(input, request.newInput());
                    demandSameRecords(input.name());
                    demandSameKeys(layout, input.name());
                });
            }
        }
    }

    private void demandSamePlaces(Topic sink) {
        if (former != null && !former.layout().topics().contains(sink)) {
            throw new UserError(
                    ("The compacted sink %s was not compacted before, or its stage's lanes are no multiple of its partitions. A key could then keep an old value"
                                    + " in another partition for good. Name a new sink, or keep the lanes.")
                            .formatted(sink.name()));
        }
    }

    /// The savepoint tells by their keys which records it covers.
    private void demandSameKeys(Layout layout, String topic) {
        if (former != null
                && PartitionKeys.areGiven(former.layout().graph(), topic)
                        != PartitionKeys.areGiven(layout.graph(), topic)) {
            throw new UserError(
                    "Only one of this job and the savepoint's reads %s with flow.keylessBridge. Read it as that job did."
                            .formatted(topic));
        }
    }

    /// A partition that has gone back gives the savepoint's offsets to other records, which would be passed over.
    private void demandSameRecords(String topic) {
        if (former == null || !succession.shared().contains(topic)) {
            return;
        }
        // The operator may have added partitions since.
        KafkaConfig bound = former.job()
                .bind(connection, former.layout())
                .withGrowing(former.job().topics().keySet());
        try (BlockingLog log = new BlockingLog(bound)) {
            for (Sighting seen : landmarks) {
                if (seen.partition().topic().equals(topic) && log.isLost(seen)) {
                    throw new UserError(
                            ("%s has lost records since the savepoint was taken, so its offsets no longer say where the input goes on."
                                            + " Use a savepoint from after the loss was accepted, or restore on a Kafka that lacks this topic.")
                                    .formatted(seen.partition()));
                }
            }
        }
    }

    private void demandStopped(JobRecord job) {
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
        try (KafkaLog log = KafkaLog.open(connection.withFencing(Fencing.MARKER), CleanStop.PATIENCE)) {
            if (new StoredLedgers(log, former.layout()).cluster().savepoints().stoppedMs() != saved.timeMs()) {
                throw new UserError(
                        "This Kafka does not show that the job '%s' has stopped at the savepoint. If it has lost records, see that job's `tidewater status`, or restore on another Kafka."
                                .formatted(job.name()));
            }
        }
    }

    private void checkSource(Layout layout, Topic topic) {
        String name = topic.name();
        SavedStage reader = succession.readerOf(name).orElseThrow();
        if (reader.bridgedFrom() != null) {
            throw new UserError(
                    "The savepoint's job read %s by a bridge, and only a bridge can go on from there. Use flow.bridge."
                            .formatted(name));
        }
        int partitions = kafka.identify(name).partitions();
        if (topic.partitions() < partitions) {
            throw new UserError(
                    "The source %s has %d partitions, and Kafka cannot take any away. Give it that many lanes or more, or read it with flow.bridge."
                            .formatted(name, partitions));
        }
        if (partitions != reader.partitions()
                && layout.stages().stream()
                        .anyMatch(stage -> stage.topic().equals(name)
                                && stage.annex() == null
                                && layout.partitioningOf(stage) == Partitioning.JAVA)) {
            throw new UserError(
                    ("Producers have placed the records of %s by %d partitions, so with %d lanes Java's partitioner would reject them."
                                    + " Restore with Partitioning.ANY, and upgrade back once all producers use the new partitions.")
                            .formatted(name, reader.partitions(), topic.partitions()));
        }
    }

    private void checkInput(SavedStage input, Set<String> newInput) {
        String topic = input.name();
        if (input.lanes().isEmpty() || !kafka.exists(topic)) {
            return;
        }
        List<Long> earliest = kafka.startOffsets(topic);
        List<Long> ends = kafka.endOffsets(topic);
        List<Long> from = succession.startIn(topic, earliest.size()).orElse(null);
        if (from == null && !earliest.equals(ends) && !newInput.contains(topic)) {
            throw new UserError(
                    ("%1$s is not the topic that the savepoint's job read, and it has records. If they are copies, as a mirror makes, some would"
                                    + " count twice: start with an empty topic. If the savepoint covers none of them, add --new-input %1$s.")
                            .formatted(topic));
        }
        for (int index = 0; from != null && index < from.size(); index++) {
            if (from.get(index) < earliest.get(index) || from.get(index) > ends.get(index)) {
                throw new UserError(
                        ("The input goes on at offset %d of %s, which now holds only %d to %d. Use a newer savepoint. To do without the input"
                                        + " in between, restore on a Kafka that lacks this topic.")
                                .formatted(
                                        from.get(index),
                                        new Partition(topic, index),
                                        earliest.get(index),
                                        ends.get(index)));
            }
        }
    }

    /// The inputs of the savepoint that the new job reads from other topics.
    List<String> otherInputs(Layout layout) {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.SOURCE)
                .flatMap(stage -> saved.stageFor(layout, stage).stream())
                .filter(input -> !input.lanes().isEmpty())
                .map(SavedStage::name)
                .filter(topic -> !succession.shared().contains(topic))
                .toList();
    }
}
