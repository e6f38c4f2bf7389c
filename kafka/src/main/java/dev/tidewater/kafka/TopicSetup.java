package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.NEWS_TIMEOUT;
import static dev.tidewater.kafka.AdminCalls.retrying;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.replicas.Placement;
import dev.tidewater.kafka.replicas.Site;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Creates topics, and checks that their settings keep the promises. It blocks and throws as [Topics] does.
public final class TopicSetup {
    private static final Logger LOG = LoggerFactory.getLogger(TopicSetup.class);
    private static final int REPLICAS = ReplicaCount.USUAL;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final AtomicBoolean TOLD_OF_FEW_REPLICAS = new AtomicBoolean();

    private final Topics kafka;
    private final Duration patience;

    public TopicSetup(Topics kafka) {
        this(kafka, TIMEOUT);
    }

    /// @param patience how long to wait for a broker that is down
    TopicSetup(Topics kafka, Duration patience) {
        this.patience = patience;
        this.kafka = kafka;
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
        // A cluster on which no log can work is refused before it gets any topic.
        new BlockingLog(kafka).close();
    }

    /// Creates those of the job's topics that do not exist, waits for their leaders, and then does as [#check].
    public Map<String, TopicIdentity> create(Layout layout, Durability durability) {
        checkExisting(layout.topics(), durability);
        try {
            createPlaced(layout, durability);
        } catch (KafkaException e) {
            LOG.debug("Kafka is left to place the topics that do not exist yet", e);
        }
        create(layout.topics(), durability);
        return check(layout, durability);
    }

    /// A refusal must leave no topics behind, since the next try may have other sizes.
    private void checkExisting(List<Topic> topics, Durability durability) {
        Set<String> names = kafka.names();
        List<Topic> existing =
                topics.stream().filter(topic -> names.contains(topic.name())).toList();
        try {
            retrying(TIMEOUT, () -> checkSettings(existing, durability));
        } catch (TopicAuthorizationException e) {
            LOG.debug("The creation names the rights that are missing", e);
        }
    }

    /// A managed cluster may refuse this. While a broker is down, only Kafka knows its rack and can give it replicas.
    private void createPlaced(Layout layout, Durability durability) {
        List<Site> sites = sites();
        if (kafka.config().replicas() != REPLICAS
                || sites.size() < REPLICAS
                || knownBrokers().size() > sites.size()) {
            return;
        }
        Map<Partition, List<Integer>> orders = Placement.of(layout, sites);
        List<NewTopic> requests = layout.topics().stream()
                .map(topic -> new NewTopic(
                                topic.name(),
                                IntStream.range(0, topic.partitions())
                                        .boxed()
                                        .collect(toMap(
                                                index -> index,
                                                index -> requireNonNull(
                                                        orders.get(new Partition(topic.name(), index))))))
                        .configs(TopicSettings.of(topic, durability, REPLICAS)))
                .toList();
        kafka.join(kafka.admin().createTopics(requests).all());
    }

    /// The brokers that are up.
    public List<Site> sites() {
        return brokers().stream()
                .map(broker -> new Site(broker.id(), broker.hasRack() ? broker.rack() : ""))
                .toList();
    }

    /// Creates the topics that do not exist, checks all, and returns when every partition's leader answers.
    public void create(List<Topic> topics, Durability durability) {
        create(topics, durability, durability);
    }

    /// The same, for topics that will do with less than `wanted` where the cluster allows no more.
    void create(List<Topic> topics, Durability wanted, Durability least) {
        try {
            retrying(
                    patience, () -> createMissing(topics, wanted, kafka.config().replicas()));
            retrying(TIMEOUT, () -> checkSettings(topics, least));
        } catch (TopicAuthorizationException e) {
            throw (TopicAuthorizationException)
                    new TopicAuthorizationException("Tidewater needs Create and DescribeConfigs on "
                                    + topics.stream().map(Topic::name).toList())
                            .initCause(e);
        }
        List<TopicPartition> all = topics.stream()
                .flatMap(topic -> Topics.partitions(topic.name(), topic.partitions()))
                .toList();
        retrying(TIMEOUT, () -> kafka.offsets(all, OffsetSpec.latest()));
    }

