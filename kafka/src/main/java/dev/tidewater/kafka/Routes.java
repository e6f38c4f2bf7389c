package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.Replicas;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/// Finds partitions' leaders, and notices when a topic stops being the one that was recorded.
///
/// Each request goes to the next broker in its [turn][MetadataTurns], whether or not the last was answered, so a frozen
/// or cut-off broker
/// delays nothing.
final class Routes {
    private static final long URGENT_INTERVAL_NS = 100 * MS;
    /// A broker may learn of a new topic late. One that none has shown for this long was deleted.
    private static final long DELETED_AFTER_NS = 10 * SECOND;
    /// Ample time for news of an election to reach most brokers.
    private static final long GONE_BACK_AFTER_NS = 3 * SECOND;
    /// A broker that is well answers long before this.
    private static final long SILENT_AFTER_NS = 5 * SECOND;

    private static final class Watched {
        final Map<Integer, Route> routes = new HashMap<>();

        @Nullable
        TopicIdentity identity;

        @Nullable
        String gap;

        /// The latest description that matched the identity.
        @Nullable
        MetadataResponseTopic described;

        long missingSinceNs;
    }

    final KafkaConfig config;
    final BrokerClock brokerClock = new BrokerClock();
    private final Network network;
    private final LoopTime time;
    private final Map<String, TopicIdentity> recorded;
    private final Set<String> growing;
    private final Map<String, Watched> topics = new HashMap<>();
    private final MetadataTurns turns;
    private final Map<Integer, Broker> everListed = new HashMap<>();
    private Map<Integer, Broker> live = Map.of();
    private long askedNs = -URGENT_INTERVAL_NS;
    private long dueNs;
    /// Whether only the age of the last answer makes the next request due.
    private boolean isCalm;

    private long silentDueNs;
    private long awaitsAllUntilNs;

    Routes(KafkaConfig config, Network network) {
        this.network = network;
        this.time = network.time;
        this.config = config;
        this.recorded = config.topics();
        this.growing = config.growing();
        List<Broker> bootstrap = new ArrayList<>();
        for (String address : config.bootstrap().split(",", -1)) {
            String host = Utils.getHost(address.strip());
            Integer port = Utils.getPort(address.strip());
            if (host == null || port == null) {
                throw new IllegalArgumentException("'" + address + "' is not a Kafka address: need HOST:PORT");
            }
            bootstrap.add(network.broker(host, port));
        }
        turns = new MetadataTurns(bootstrap);
    }

    Route route(Partition partition) {
        Watched topic = topics.computeIfAbsent(partition.topic(), _ -> new Watched());
        Route route = topic.routes.get(partition.index());
        if (route == null) {
            route = new Route(partition);
            route.gap = topic.gap;
            topic.routes.put(partition.index(), route);
            // What is known of the topic spares a bin's new owner a round trip.
            if (topic.described != null) {
                findLeaders(topic, topic.described);
            }
            if (route.leader == null) {
                dueNs = 0;
            }
        }
        return route;
    }

    /// The most partitions that a topic has been seen with, or 0 until a broker has described it.
    int partitions(String name) {
        route(new Partition(name, 0));
        Watched topic = requireNonNull(topics.get(name));
        return topic.described == null ? 0 : requireNonNull(topic.identity).partitions();
    }

    /// The brokers that the latest answer listed.
    Collection<Broker> liveBrokers() {
        return live.values();
    }

    private static Stream<Integer> outOfSyncIn(MetadataResponsePartition partition) {
        return partition.replicaNodes().stream()
                .filter(id -> !partition.isrNodes().contains(id));
    }

