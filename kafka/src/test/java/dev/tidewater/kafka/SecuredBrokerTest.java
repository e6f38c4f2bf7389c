package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.Secured;
import dev.tidewater.broker.SelfSigned;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.replicas.Verdict;
import dev.tidewater.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One broker with TLS, SASL and ACLs, which forgets idle connections, logins and transactional ids within seconds.
/// The user "job" has no permission on the cluster, and "plain" has none on transactional ids either.
@Tag("slow")
class SecuredBrokerTest {
    private static Brokers brokers;
    private final Rig rig = new Rig(brokers);

    @BeforeAll
    static void startBroker(@TempDir Path dir) throws Exception {
        Secured secured = new Secured(SelfSigned.create(dir, "127.0.0.1"), List.of("job", "plain"));
        Map<String, String> broker = secured.broker();
        broker.put("connections.max.reauth.ms", "5000");
        broker.put("connections.max.idle.ms", "2000");
        broker.put("producer.id.expiration.check.interval.ms", "200");
        broker.put("transactional.id.expiration.ms", "8000");
        broker.put("transaction.remove.expired.transaction.cleanup.interval.ms", "500");
        Map<String, String> client = secured.client(Secured.ADMIN);
        client.put(KafkaConfig.TRANSACTIONAL_ID_RENEWAL_MS, "1000");
        brokers = new Brokers(1, broker, client);

        for (AclOperation operation :
                List.of(AclOperation.CREATE, AclOperation.READ, AclOperation.WRITE, AclOperation.DESCRIBE_CONFIGS)) {
            allow("job", operation, ResourceType.TOPIC, "t-");
            allow("plain", operation, ResourceType.TOPIC, "t-");
        }
        allow("job", AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, "tidewater-");
        // The broker applies changes in order, so it has the ACLs once it has this topic.
        try (Rig rig = new Rig(brokers)) {
            rig.partition();
        }
    }

    @AfterAll
    static void stopBroker() {
        brokers.close();
    }

    @AfterEach
    void closeRig() {
        rig.close();
    }

    @Test
    void theSelfTestFindsTheWayThatIsAllowed() {
        assertThat(FenceSelfTest.choose(as("job"), "t-job")).isEqualTo(Fencing.TRANSACTION);
        assertThatThrownBy(() -> FenceSelfTest.choose(as("plain"), "t-job"))
                .hasMessageContainingAll("CLUSTER_AUTHORIZATION_FAILED", "TRANSACTIONAL_ID_AUTHORIZATION_FAILED");
        assertThatThrownBy(() -> FenceSelfTest.choose(as("job"), "forbidden"))
                .hasMessage("Tidewater needs Create and DescribeConfigs on [forbidden.fence-test]");
    }

    @Test
    void brokersThatDoNotTellTheirLimitsAreRefusedUntilTheOperatorDoes() {
        assertThatThrownBy(() -> FenceSelfTest.checkMemory(logIn("job")))
                .hasMessageContainingAll("DescribeConfigs", "kafka." + KafkaConfig.BROKER_EXPIRY_MS);
        assertThatThrownBy(
                        () -> FenceSelfTest.checkMemory(as("job").withProperty(KafkaConfig.BROKER_IDLE_MS, "86400000")))
                .hasMessageContaining("at least 86460000");

        KafkaLog log = rig.open(as("job"));
        log.checkFenceMemory(Rig.TIMEOUT);
        assertThat(log.fenceMemory()).isEqualTo(FenceMemory.KAFKA_DEFAULTS);
    }

    @Test
    void aWrongPasswordOrAForbiddenTopicIsReported() {
        assertThatThrownBy(() ->
                        KafkaLog.open(brokers.config.withProperty("sasl.jaas.config", Secured.login("job", "wrong"))))
                .isInstanceOf(AuthenticationException.class);
        KafkaLog log = rig.open(as("job"));
        assertThat(rig.tryWrite(log, new Partition("forbidden", 0), "value")).isFalse();
        assertThat(log.failure()).contains("TOPIC_AUTHORIZATION_FAILED");
    }

    @Test
    void aUserWhoMayNotMoveLeadersIsToldSo() {
        Partition partition = rig.partition();
        try (Reassigner kafka = new Reassigner(as("job"), List.of(partition.topic()), _ -> true)) {
            LeaderMover mover = new LeaderMover(kafka, new LeaderMoverTest.Memory());
            assertThatThrownBy(() -> AdminCalls.retrying(Rig.TIMEOUT, () -> {
                        mover.follow(new Verdict(Set.of(0), Set.of(), Set.of()));
                        return mover;
                    }))
                    .isInstanceOf(ClusterAuthorizationException.class);
        }
    }

