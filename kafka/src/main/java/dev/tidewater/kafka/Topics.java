package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Creates, checks and trims a job's topics. Every method blocks, may be called from any thread, and throws
/// [KafkaException] if Kafka refuses or does not answer.
public final class Topics implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Topics.class);
    private static final int REPLICAS = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    /// How long a broker may take to learn of a topic that exists.
    private static final Duration NEWS_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private final KafkaConfig config;
    private final Admin admin;

    private Topics(KafkaConfig config) {
        this.config = config;
        Map<String, Object> properties = config.clientProperties();
        properties.putIfAbsent(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, 10_000);
        properties.putIfAbsent(AdminClientConfig.RETRY_BACKOFF_MS_CONFIG, 25);
        properties.putIfAbsent(AdminClientConfig.RETRY_BACKOFF_MAX_MS_CONFIG, 250);
        properties.putIfAbsent(AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG, 250);
        this.admin = Admin.create(properties);
    }

    public static Topics open(KafkaConfig config) {
        return new Topics(config);
    }

    /// Waits until `count` brokers are up. A new cluster looks smaller than it is until all have joined.
    public void awaitBrokers(int count) {
        retrying(TIMEOUT, () -> {
            int up = brokers().size();
            if (up < count) {
                throw new TimeoutException("only " + up + " of " + count + " brokers are up");
            }
            return up;
        });
    }

    /// Syncing may be left out only where no power cut can reach all replicas of a partition.
    public Durability defaultDurability() {
        Collection<Node> brokers = brokers();
        boolean spread = brokers.stream().allMatch(Node::hasRack)
                && brokers.stream().map(Node::rack).distinct().count() >= REPLICAS;
        return spread ? Durability.REPLICATED : Durability.SYNCED;
    }

    /// Creates those of the job's topics that do not exist, waits for their leaders, and then does as [#check].
    public Map<String, TopicIdentity> create(Layout layout, Durability durability) {
        create(layout.topics(), durability);
        return check(layout, durability);
    }

    /// Creates the topics that do not exist, checks all, and returns when every partition's leader answers.
    public void create(List<Topic> topics, Durability durability) {
        try {
            createMissing(topics, durability, REPLICAS);
            retrying(TIMEOUT, () -> checkSettings(topics, durability));
        } catch (TopicAuthorizationException e) {
            throw (TopicAuthorizationException)
                    new TopicAuthorizationException("Tidewater needs Create and DescribeConfigs on "
                                    + topics.stream().map(Topic::name).toList())
                            .initCause(e);
        }
        List<TopicPartition> all = topics.stream()
                .flatMap(topic -> partitions(topic.name(), topic.partitions()))
                .toList();
        retrying(TIMEOUT, () -> offsets(all, OffsetSpec.latest()));
    }

    /// Checks the settings of the job's topics, and that they and its bridged topics are those recorded in the
    /// configuration, if any are. Returns what to record.
    ///
    /// @throws LogGapException if a topic was deleted, made again or given more partitions
    public Map<String, TopicIdentity> check(Layout layout, Durability durability) {
        List<String> names = Stream.concat(
                        layout.topics().stream().map(Topic::name),
                        layout.stages().stream().map(Stage::topic))
                .distinct()
                .toList();
        Map<String, TopicIdentity> identities = new TreeMap<>();
        names.forEach(name -> identities.put(name, identify(name)));
        retrying(NEWS_TIMEOUT, () -> checkSettings(layout.topics(), durability));
        return identities;
    }

    /// What to record about a topic.
    ///
    /// @throws LogGapException if the topic does not exist, or is not the one recorded in the configuration
    public TopicIdentity identify(String topic) {
        TopicDescription described;
        try {
            described = retrying(NEWS_TIMEOUT, () -> describe(topic));
        } catch (UnknownTopicOrPartitionException e) {
            LogGapException gap = new LogGapException("topic " + topic + " does not exist");
            gap.initCause(e);
            throw gap;
        }
        TopicIdentity seen = new TopicIdentity(
                described.topicId().toString(), described.partitions().size());
        String change = config.topics().getOrDefault(topic, seen).changeTo(seen);
        if (change != null) {
            throw new LogGapException("topic " + topic + " " + change);
        }
        return seen;
    }

    /// The topics that this client may see.
    public Set<String> names() {
        return join(admin.listTopics().names());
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

    /// For each partition in turn, the offset of the first record that it still holds.
    public List<Long> startOffsets(String topic) {
        return offsets(topic, OffsetSpec.earliest());
    }

    /// For each partition in turn, its replicated end, whatever transactions are open.
    public List<Long> endOffsets(String topic) {
        return offsets(topic, OffsetSpec.latest());
    }

    /// Deletes the records that are both before `neededOffset` and older than `keepAtLeast`. Returns the new start.
    public long trim(Partition partition, long neededOffset, Duration keepAtLeast) {
        return requireNonNull(trim(Map.of(partition, neededOffset), keepAtLeast).get(partition));
    }

    /// Trims many partitions, with the same few requests to each broker.
    public Map<Partition, Long> trim(Map<Partition, Long> neededOffsets, Duration keepAtLeast) {
        // Offsets of a topic that was made again would delete records that nobody has read.
        neededOffsets.keySet().stream().map(Partition::topic).distinct().forEach(this::identify);
        Map<Partition, TopicPartition> names = neededOffsets.keySet().stream()
                .collect(toMap(key -> key, key -> new TopicPartition(key.topic(), key.index())));
        // The end comes first: if no record is recent, it must not include one that has arrived since.
        Map<TopicPartition, Long> ends = offsets(names.values(), OffsetSpec.latest());
        long recentMs = Math.max(0, System.currentTimeMillis() - keepAtLeast.toMillis());
        Map<TopicPartition, Long> recent =
                keepAtLeast.isZero() ? ends : offsets(names.values(), OffsetSpec.forTimestamp(recentMs));
        Map<TopicPartition, RecordsToDelete> cuts = new HashMap<>();
        names.forEach((partition, name) -> {
            long firstRecent = requireNonNull(recent.get(name));
            long cut = Math.min(requireNonNull(neededOffsets.get(partition)), requireNonNull(ends.get(name)));
            // Kafka reads -1 as "everything".
            cuts.put(
                    name,
                    RecordsToDelete.beforeOffset(Math.max(0, firstRecent < 0 ? cut : Math.min(cut, firstRecent))));
        });
        Map<Partition, Long> starts = new HashMap<>();
        admin.deleteRecords(cuts)
                .lowWatermarks()
                .forEach((name, deleted) -> starts.put(
                        new Partition(name.topic(), name.partition()),
                        join(deleted).lowWatermark()));
        return starts;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    KafkaConfig config() {
        return config;
    }

    /// Only the controller's refusal shows that a cluster is small. A count of live brokers would also be low during
    /// an outage, and the topic would lack a replica for good.
    private void createMissing(List<Topic> topics, Durability durability, int replicas) {
        List<NewTopic> requests = topics.stream()
                .map(topic -> new NewTopic(topic.name(), topic.partitions(), (short) replicas)
                        .configs(TopicSettings.of(topic.use(), durability, replicas)))
                .toList();
        Map<String, KafkaFuture<Void>> results = admin.createTopics(requests).values();
        for (Topic topic : topics) {
            try {
                join(requireNonNull(results.get(topic.name())));
                if (replicas < REPLICAS) {
                    LOG.warn(
                            "Topic {} has {} of the usual {} replicas: the cluster has no more brokers",
                            topic.name(),
                            replicas,
                            REPLICAS);
                }
            } catch (TopicExistsException e) {
                LOG.debug("Topic {} exists", topic.name(), e);
            } catch (InvalidReplicationFactorException e) {
                if (replicas == 1) {
                    throw e;
                }
                createMissing(topics, durability, replicas - 1);
                return;
            }
        }
    }

    private List<Topic> checkSettings(List<Topic> topics, Durability durability) {
        for (Topic topic : topics) {
            TopicDescription described = describe(topic.name());
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
            Config settings = requireNonNull(
                    join(admin.describeConfigs(List.of(resource)).all()).get(resource));
            int replicas = described.partitions().getFirst().replicas().size();
            List<String> faults = TopicSettings.faults(topic.use(), durability, replicas, settings);
            if (described.partitions().size() != topic.partitions()) {
                faults.addFirst(
                        "it has " + described.partitions().size() + " partitions, and must have " + topic.partitions());
            }
            if (!faults.isEmpty()) {
                throw new KafkaException("topic " + topic.name() + " cannot be used: " + String.join("; ", faults));
            }
        }
        return topics;
    }

    private Collection<Node> brokers() {
        return retrying(TIMEOUT, () -> {
            Collection<Node> brokers = join(admin.describeCluster().nodes());
            if (brokers.isEmpty()) {
                throw new TimeoutException("no broker is up at " + config.bootstrap());
            }
            return brokers;
        });
    }

    private TopicDescription describe(String topic) {
        return requireNonNull(
                join(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
    }

    private List<Long> offsets(String topic, OffsetSpec which) {
        List<TopicPartition> all =
                partitions(topic, identify(topic).partitions()).toList();
        Map<TopicPartition, Long> offsets = retrying(NEWS_TIMEOUT, () -> offsets(all, which));
        return all.stream()
                .map(partition -> requireNonNull(offsets.get(partition)))
                .toList();
    }

    private Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        join(admin.listOffsets(partitions.stream().collect(toMap(key -> key, _ -> which)))
                        .all())
                .forEach((partition, found) -> offsets.put(partition, found.offset()));
        return offsets;
    }

    private static Stream<TopicPartition> partitions(String topic, int count) {
        return IntStream.range(0, count).mapToObj(index -> new TopicPartition(topic, index));
    }

    private static <T> T retrying(Duration timeout, Supplier<T> attempt) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return attempt.get();
            } catch (RetriableException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private static <T> T join(KafkaFuture<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        }
    }
}