    /// Adds partitions to those of some existing topics that have too few.
    public void grow(List<Topic> topics) {
        Map<String, NewPartitions> lacking = lacking(topics);
        kafka.admin().createPartitions(lacking).values().forEach((name, added) -> {
            int wanted = requireNonNull(lacking.get(name)).totalCount();
            try {
                kafka.join(added);
            } catch (InvalidPartitionsException _) {
                // Another process has just added them.
            }
            retrying(TIMEOUT, () -> {
                if (kafka.describe(name).partitions().size() < wanted) {
                    throw new TimeoutException("the new partitions of " + name + " do not show");
                }
                return kafka.offsets(Topics.partitions(name, wanted).toList(), OffsetSpec.latest());
            });
        });
    }

    /// Throws what [#grow] would, and changes nothing.
    public void checkGrowth(List<Topic> topics) {
        kafka.join(kafka.admin()
                .createPartitions(lacking(topics), new CreatePartitionsOptions().validateOnly(true))
                .all());
    }

    private Map<String, NewPartitions> lacking(List<Topic> topics) {
        return topics.stream()
                .filter(topic -> kafka.describe(topic.name()).partitions().size() < topic.partitions())
                .collect(Collectors.toMap(Topic::name, topic -> NewPartitions.increaseTo(topic.partitions())));
    }

    public void delete(List<String> topics) {
        kafka.join(kafka.admin().deleteTopics(topics).all());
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
        names.forEach(name -> identities.put(name, kafka.identify(name)));
        retrying(NEWS_TIMEOUT, () -> checkSettings(layout.topics(), durability));
        warnOfMissingReplicas(layout.topics());
        return identities;
    }

    /// The cluster may have grown since. Only its operator knows when there is room to copy whole partitions.
    private void warnOfMissingReplicas(List<Topic> topics) {
        int possible = Math.min(REPLICAS, brokers().size());
        List<String> lacking = topics.stream()
                .map(Topic::name)
                .filter(name -> kafka.describe(name).partitions().stream()
                        .anyMatch(partition -> partition.replicas().size() < possible))
                .toList();
        if (!lacking.isEmpty()) {
            LOG.warn(
                    "The topics {} have fewer than {} replicas. Add some with kafka-reassign-partitions.sh, and set"
                            + " their min.insync.replicas to 2",
                    lacking,
                    possible);
        }
    }

    /// A count of live brokers would be low during an outage, and the topic would lack a replica for good. So it asks
    /// for fewer only if the controller refuses, the brokers are on loopback, and nothing shows more of them.
    private List<Topic> createMissing(List<Topic> topics, Durability durability, int replicas) {
        List<NewTopic> requests = topics.stream()
                .map(topic -> new NewTopic(topic.name(), topic.partitions(), (short) replicas)
                        .configs(TopicSettings.of(topic, durability, replicas)))
                .toList();
        Map<String, KafkaFuture<Void>> results =
                kafka.admin().createTopics(requests).values();
        for (NewTopic topic : requests) {
            try {
                awaitCreation(topic, requireNonNull(results.get(topic.name())));
                if (replicas < kafka.config().replicas() && !TOLD_OF_FEW_REPLICAS.getAndSet(true)) {
                    LOG.warn(
                            "New topics get {} of the usual {} replicas: the cluster has no more brokers",
                            replicas,
                            REPLICAS);
                }
            } catch (TopicExistsException e) {
                LOG.debug("Topic {} exists", topic.name(), e);
            } catch (InvalidReplicationFactorException e) {
                if (replicas == 1) {
                    throw e;
                }
                checkFewerBrokersThan(replicas);
                ReplicaCount.demandLoopback(brokers(), replicas);
                return createMissing(topics, durability, replicas - 1);
            }
        }
        return topics;
    }

    /// Leaves out the settings that the cluster refuses. Its own values for them are checked afterwards, like any.
    private void awaitCreation(NewTopic topic, KafkaFuture<Void> result) {
        try {
            kafka.join(result);
        } catch (KafkaException e) {
            if (!TopicPolicy.isRefusal(e)) {
                throw e;
            }
            Map<String, String> allowed = TopicPolicy.allowed(kafka.admin(), topic);
            LOG.info("Topic {} gets only the settings {}, because: {}", topic.name(), allowed, e.getMessage());
            kafka.join(
                    kafka.admin().createTopics(List.of(topic.configs(allowed))).all());
        }
    }

