package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.broker.Secured;
import dev.tidewater.broker.SelfSigned;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.SinkLabels;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.UserError;
import dev.tidewater.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The job `first` has claimed the sink `out`, and the other jobs' users may not read its topics.
@Tag("slow")
class ClaimsUnderAclsTest {
    private record Copying(String name, String sink) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source(name + ".in", Codecs.strings(), Codecs.strings()).sink(sink, Codecs.strings());
        }
    }

    private static Secured settings;
    private static LocalBrokers brokers;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        settings = new Secured(SelfSigned.create(dir, "127.0.0.1"), List.of("seeing", "blind"));
        brokers = LocalBrokers.start(dir.resolve("kafka"), 1, settings.broker());
        List<AclBinding> rights = List.of(
                allow("seeing", AclOperation.ALL, "seeing.", PatternType.PREFIXED),
                allow("seeing", AclOperation.DESCRIBE, "*", PatternType.LITERAL),
                allow("blind", AclOperation.ALL, "blind.", PatternType.PREFIXED),
                allow("blind", AclOperation.ALL, "out", PatternType.LITERAL),
                allow("blind", AclOperation.ALL, "fleet.scores", PatternType.LITERAL));
        try (Admin admin = Admin.create(as(Secured.ADMIN).clientProperties())) {
            admin.createAcls(rights).all().get();
            Waits.until(
                    Duration.ofMinutes(2),
                    Duration.ofMillis(50),
                    () -> admin.describeAcls(AclBindingFilter.ANY)
                            .values()
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join()
                            .containsAll(rights));
        }
        assertThat(refusalOf(Secured.ADMIN, new Copying("first", "out"))).isNull();
        try (Topics kafka = Topics.open(as(Secured.ADMIN))) {
            var _ = JobCreation.createTopics(
                    Config.empty(), layoutOf(new Copying("first", "out")), List.of(), kafka, _ -> {});
            Waits.until(
                    Duration.ofMinutes(2),
                    Duration.ofMillis(50),
                    () -> new SinkLabels(kafka, "blind").isAnothers("out"));
        }
    }

    private static Layout layoutOf(Job job) {
        return new Layout(Flow.graphOf(job, Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    }

    @AfterAll
    static void stop() {
        brokers.close();
    }

    @Test
    void aJobThatOnlySeesAnothersTopicsCanBeCreated() {
        assertThat(refusalOf("seeing", new Copying("seeing", "seeing.out"))).isNull();
    }

    @Test
    void aJobThatCannotSeeAnotherIsStillKeptOffItsSink() {
        assertThat(refusalOf("blind", new Copying("blind", "out")))
                .as("the refusal of a shared sink")
                .hasMessageContaining("is the sink of another job");
    }

    @Test
    void aJobsOwnLabelDoesNotKeepItFromBeingCreatedAgain() {
        assertThat(refusalOf(Secured.ADMIN, new Copying("first", "out"))).isNull();
    }

    @Test
    void soIsItIfThatSinkCanHaveNoLabel() throws Exception {
        String sink = "blind.flushed";
        createUnlabelled(sink);
        try (Topics kafka = Topics.open(as(Secured.ADMIN))) {
            Layout layout = layoutOf(new Copying("second", sink));
            var _ = JobCreation.createTopics(Config.empty(), layout, List.of(), kafka, _ -> {});
            TopicClaims.mark(kafka, layout, Fencing.TRANSACTION);
        }

        assertThat(refusalOf("blind", new Copying("blind", sink))).hasMessageContaining("has been written to");
    }

    @Test
    void creatingAJobIsEnoughToMarkSuchASink(@TempDir Path store) throws Exception {
        createUnlabelled("fleet.scores");
        Map<String, String> values = new HashMap<>(
                Map.of("job", "fleet", "kafka", brokers.bootstrap(), "store", store.toString(), "lanes", "1"));
        values.put("exchange-lanes", "1");
        settings.client(Secured.ADMIN).forEach((name, value) -> values.put("kafka." + name, value));
        var _ = JobCreation.ensure(Config.empty().with(values), _ -> {});

        assertThat(refusalOf("blind", new Copying("blind", "fleet.scores")))
                .hasMessageContaining("has been written to");
    }

    @Test
    @KnownBug(id = "wire-14", failsWith = "the refusal of one of the two")
    void oneOfTwoJobsIsRefusedIfBothAreCreatedAtOnce() throws Exception {
        String sink = "blind.raced";
        createUnlabelled(sink);
        Job hidden = new Copying("third", sink);
        Job blind = new Copying("blind", sink);
        assertThat(catchThrowable(() -> {
                    try (Topics one = Topics.open(as(Secured.ADMIN));
                            Topics other = Topics.open(as("blind"))) {
                        var _ = TopicClaims.checkFree(one, layoutOf(hidden), List.of());
                        var _ = TopicClaims.checkFree(other, layoutOf(blind), List.of());
                        TopicClaims.label(
                                one, layoutOf(hidden), layoutOf(hidden).topics(), List.of());
                        TopicClaims.label(
                                other, layoutOf(blind), layoutOf(blind).topics(), List.of());
                        TopicClaims.mark(one, layoutOf(hidden), Fencing.MARKER);
                        TopicClaims.mark(other, layoutOf(blind), Fencing.MARKER);
                    }
                }))
                .as("the refusal of one of the two")
                .isNotNull()
                .isInstanceOf(UserError.class);
    }

    /// Its operator has a use for `flush.ms`.
    private static void createUnlabelled(String sink) throws Exception {
        try (Topics kafka = Topics.open(as(Secured.ADMIN));
                Admin admin = Admin.create(as(Secured.ADMIN).clientProperties())) {
            new TopicSetup(kafka).create(List.of(new Topic(sink, 1, Topic.Use.SINK)), Durability.SYNCED);
            AlterConfigOp flush = new AlterConfigOp(new ConfigEntry("flush.ms", "1000"), AlterConfigOp.OpType.SET);
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, sink);
            admin.incrementalAlterConfigs(Map.of(topic, List.of(flush))).all().get();
            Waits.until(
                    Duration.ofMinutes(2),
                    Duration.ofMillis(50),
                    () -> admin.describeConfigs(List.of(topic))
                            .all()
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join()
                            .get(topic)
                            .get("flush.ms")
                            .value()
                            .equals("1000"));
        }
    }

    private static Throwable refusalOf(String user, Job job) {
        Layout layout = layoutOf(job);
        try (Topics kafka = Topics.open(as(user))) {
            return catchThrowable(() -> TopicClaims.checkFree(kafka, layout, List.of()));
        }
    }

    private static KafkaConfig as(String user) {
        return new KafkaConfig(brokers.bootstrap(), settings.client(user));
    }

    private static AclBinding allow(String user, AclOperation operation, String topics, PatternType kind) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topics, kind),
                new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW));
    }
}
