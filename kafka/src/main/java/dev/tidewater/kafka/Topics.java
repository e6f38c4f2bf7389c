package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.NEWS_TIMEOUT;
import static dev.tidewater.kafka.AdminCalls.retrying;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.LogGapException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.TimestampType;

/// Says which topics exist and what they hold. Every method blocks, may be called from any thread, and throws
/// [KafkaException] if Kafka refuses or does not answer.
public final class Topics implements AutoCloseable {
    private final KafkaConfig config;
    private final AdminLink link;

    private Topics(KafkaConfig config) {
        this.config = config;
        Map<String, Object> properties = config.clientProperties();
        properties.putIfAbsent(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, 10_000);
        properties.putIfAbsent(AdminClientConfig.RETRY_BACKOFF_MS_CONFIG, 25);
        properties.putIfAbsent(AdminClientConfig.RETRY_BACKOFF_MAX_MS_CONFIG, 250);
        properties.putIfAbsent(AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG, 250);
        properties.putIfAbsent(AdminClientConfig.BOOTSTRAP_RESOLVE_TIMEOUT_MS_CONFIG, 10_000);
        this.link = new AdminLink(() -> Admin.create(properties));
    }

    public static Topics open(KafkaConfig config) {
        return new Topics(config);
    }

    /// What to record about a topic.
    ///
    /// @throws LogGapException if the topic does not exist, or is not the one recorded in the configuration
    public TopicIdentity identify(String topic) {
        TopicDescription described;
        try {
            described = retrying(NEWS_TIMEOUT, () -> describe(topic));
        } catch (UnknownTopicOrPartitionException e) {
            checkCluster();
            LogGapException gap = new LogGapException("topic " + topic + " does not exist");
            gap.initCause(e);
            throw gap;
        }
        TopicIdentity seen = new TopicIdentity(
                described.topicId().toString(), described.partitions().size());
        String change = config.topics()
                .getOrDefault(topic, seen)
                .changeTo(seen, config.growing().contains(topic));
        if (change != null) {
            checkCluster();
            throw new LogGapException("topic " + topic + " " + change);
        }
        return seen;
    }

    /// Its configuration, kept to the cluster that answers now.
    public KafkaConfig pinned() {
        return config.withProperty(KafkaConfig.CLUSTER_ID, checkCluster());
    }

    /// Returns the cluster's id, or throws as [Handshake#checkCluster] does.
    private String checkCluster() {
        String seen = join(admin().describeCluster().clusterId());
        new Handshake(config.clusterId()).checkCluster(seen);
        return seen;
    }

    /// The topics that this client may see.
    public Set<String> names() {
        return join(admin().listTopics().names());
    }

    /// False only if Kafka says that this client lacks the right.
    public boolean may(AclOperation operation, String topic) {
        DescribeTopicsOptions withRights = new DescribeTopicsOptions().includeAuthorizedOperations(true);
        Set<AclOperation> rights = requireNonNull(
                        join(admin().describeTopics(List.of(topic), withRights).allTopicNames())
                                .get(topic))
                .authorizedOperations();
        return rights == null || rights.contains(operation);
    }

    /// May miss a topic that was created a moment ago.
    public boolean exists(String topic) {
        try {
            describe(topic);
            return true;
        } catch (UnknownTopicOrPartitionException e) {
            return false;
        }
    }

    /// Whether a topic exists, and has not been made anew since it had this identity.
    public boolean isStill(String topic, TopicIdentity known) {
        try {
            return describe(topic).topicId().toString().equals(known.id());
        } catch (UnknownTopicOrPartitionException _) {
            return false;
        }
    }

    /// For each partition in turn, the offset of the first record that it still holds.
    public List<Long> startOffsets(String topic) {
        return offsets(topic, OffsetSpec.earliest());
    }

    /// For each partition in turn, its replicated end, whatever transactions are open.
    public List<Long> endOffsets(String topic) {
        return offsets(topic, OffsetSpec.latest());
    }

    /// Whether a topic's new records get `LogAppendTime`.
    public boolean isStampedByBrokers(String topic) {
        ConfigEntry type = settingsOf(topic).get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG);
        return type != null && TimestampType.LOG_APPEND_TIME.name.equals(type.value());
    }

    /// The age before which Kafka compacts none of a topic's records. Empty if it does not compact that topic.
    public Optional<Duration> compactionLag(String topic) {
        Config settings = settingsOf(topic);
        return Optional.ofNullable(settings.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                .filter(policy -> policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT))
                .map(_ -> compactionLagIn(settings));
    }

    static Duration compactionLagIn(Config settings) {
        ConfigEntry lag = settings.get(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG);
        return Duration.ofMillis(lag == null || lag.value() == null ? 0 : Long.parseLong(lag.value()));
    }

    Config settingsOf(String topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return retrying(
                NEWS_TIMEOUT,
                () -> requireNonNull(
                        join(admin().describeConfigs(List.of(resource)).all()).get(resource)));
    }

    /// Opens a log for a caller that nobody fences, and that therefore needs no transactional id.
    public KafkaLog openLog() {
        return KafkaLog.open(config.withFencing(Fencing.MARKER));
    }

    @Override
    public void close() {
        link.close();
    }

    Admin admin() {
        return link.client();
    }

    <T> T join(Future<T> answer) {
        return link.join(answer);
    }

    KafkaConfig config() {
        return config;
    }

    TopicDescription describe(String topic) {
        return requireNonNull(
                join(admin().describeTopics(List.of(topic)).allTopicNames()).get(topic));
    }

    private List<Long> offsets(String topic, OffsetSpec which) {
        List<TopicPartition> all =
                partitions(topic, identify(topic).partitions()).toList();
        Map<TopicPartition, Long> offsets = retrying(NEWS_TIMEOUT, () -> offsets(all, which));
        return all.stream()
                .map(partition -> requireNonNull(offsets.get(partition)))
                .toList();
    }

    Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        join(admin().listOffsets(partitions.stream().collect(toMap(key -> key, _ -> which)))
                        .all())
                .forEach((partition, found) -> offsets.put(partition, found.offset()));
        return offsets;
    }

    static Stream<TopicPartition> partitions(String topic, int count) {
        return IntStream.range(0, count).mapToObj(index -> new TopicPartition(topic, index));
    }
}