    /// A controller leaves out a broker that is shutting down or, under ZooKeeper, is down. The topics still name it.
    private Set<Integer> knownBrokers() {
        Set<Integer> known = new TreeSet<>();
        brokers().forEach(broker -> known.add(broker.id()));
        Set<String> names = kafka.join(kafka.admin()
                .listTopics(new ListTopicsOptions().listInternal(true))
                .names());
        kafka.join(kafka.admin().describeTopics(names).allTopicNames()).values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .flatMap(partition -> partition.replicas().stream())
                .forEach(replica -> known.add(replica.id()));
        return known;
    }

    private void checkFewerBrokersThan(int replicas) {
        Set<Integer> known = knownBrokers();
        if (known.size() >= replicas) {
            throw new NotEnoughReplicasException(
                    ("the cluster has the brokers %s, but cannot place %d replicas now. Start the broker that is down,"
                                    + " or move all replicas off one that has gone for good, and try again")
                            .formatted(known, replicas));
        }
        Optional<String> sign = replicas == REPLICAS ? signOfThreeBrokers(known) : Optional.empty();
        if (sign.isPresent()) {
            throw new NotEnoughReplicasException(
                    ("the cluster has only the brokers %s, but %s. Topics would have too few replicas for good. Start"
                                    + " the other brokers, or correct that if there are none, and try again")
                            .formatted(known, sign.get()));
        }
    }

    /// A broker that has never been up is in no topic, and unknown to the controller.
    private Optional<String> signOfThreeBrokers(Set<Integer> known) {
        if (kafka.config().bootstrap().split(",", -1).length >= REPLICAS) {
            return Optional.of("'kafka' lists " + kafka.config().bootstrap());
        }
        ConfigResource broker = new ConfigResource(
                ConfigResource.Type.BROKER, brokers().iterator().next().idString());
        try {
            Config settings = requireNonNull(
                    kafka.join(kafka.admin().describeConfigs(List.of(broker)).all())
                            .get(broker));
            // A lone broker for trials is often left at Kafka's defaults.
            return Stream.of("default.replication.factor", "offsets.topic.replication.factor")
                    .map(settings::get)
                    .filter(setting -> setting != null && (known.size() > 1 || !setting.isDefault()))
                    .filter(setting -> Integer.parseInt(setting.value()) >= REPLICAS)
                    .map(setting -> "their " + setting.name() + " is " + setting.value())
                    .findFirst();
        } catch (ClusterAuthorizationException _) {
            return Optional.empty();
        }
    }

    private List<Topic> checkSettings(List<Topic> topics, Durability durability) {
        for (Topic topic : topics) {
            List<String> faults = inspect(topic, durability).faults();
            if (!faults.isEmpty()) {
                throw new KafkaException("topic " + topic.name() + " cannot be used: " + String.join("; ", faults));
            }
        }
        return topics;
    }

    /// A job deals with the growth of a source that it has recorded, and so has to be able to start.
    private boolean mayHaveGrown(Topic topic) {
        return topic.use() == Topic.Use.SINK
                || topic.use() == Topic.Use.LEDGER
                || (kafka.config().growing().contains(topic.name())
                        && kafka.config().topics().containsKey(topic.name()));
    }

    public TopicState inspect(Topic topic, Durability durability) {
        TopicDescription described = kafka.describe(topic.name());
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
        Config settings = requireNonNull(
                kafka.join(kafka.admin().describeConfigs(List.of(resource)).all())
                        .get(resource));
        int replicas = described.partitions().getFirst().replicas().size();
        List<String> faults = TopicSettings.faults(topic, durability, replicas, settings);
        int partitions = described.partitions().size();
        if (partitions < topic.partitions() || (partitions > topic.partitions() && !mayHaveGrown(topic))) {
            faults.addFirst("it has " + partitions + " partitions, and must have " + topic.partitions());
        }
        ConfigEntry retention = settings.get(TopicConfig.RETENTION_MS_CONFIG);
        long retentionMs = Long.parseLong(retention.value());
        return new TopicState(
                topic,
                faults,
                retentionMs < 0 || retentionMs == TopicTrimmer.MARK_MS ? null : Duration.ofMillis(retentionMs),
                retention.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG,
                retentionMs == TopicTrimmer.MARK_MS,
                Topics.compactionLagIn(settings));
    }

    private Collection<Node> brokers() {
        return retrying(TIMEOUT, () -> {
            Collection<Node> brokers =
                    kafka.join(kafka.admin().describeCluster().nodes());
            if (brokers.isEmpty()) {
                throw new TimeoutException(
                        "no broker is up at " + kafka.config().bootstrap());
            }
            return brokers;
        });
    }
}
