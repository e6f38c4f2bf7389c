package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TopicsTest extends OnSharedBrokers {
    private final String name = "topic-" + UUID.randomUUID();

    @Test
    void lanesAreSyncedStampedAndKeptUntilTrimmed() throws Exception {
        List<Topic> lanes = List.of(new Topic(name, 3, Topic.Use.SOURCE));
        brokers.setup.create(lanes, Durability.SYNCED);
        TopicIdentity identity = brokers.topics.identify(name);
        brokers.setup.create(lanes, Durability.SYNCED);
        assertThat(brokers.topics.identify(name)).isEqualTo(identity);

        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        Config config =
                brokers.admin.describeConfigs(List.of(resource)).all().get().get(resource);
        Map.of(
                        "flush.messages",
                        "1",
                        "min.insync.replicas",
                        "2",
                        "retention.ms",
                        "-1",
                        "message.timestamp.type",
                        "LogAppendTime")
                .forEach((setting, value) ->
                        assertThat(config.get(setting).value()).isEqualTo(value));
        assertThat(brokers.topics.endOffsets(name)).containsExactly(0L, 0L, 0L);
    }

    @Test
    void brokersThatOtherMachinesReachAreNotTakenForTheWholeCluster() {
        ReplicaCount.demandLoopback(List.of(new Node(0, "127.0.0.1", 9092)), 3);
        assertThatThrownBy(() -> ReplicaCount.demandLoopback(
                        List.of(new Node(0, "127.0.0.1", 9092), new Node(1, "192.0.2.1", 9092)), 3))
                .hasMessageContaining("kafka.tidewater.replicas = 2");
    }

    @Test
    void theOperatorMayAskForFewerReplicas() {
        try (Topics topics = Topics.open(brokers.config.withProperty(KafkaConfig.REPLICAS, "2"))) {
            new TopicSetup(topics).create(List.of(new Topic(name, 1, Topic.Use.SOURCE)), Durability.SYNCED);
            assertThat(topics.describe(name).partitions().getFirst().replicas()).hasSize(2);
        }
    }

    @Test
    void aTopicWithUnsafeSettingsIsRefused() throws Exception {
        brokers.admin
                .createTopics(List.of(new NewTopic(name, 2, (short) 3)))
                .all()
                .get();
        assertThatThrownBy(() -> brokers.setup.create(List.of(new Topic(name, 3, Topic.Use.SOURCE)), Durability.SYNCED))
                .hasMessageContainingAll(name, "2 partitions", "LogAppendTime", "retention.ms", "flush.messages");
    }

    @Test
    void aSourceWithKafkasUsualLimitIsMadeToTakeTheLargestCopy() throws Exception {
        brokers.admin
                .createTopics(List.of(new NewTopic(name, 2, (short) 3)))
                .all()
                .get();
        SourceLimits.raise(brokers.topics, name);

        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        String limit = "";
        for (int tries = 0; tries < 600 && !limit.equals("4259840"); tries++) {
            Thread.sleep(50);
            limit = brokers.admin
                    .describeConfigs(List.of(topic))
                    .all()
                    .get()
                    .get(topic)
                    .get("max.message.bytes")
                    .value();
        }
        assertThat(limit).isEqualTo("4259840");
    }

    /// The source is as an earlier release made it, and no node has the right to raise its limit.
    @Test
    @KnownBug(id = "core-4", failsWith = "MESSAGE_TOO_LARGE")
    void theCopyOfALargeMisplacedRecordDoesNotStopItsWriter() throws Exception {
        brokers.admin
                .createTopics(List.of(new NewTopic(name, 1, (short) 3)))
                .all()
                .get();
        byte[] noise = new byte[3 << 19];
        new Random(1).nextBytes(noise);

        rig.write(rig.open(), new Partition(name, 0), Base64.getEncoder().encodeToString(noise));
    }

    @Test
    void aManagedClusterKeepsItsOwnValuesWhereTheyAreSafe() {
        Partition sink = new Partition("managed-" + name, 0);
        brokers.setup.create(List.of(new Topic(sink.topic(), 1, Topic.Use.SINK)), Durability.REPLICATED);
        String largest = "x".repeat(Graph.MAX_RECORD_BYTES);
        KafkaLog log = rig.open();
        rig.write(log, sink, largest);
        assertThat(rig.readAll(log, sink, 0)).containsExactly(largest);
        assertThat(new WriteOnceRecord(brokers.topics, sink.topic() + ".job").propose(new byte[] {1}))
                .containsExactly(1);
    }

    @Test
    void aManagedClusterThatWillNotSyncIsNotTakenForOneThatDoes() {
        List<Topic> lanes = List.of(new Topic("managed-" + name, 1, Topic.Use.SOURCE));
        assertThatThrownBy(() -> brokers.setup.create(lanes, Durability.SYNCED))
                .hasMessageContainingAll("flush.messages", "durability = replicated");
        brokers.setup.create(lanes, Durability.REPLICATED);
    }

    @Test
    void aManagedClusterMayDemandOneSettingAndForbidAnother() {
        String sink = "managed-demanding-" + name;
        brokers.setup.create(List.of(new Topic(sink, 1, Topic.Use.SINK)), Durability.REPLICATED);
        assertThat(brokers.topics.exists(sink)).isTrue();
    }

    @Test
    void aSinkMayHaveMorePartitionsThanLanes() {
        brokers.setup.create(List.of(new Topic(name, 3, Topic.Use.SINK)), Durability.SYNCED);
        brokers.setup.create(List.of(new Topic(name, 2, Topic.Use.SINK)), Durability.SYNCED);
        assertThatThrownBy(() -> brokers.setup.create(List.of(new Topic(name, 4, Topic.Use.SINK)), Durability.SYNCED))
                .hasMessageContaining("3 partitions");
    }

    @Test
    void aMissingTopicIsAGap() {
        assertThat(brokers.topics.exists(name)).isFalse();
        assertThatThrownBy(() -> brokers.topics.identify(name)).isInstanceOf(LogGapException.class);
    }

    @Test
    void aTimestampIsFoundAtItsFirstRecordOrElseAtTheEnd() {
        Partition partition = rig.partition();
        rig.write(rig.open(), partition, "a", "b");

        assertThat(brokers.trimmer.firstFrom(Map.of(partition, 1L))).containsEntry(partition, 0L);
        assertThat(brokers.trimmer.firstFrom(Map.of(partition, Long.MAX_VALUE))).containsEntry(partition, 2L);
        assertThat(brokers.trimmer.firstFrom(Map.of())).isEmpty();
    }

    @Test
    void trimmingStaysWithinThePartition() {
        Partition partition = rig.partition();
        rig.write(rig.open(), partition, "a", "b", "c", "d");
        assertThat(brokers.trim(partition, -1)).isZero();
        assertThat(brokers.trim(partition, 3)).isEqualTo(3);
        assertThat(brokers.trim(partition, 1)).isEqualTo(3);
        assertThat(brokers.topics.startOffsets(partition.topic())).containsExactly(3L);
        assertThat(brokers.trim(partition, 99)).isEqualTo(4);
        assertThat(brokers.trimmer.trim(Map.of())).isEmpty();
    }

    @Test
    void aSinkKeepsKafkasRetentionUntilThatHasBeenRecorded() {
        Topic sink = new Topic(name, 1, Topic.Use.SINK);
        brokers.setup.create(List.of(sink), Durability.SYNCED);
        List<TopicState> recorded = new ArrayList<>();

        brokers.trimmer.takeOver(name, false, () -> recorded.add(brokers.setup.inspect(sink, Durability.SYNCED)));

        assertThat(recorded)
                .containsExactly(new TopicState(sink, List.of(), Duration.ofDays(7), true, false, Duration.ZERO));
        rig.await(() -> brokers.setup.inspect(sink, Durability.SYNCED).retention() == null);
    }

    @Test
    void theFirstProposalWins() {
        WriteOnceRecord record = new WriteOnceRecord(brokers.topics, name);
        assertThat(record.read()).isEmpty();
        assertThat(record.propose("first".getBytes(UTF_8))).asString(UTF_8).isEqualTo("first");
        assertThat(record.propose("second".getBytes(UTF_8))).asString(UTF_8).isEqualTo("first");
        assertThat(record.read().orElseThrow()).asString(UTF_8).isEqualTo("first");
    }
}
