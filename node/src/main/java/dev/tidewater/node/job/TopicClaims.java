package dev.tidewater.node.job;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.model.TopicNames;
import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.FenceSelfTest;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.SinkLabels;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;

/// Keeps a new job off other jobs' topics, and off what earlier jobs have left. In a shared sink, a takeover would take
/// the other job's output for its own and skip results. Anywhere else, the other job's copies would count as events.
final class TopicClaims {
    private static final String SCRATCH = FenceSelfTest.topic("");

    private static final String ADOPT = "To write to it as it is, use sink(topic, value, codec).adopt().";

    private TopicClaims() {}

    /// Also keeps other creations off the topics, until this one has its record. Returns
    /// [dev.tidewater.core.model.JobSpec#othersTopics].
    ///
    /// @param taken those that a restore takes over, with what is in them
    static List<String> checkFree(Topics kafka, Layout layout, List<Topic> taken) {
        String job = layout.graph().name();
        try (BlockingLog log = new BlockingLog(kafka)) {
            Intents intents = new Intents(kafka, log);
            intents.state(job, layout.topics().stream().map(Topic::name).toList());
            try {
                Set<String> existing = kafka.names();
                List<String> othersTopics = checkOthers(kafka, layout, existing, intents);
                layout.topics().stream()
                        .filter(topic -> existing.contains(topic.name()) && !taken.contains(topic))
                        .forEach(topic -> checkUnused(kafka, log, layout, topic));
                return othersTopics;
            } catch (UserError e) {
                // Another creation of this very job may have finished meanwhile, and its record then counts.
                if (JobRecord.read(kafka, job)
                        .filter(made ->
                                made.spec().incarnation() >= layout.spec().incarnation())
                        .isEmpty()) {
                    intents.state(job, List.of());
                    throw e;
                }
                return List.of();
            }
        }
    }

    /// The same for the topics that an upgrade adds. Even a source has to be empty, since it begins at a later time.
    static void checkAdded(Topics kafka, Layout layout, List<Topic> added) {
        try (BlockingLog log = new BlockingLog(kafka)) {
            Intents intents = new Intents(kafka, log);
            intents.state(layout.graph().name(), added.stream().map(Topic::name).toList());
            try {
                Set<String> existing = kafka.names();
                var _ = checkOthers(kafka, layout, existing, intents);
                checkLabels(
                        kafka,
                        layout,
                        added.stream()
                                .filter(topic -> existing.contains(topic.name()))
                                .toList());
                for (Topic topic : added) {
                    if (existing.contains(topic.name())
                            && endsOf(kafka, log, topic.name()).stream().anyMatch(end -> end > 0)) {
                        throw new UserError("This version adds the topic %s, which has been written to before. %s"
                                .formatted(topic.name(), adviceFor(layout, topic)));
                    }
                    if (existing.contains(topic.name())) {
                        demandNoIdlePartitions(kafka, layout, topic);
                    }
                }
            } catch (UserError e) {
                intents.state(layout.graph().name(), List.of());
                throw e;
            }
        }
    }

    /// Labels the sinks among some topics that now exist, since ACLs may hide the job's record from a later job.
    /// It looks again first, since such a job may have been created meanwhile.
    static void label(Topics kafka, Layout layout, List<Topic> topics, List<Topic> taken) {
        checkLabels(
                kafka,
                layout,
                topics.stream().filter(topic -> !taken.contains(topic)).toList());
        sinksAmong(topics).forEach(new SinkLabels(kafka, layout.graph().name())::put);
    }

    /// See [SinkMarkers].
    static void mark(Topics kafka, Layout layout, Fencing fencing) {
        sinksAmong(layout.topics())
                .forEach(sink ->
                        SinkMarkers.putUnlessLabelled(kafka, layout.graph().name(), fencing, sink));
    }

    /// Frees the sinks that a deleted job leaves.
    static void unlabel(Topics kafka, Layout layout) {
        sinksAmong(layout.topics()).forEach(new SinkLabels(kafka, layout.graph().name())::remove);
    }

    private static void checkLabels(Topics kafka, Layout layout, List<Topic> topics) {
        sinksAmong(topics)
                .filter(new SinkLabels(kafka, layout.graph().name())::isAnothers)
                .findFirst()
                .ifPresent(sink -> {
                    throw new UserError(
                            "The topic %s is the sink of another job. Name another. If that job is gone, you can also delete the topic."
                                    .formatted(sink));
                });
    }

    private static Stream<String> sinksAmong(List<Topic> topics) {
        return topics.stream().filter(topic -> topic.use() == Topic.Use.SINK).map(Topic::name);
    }

    private static List<Long> endsOf(Topics kafka, BlockingLog log, String name) {
        return IntStream.range(0, kafka.identify(name).partitions())
                .mapToObj(index -> log.end(new Partition(name, index)))
                .toList();
    }

    private static List<String> checkOthers(Topics kafka, Layout layout, Set<String> existing, Intents intents) {
        TopicNames.clashIn(layout).ifPresent(name -> {
            throw new UserError("The job needs the name %s for a topic of its own. Name another.".formatted(name));
        });
        AdoptedSinks.demandUsable(kafka, layout);
        Set<String> jobs = existing.stream()
                .flatMap(name -> Stream.of(".job", SCRATCH)
                        .filter(suffix -> name.endsWith(suffix) && kafka.may(AclOperation.READ, name))
                        .map(suffix -> name.substring(0, name.length() - suffix.length())))
                .filter(job -> !job.equals(layout.graph().name()))
                .collect(toSet());
        List<String> othersTopics = new ArrayList<>();
        for (String job : jobs) {
            boolean hasTopics = Stream.of(job + ".ledger", job + ".pulse")
                    .allMatch(own -> existing.stream().anyMatch(name -> name.startsWith(own)));
            Optional<JobRecord> other = hasTopics ? JobRecord.read(kafka, job) : Optional.empty();
            if (other.isPresent()) {
                checkApart(layout, other.get());
                othersTopics.addAll(bridgedFrom(other.get(), layout));
            } else if (existing.contains(job + SCRATCH)) {
                checkApart(layout, job, intents.of(job));
            }
        }
        return othersTopics;
    }