    /// Of all watched topics, by the latest answer.
    ReplicaMap replicaMap() {
        Map<Partition, Replicas> partitions = new HashMap<>();
        topics.values().stream()
                .flatMap(topic -> Stream.ofNullable(topic.described))
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> partitions.put(
                                new Partition(topic.name(), partition.partitionIndex()),
                                new Replicas(
                                        partition.replicaNodes(),
                                        partition.leaderId(),
                                        Set.copyOf(partition.isrNodes())))));
        return new ReplicaMap(live.keySet(), partitions);
    }

    Map<Integer, Broker> brokersById() {
        return live;
    }

    /// Whether the routes hold what this broker knew at some time after `sinceNs`. If not, it is being asked.
    boolean hasToldLeaders(Broker broker, long sinceNs) {
        if (broker.metadataAskedNs >= sinceNs) {
            return true;
        }
        ask(broker);
        return false;
    }

    /// A batch of this epoch has been seen, so a leader of an earlier one has been deposed, and its log proves nothing.
    void expect(Route route, int leaderEpoch) {
        if (leaderEpoch > Math.max(route.leaderEpoch, route.undoneEpoch)) {
            route.leaderEpoch = leaderEpoch;
            route.leader = null;
            route.contradictedSinceNs = 0;
            refreshSoon();
        }
    }

    void refreshSoon() {
        isCalm = false;
        dueNs = Math.min(dueNs, askedNs + URGENT_INTERVAL_NS);
        time.wakeAt(dueNs);
    }

    /// Whether every live broker has answered a request sent after `timeNs`. Then a leader that is still in its route
    /// is not just one that has been cut off. Most brokers prove nothing: the controllers may be elsewhere.
    boolean confirmedSince(long timeNs) {
        boolean isConfirmed = hasHeardAllSince(timeNs);
        if (!isConfirmed) {
            turns.widen();
        }
        return isConfirmed;
    }

    /// The same, for a caller that does not wait for it.
    boolean hasHeardAllSince(long timeNs) {
        boolean isConfirmed =
                !live.isEmpty() && silentSince(live.keySet(), timeNs).isEmpty();
        if (!isConfirmed) {
            onUnconfirmed();
        }
        return isConfirmed;
    }

    private void onUnconfirmed() {
        awaitsAllUntilNs = time.nowNs() + SILENT_AFTER_NS;
    }

    /// The silent brokers, while a sign of a loss waits for their word. Each has had time to give it.
    List<String> awaitedBrokers() {
        long nowNs = time.nowNs();
        return nowNs < awaitsAllUntilNs
                ? names(askSilent().stream().filter(broker -> broker.firstAskedNs < nowNs - SILENT_AFTER_NS))
                : List.of();
    }

    /// See [dev.tidewater.core.log.Log#silentBrokers].
    List<String> silentBrokers() {
        return names(askSilent().stream());
    }

    private static List<String> names(Stream<Broker> brokers) {
        return brokers.map(Broker::toString).sorted().toList();
    }

    /// Returns the silent brokers, and asks them again once a second.
    private List<Broker> askSilent() {
        long nowNs = time.nowNs();
        List<Broker> silent = live.values().stream()
                .filter(broker -> broker.unansweredSinceNs < nowNs - SILENT_AFTER_NS)
                .toList();
        if (!silent.isEmpty() && nowNs >= silentDueNs) {
            silentDueNs = nowNs + SECOND;
            silent.forEach(this::ask);
        }
        return silent;
    }

    private List<Integer> silentSince(Collection<Integer> ids, long timeNs) {
        return ids.stream()
                .filter(id ->
                        !everListed.containsKey(id) || requireNonNull(everListed.get(id)).metadataAskedNs <= timeNs)
                .toList();
    }

    void step() {
        if (!time.reached(dueNs)) {
            return;
        }
        long nowNs = time.nowNs();
        askedNs = nowNs;
        // Only an answer puts the next request off for longer.
        dueNs = nowNs + URGENT_INTERVAL_NS;
        time.wakeAt(dueNs);
        turns.next(isCalm, this::ask);
        isCalm = false;
    }

    /// Returns whether the broker had a free connection.
    private boolean ask(Broker broker) {
        broker.firstAskedNs = Math.min(broker.firstAskedNs, time.nowNs());
        Connection connection = broker.metadata.free();
        if (connection != null) {
            long sentNs = time.exactNs();
            broker.unansweredSinceNs = Math.min(broker.unansweredSinceNs, sentNs);
            connection.start(new Call<>(Api.METADATA, request(), answer -> apply(broker, sentNs, answer), () -> {}));
        }
        return connection != null;
    }

    MetadataRequestData request() {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(topics.keySet().stream()
                        .map(name -> new MetadataRequestTopic().setName(name))
                        .toList());
    }

    void apply(Broker source, long sentNs, MetadataResponseData answer) {
        if (answer.brokers().isEmpty()) {
            return;
        }
        source.metadataAskedNs = sentNs;
        source.unansweredSinceNs = Long.MAX_VALUE;
        Map<Integer, Broker> listed = new HashMap<>();
        answer.brokers().forEach(broker -> listed.put(broker.nodeId(), network.broker(broker.host(), broker.port())));
        live.values().stream()
                .filter(broker -> !listed.containsValue(broker))
                .forEach(broker -> broker.onLostLeadership(time.nowNs()));
        turns.onListed(listed.values());
        live = listed;
        everListed.putAll(listed);
        for (MetadataResponseTopic described : answer.topics()) {
            Watched topic = topics.get(described.name());
            if (topic != null && topic.gap == null) {
                apply(topic, described);
            }
        }
        boolean complete = topics.values().stream()
                .flatMap(topic -> topic.routes.values().stream())
                .allMatch(route -> route.leader != null || route.gap != null);
        if (complete) {
            isCalm = true;
            dueNs = askedNs + Math.max(URGENT_INTERVAL_NS, network.settings.metadataAgeNs);
        }
    }

    private void apply(Watched topic, MetadataResponseTopic described) {
        String name = described.name();
        Errors error = Errors.forCode(described.errorCode());
        TopicIdentity known = topic.identity == null ? recorded.get(name) : topic.identity;
        String refusal = error == Errors.NONE || Api.isTransient(error) ? null : name + ": " + Api.describe(error);
        topic.routes.values().forEach(route -> route.refusal = refusal);
        if (error != Errors.NONE) {
            network.warn("topic " + name + ": " + Api.describe(error));
            if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && known != null) {
                onMissing(topic, name);
            }
            return;
        }
        topic.missingSinceNs = 0;
        TopicIdentity seen = new TopicIdentity(
                described.topicId().toString(), described.partitions().size());
        topic.identity = known == null ? seen : known;
        String change = topic.identity.changeTo(seen, growing.contains(name));
        if (change != null) {
            stop(topic, "topic " + name + " " + change);
            return;
        }
        topic.identity = seen.partitions() > topic.identity.partitions() ? seen : topic.identity;
        topic.described = described;
        findLeaders(topic, described);
    }

    private void findLeaders(Watched topic, MetadataResponseTopic described) {
        for (MetadataResponsePartition partition : described.partitions()) {
            Route route = topic.routes.get(partition.partitionIndex());
            if (route != null && isBelieved(route, partition)) {
                Broker leader = live.get(partition.leaderId());
                if (route.leader != null && !route.leader.equals(leader)) {
                    route.leader.onLostLeadership(time.nowNs());
                }
                route.topicId = described.topicId();
                route.leader = leader;
                route.leaderId = partition.leaderId();
                route.inSync = everListed.keySet().containsAll(partition.isrNodes())
                        ? partition.isrNodes().stream()
                                .map(id -> requireNonNull(everListed.get(id)))
                                .toList()
                        : List.of();
                route.outOfSync = outOfSyncIn(partition).toList();
                route.leaderEpoch = partition.leaderEpoch();
            }
        }
        for (Route route : topic.routes.values()) {
            if (topic.identity != null && route.partition.index() >= topic.identity.partitions()) {
                route.gap = "topic " + described.name() + " has only " + topic.identity.partitions() + " partitions";
            }
        }
    }

    /// Epochs go back when the controllers' disks do. Requests that name the old one would then be refused for ever.
    /// But only every replica can show that, since any one of them may have led the later epoch.
    private boolean isBelieved(Route route, MetadataResponsePartition partition) {
        if (partition.leaderEpoch() < route.leaderEpoch) {
            if (route.contradictedSinceNs == 0) {
                route.contradictedSinceNs = time.nowNs();
            }
            long settledNs = route.contradictedSinceNs + GONE_BACK_AFTER_NS;
            List<Integer> silent = silentSince(partition.replicaNodes(), settledNs);
            if (!silent.isEmpty() || partition.replicaNodes().isEmpty()) {
                if (time.nowNs() > settledNs) {
                    turns.widen();
                    onUnconfirmed();
                    network.warn("%s: waiting for brokers %s, which may know of a later leader than the others"
                            .formatted(route.partition, silent));
                }
                return false;
            }
            route.undoneEpoch = Math.max(route.undoneEpoch, route.leaderEpoch);
        }
        route.contradictedSinceNs = 0;
        return true;
    }

    private void onMissing(Watched topic, String name) {
        if (topic.missingSinceNs == 0) {
            topic.missingSinceNs = time.nowNs();
        } else if (time.nowNs() - topic.missingSinceNs > DELETED_AFTER_NS && confirmedSince(topic.missingSinceNs)) {
            stop(topic, "topic " + name + " was deleted");
        }
    }

    private static void stop(Watched topic, String gap) {
        topic.gap = gap;
        topic.routes.values().forEach(route -> route.gap = gap);
    }
}
