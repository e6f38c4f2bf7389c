package dev.tidewater.node.job;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.SourceLimits;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/// Gives a job the sinks and stages that its next version adds. The record is amended last, so an extension that was
/// cut short is simply made again. They stay idle until a version that uses them begins.
public final class JobExtension {
    private JobExtension() {}

    public static void make(JobRecord job, Layout layout, Wiring wiring, KafkaConfig kafka, Consumer<String> progress) {
        make(job, layout, wiring, Map.of(), kafka, progress);
    }

    /// @param former the job's topics when this extension was first made. Those that are left need not be empty,
    ///     nor need a source that somebody has made again.
    static void make(
            JobRecord job,
            Layout layout,
            Wiring wiring,
            Map<String, TopicIdentity> former,
            KafkaConfig kafka,
            Consumer<String> progress) {
        Layout whole = new Layout(layout.graph().within(wiring), job.spec());
        List<Topic> own = whole.topics().stream()
                .filter(topic -> job.topics().containsKey(topic.name()))
                .toList();
        List<Topic> added =
                whole.topics().stream().filter(topic -> !own.contains(topic)).toList();
        try (Topics topics = Topics.open(job.bind(kafka, whole))) {
            TopicSetup setup = new TopicSetup(topics);
            TopicClaims.checkAdded(
                    topics,
                    whole,
                    added.stream()
                            .filter(topic -> !isLeft(topics, topic.name(), former))
                            .filter(topic -> !(former.containsKey(topic.name())
                                    && keepsEarly(wiring, topic)
                                    && topics.exists(topic.name())
                                    && setup.inspect(topic, job.durability())
                                            .faults()
                                            .isEmpty()))
                            .toList());
            progress.accept(
                    "Creating the topics " + added.stream().map(Topic::name).toList());
            setup.create(added, job.durability());
            TopicClaims.label(topics, whole, added, List.of());
            setup.grow(own);
            SourceLimits.raise(topics, whole);
            Map<String, TopicIdentity> identities = setup.check(whole, job.durability());
            JobRecord amended = job.amend(
                    topics,
                    newest -> newest.id().equals(job.id())
                                    && Objects.equals(newest.wiring(), job.wiring())
                                    && newest.successor() == null
                                    && newest.suffix().equals(job.suffix())
                            ? newest.rewired(wiring, identities)
                            : newest);
            if (!wiring.equals(amended.wiring())) {
                throw new UserError("Another upgrade came first, or a resize. Look at the versions, and try again.");
            }
        }
    }

    /// Such a source takes all records that its topic holds.
    private static boolean keepsEarly(Wiring wiring, Topic topic) {
        return wiring.stages().stream()
                .anyMatch(stage -> stage.keepsEarly() && stage.name().equals(topic.name()));
    }

    private static boolean isLeft(Topics topics, String name, Map<String, TopicIdentity> former) {
        TopicIdentity was = former.get(name);
        return was != null && topics.exists(name) && topics.identify(name).id().equals(was.id());
    }
}