    /// Those of another job's own topics that the layout bridges.
    static List<String> bridgedFrom(JobRecord other, Layout layout) {
        return layout.spec().startOffsets().keySet().stream()
                .filter(topic -> owns(other, topic))
                .toList();
    }

    private static boolean owns(JobRecord job, String topic) {
        return (job.topics().containsKey(topic) && !job.spec().startOffsets().containsKey(topic))
                || job.ofSuccessor().filter(next -> owns(next, topic)).isPresent();
    }

    private static void checkUnused(Topics kafka, BlockingLog log, Layout layout, Topic topic) {
        String name = topic.name();
        // A restore that was cut short may have begun the table log.
        boolean mayBeBegun = topic.use() == Topic.Use.TABLES && layout.spec().restoration() != null;
        if (topic.use() == Topic.Use.LEDGER || topic.use() == Topic.Use.PULSE || mayBeBegun) {
            return;
        }
        List<Long> ends = endsOf(kafka, log, name);
        if (ends.stream().allMatch(end -> end == 0)) {
            checkLabels(kafka, layout, List.of(topic));
            demandNoIdlePartitions(kafka, layout, topic);
            return;
        }
        if (name.equals(layout.graph().rejectsTopic())) {
            throw new UserError(
                    "The topic %s has been written to before, as by an earlier job of this name. Delete it, or give this job another name."
                            .formatted(name));
        }
        if (!isForProducers(layout, name) || layout.hasAnswers(name)) {
            throw new UserError("The job writes to %s, which has been written to before. %s"
                    .formatted(name, adviceFor(layout, topic)));
        }
        String advice = "Name another topic; to read that one, use flow.bridge.";
        if (kafka.startOffsets(name).stream().anyMatch(start -> start > 0)) {
            throw new UserError("The source %s no longer holds its first records. %s".formatted(name, advice));
        }
        for (int index = 0; index < ends.size(); index++) {
            Partition partition = new Partition(name, index);
            log.read(partition, 0, ends.get(index), record -> {
                Leftovers.Kind kind = Leftovers.kindOf(record, partition, ends.size());
                if (kind == Leftovers.Kind.CONTROL || kind.mayBeForward()) {
                    throw new UserError("The source %s holds records that an earlier job added, which are no events. %s"
                            .formatted(name, advice));
                }
            });
        }
    }

    private static String adviceFor(Layout layout, Topic topic) {
        return isNamedSink(layout, topic) ? ADOPT + " Or delete it, or name another." : "Delete it, or name another.";
    }

    /// Its keys would not lie where its consumers look for them.
    private static void demandNoIdlePartitions(Topics kafka, Layout layout, Topic topic) {
        int partitions = kafka.identify(topic.name()).partitions();
        if (isNamedSink(layout, topic) && partitions > topic.partitions()) {
            throw new UserError("The sink %s has %d partitions, of which the job would use only %d. %s Or delete it."
                    .formatted(topic.name(), partitions, topic.partitions(), ADOPT));
        }
    }

    private static boolean isNamedSink(Layout layout, Topic topic) {
        return topic.use() == Topic.Use.SINK
                && isUsers(layout, topic)
                && !topic.name().equals(layout.graph().rejectsTopic());
    }

    /// Whether users' programs write or read a topic of the job.
    static boolean isUsers(Layout layout, Topic topic) {
        return (topic.use() == Topic.Use.SINK && !layout.isOwnSink(topic.name()))
                || (isForProducers(layout, topic.name()) && !layout.hasAnswers(topic.name()));
    }

    /// A job's callers write their answers as producers do.
    static boolean isForProducers(Layout layout, String topic) {
        return layout.graph().nodes().stream()
                .anyMatch(node -> node instanceof Node.Source source
                        && source.bridgedTopic() == null
                        && source.topic().equals(topic));
    }

    private static void checkApart(Layout layout, String other, Set<String> intended) {
        for (Topic topic : layout.topics()) {
            if (intended.contains(topic.name())) {
                throw new UserError(
                        ("The topic %s belongs to the job '%s', which is being created. Name another. If that"
                                        + " job has been given up, delete the topic %s and try again.")
                                .formatted(topic.name(), other, other + SCRATCH));
            }
        }
    }

    static void checkApart(Layout layout, JobRecord other) {
        for (String bridged : other.spec().startOffsets().keySet()) {
            String copies = Node.Source.copiesOf(other.name(), bridged);
            if (layout.spec().startOffsets().containsKey(copies)) {
                throw new UserError(
                        "The topic %s holds the copies that the job '%s' makes, and some come twice. Bridge %s itself."
                                .formatted(copies, other.name(), bridged));
            }
        }
        for (Topic topic : layout.topics()) {
            if (other.topics().containsKey(Adoption.stagedTopic(other.name(), topic.name()))
                    && topic.use() == Topic.Use.SINK) {
                throw new UserError(
                        "The job '%s' has adopted the topic %s. %s".formatted(other.name(), topic.name(), ADOPT));
            }
            if (owns(other, topic.name())) {
                throw new UserError(
                        "The topic %s belongs to the job '%s'. Name another; to read that one, use flow.bridge."
                                .formatted(topic.name(), other.name()));
            }
        }
    }
}