    @Test
    void aThrottledClientLosesNothing() {
        var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "throttled"));
        var limits = List.of(
                new ClientQuotaAlteration.Op("producer_byte_rate", 500_000.0),
                new ClientQuotaAlteration.Op("consumer_byte_rate", 500_000.0));
        join(brokers.admin
                .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, limits)))
                .all());
        Partition partition = rig.partition();
        KafkaLog log = rig.open(as("job").withProperty("client.id", "throttled"));
        List<String> values = Collections.nCopies(65, "x".repeat(100_000));
        rig.write(log, partition, values.toArray(String[]::new));
        assertThat(log.throttledMs()).isPositive();
        assertThat(rig.readAll(log, partition, 0)).isEqualTo(values);
    }

    @Test
    void topicsAreNotMadeWithOneReplicaIfThreeBrokersAreListed() {
        String one = brokers.config.bootstrap();
        List<Topic> lanes = List.of(new Topic("t-too-soon", 1, Topic.Use.SOURCE));
        try (Topics topics =
                Topics.open(new KafkaConfig(String.join(",", one, one, one), brokers.config.properties()))) {
            assertThatThrownBy(() -> new TopicSetup(topics, Duration.ZERO).create(lanes, Durability.SYNCED))
                    .hasMessageContainingAll("only the brokers [0]", "'kafka' lists");
            assertThat(topics.names()).doesNotContain("t-too-soon");
        }
    }

    @Test
    void hole4ASleeperWhoseFenceWasForgottenMustConfirmBeforeItAppends() {
        Partition partition = rig.partition();
        KafkaLog sleeper = rig.open();
        Standing standing = new Standing(sleeper.appender(partition));
        rig.write(sleeper, partition, "early");
        rig.freeze(sleeper);
        KafkaLog fencer = rig.open();
        rig.join(fencer.fence(partition, sleeper.producerId()));
        standing.evict();

        rig.forgetProducers(partition, Duration.ofSeconds(4));
        Rig.append(sleeper.appender(partition), "late");
        rig.thaw(sleeper);
        rig.await(standing::isAwaited);
        rig.runFor(Duration.ofMillis(300));
        assertThat(rig.readAll(fencer, partition, 0)).containsExactly("early");

        // Only the check stood in the way: the broker really has forgotten.
        standing.restore();
        assertThat(rig.tryWrite(sleeper, partition)).isTrue();
    }

    @Test
    void hole6AnExpiredTransactionalIdNeverPassesForAFence() {
        Partition partition = rig.partition();
        KafkaConfig config = as("job").withFencing(Fencing.TRANSACTION);
        KafkaLog awake = rig.open(config);
        KafkaLog sleeper = rig.open(config);
        rig.write(sleeper, partition, "sleeper");
        rig.freeze(sleeper);
        rig.await(() -> join(brokers.admin.listTransactions().all()).stream()
                .noneMatch(transaction -> transaction.producerId() == sleeper.producerId()));

        // The older writer has renewed its id, and so can still be fenced without the cluster permission.
        KafkaLog fencer = rig.open(config);
        rig.write(awake, partition, "awake");
        rig.join(fencer.fence(partition, awake.producerId()));
        assertThat(rig.tryWrite(awake, partition, "late")).isFalse();

        CompletableFuture<Long> refused = fencer.fence(partition, sleeper.producerId());
        assertThatThrownBy(() -> rig.join(refused)).hasMessageContainingAll("expired", "Alter on the cluster");
        rig.join(rig.open(brokers.config.withFencing(Fencing.TRANSACTION)).fence(partition, sleeper.producerId()));
        rig.thaw(sleeper);
        Rig.append(sleeper.appender(partition), "late");
        rig.await(() -> sleeper.failure() != null && sleeper.failure().contains("fenced"));
        assertThat(rig.readAll(fencer, partition, 0)).containsExactly("sleeper", "awake");
    }

    @Test
    @KnownBug(id = "K1-29", failsWith = "Alter on the cluster")
    void aWriterWhoseTransactionalIdHasExpiredIsFencedWithTheJobsOwnPermissions() {
        Partition partition = rig.partition();
        KafkaConfig config = as("job").withFencing(Fencing.TRANSACTION);
        KafkaLog old = rig.open(config);
        rig.write(old, partition, "old");
        rig.freeze(old);
        rig.await(() -> join(brokers.admin.listTransactions().all()).stream()
                .noneMatch(transaction -> transaction.producerId() == old.producerId()));

        assertThat(rig.join(rig.open(config).fence(partition, old.producerId())))
                .isPositive();
    }

    private static void allow(String user, AclOperation operation, ResourceType type, String prefix) {
        join(brokers.admin
                .createAcls(List.of(new AclBinding(
                        new ResourcePattern(type, prefix, PatternType.PREFIXED),
                        new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW))))
                .all());
    }

    private static KafkaConfig as(String user) {
        return logIn(user).withProperty(KafkaConfig.BROKER_EXPIRY_MS, "86400000");
    }

    private static KafkaConfig logIn(String user) {
        return brokers.config.withProperty("sasl.jaas.config", Secured.login(user, Secured.PASSWORD));
    }

    private static <T> T join(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }
}
