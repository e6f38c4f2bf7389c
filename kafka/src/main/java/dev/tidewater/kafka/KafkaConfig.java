package dev.tidewater.kafka;

import dev.tidewater.core.log.FenceMemory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/// How to reach a job's Kafka cluster.
///
/// @param properties Kafka's client properties, such as those for TLS and SASL, and any of the names declared here
/// @param topics as they were when the job was created; other topics are held to how they are first seen
/// @param growing the topics that may be given more partitions
/// @param compactable the topics in which a hole is no loss, each with the least age of what Kafka compacts
public record KafkaConfig(
        String bootstrap,
        Map<String, String> properties,
        Fencing fencing,
        Map<String, TopicIdentity> topics,
        Set<String> growing,
        Map<String, Duration> compactable) {
    /// The least time between two produce requests to one broker. A lone record does not wait.
    public static final String LINGER_US = "tidewater.linger.us";

    /// The codec of the sinks' batches, as in Kafka's own producer. It saves the brokers' links and disks, but costs
    /// workers and brokers CPU, so it is off. Set it where links or disks are the limit. See `journal/beat.md`.
    public static final String COMPRESSION = ProducerConfig.COMPRESSION_TYPE_CONFIG;

    /// The shortest beat, whatever the cluster's size. A longer one saves requests and wake-ups, and adds half of its
    /// length to the median latency. Raise it where brokers are short of CPU. See `journal/beat.md`.
    public static final String FETCH_INTERVAL_US = "tidewater.fetch.interval.us";

    /// How many fetched bytes one log may hold before it stops fetching ahead.
    public static final String FETCH_BUFFER_BYTES = "tidewater.fetch.buffer.bytes";

    /// How many produce requests, for different partitions, may be at one broker at a time.
    public static final String PRODUCE_CONNECTIONS = "tidewater.produce.connections";

    /// Starts every transactional id under [Fencing#TRANSACTION].
    public static final String TRANSACTIONAL_ID_PREFIX = "tidewater.transactional.id.prefix";

    /// How often a writer renews its transactional id. Must be well below `transactional.id.expiration.ms`.
    public static final String TRANSACTIONAL_ID_RENEWAL_MS = "tidewater.transactional.id.renewal.ms";

    /// Other addresses at which a log reaches brokers, such as proxies: `HOST:PORT=HOST:PORT`, separated by commas.
    public static final String ROUTES = "tidewater.routes";

    /// How many replicas a new topic gets, where a cluster has fewer than three brokers.
    public static final String REPLICAS = "tidewater.replicas";

    /// The brokers' `producer.id.expiration.ms`. It counts only for those that do not tell.
    public static final String BROKER_EXPIRY_MS = "tidewater.broker.producer.id.expiration.ms";

    /// Likewise, their `connections.max.idle.ms`.
    public static final String BROKER_IDLE_MS = "tidewater.broker.connections.max.idle.ms";

    /// The operator's word that the brokers do not have the [MarkerDefect], whatever their version.
    public static final String BROKER_KEEPS_MARKERS = "tidewater.broker.keeps.markers";

    /// The id of the only cluster to talk to. Without it, that is the one in which a process has found the job.
    public static final String CLUSTER_ID = "tidewater.cluster.id";

    /// Starts a property that only a plug-in knows, such as a login handler. The plug-in gets the rest of the name.
    public static final String PLUGIN_PREFIX = "plugin.";

    static final Set<String> OWN_PROPERTIES = Set.of(
            LINGER_US,
            COMPRESSION,
            FETCH_INTERVAL_US,
            FETCH_BUFFER_BYTES,
            PRODUCE_CONNECTIONS,
            TRANSACTIONAL_ID_PREFIX,
            TRANSACTIONAL_ID_RENEWAL_MS,
            ROUTES,
            BROKER_EXPIRY_MS,
            BROKER_IDLE_MS,
            BROKER_KEEPS_MARKERS,
            CLUSTER_ID,
            REPLICAS);

    public KafkaConfig {
        properties = Map.copyOf(properties);
        topics = Map.copyOf(topics);
        growing = Set.copyOf(growing);
        compactable = Map.copyOf(compactable);
    }

    public KafkaConfig(String bootstrap, Map<String, String> properties) {
        this(bootstrap, properties, Fencing.MARKER, Map.of(), Set.of(), Map.of());
    }

    public KafkaConfig(String bootstrap) {
        this(bootstrap, Map.of());
    }

    public KafkaConfig withFencing(Fencing newFencing) {
        return new KafkaConfig(bootstrap, properties, newFencing, topics, growing, compactable);
    }

    public KafkaConfig withTopics(Map<String, TopicIdentity> recorded) {
        return new KafkaConfig(bootstrap, properties, fencing, recorded, growing, compactable);
    }

    public KafkaConfig withGrowing(Set<String> names) {
        return new KafkaConfig(bootstrap, properties, fencing, topics, names, compactable);
    }

    public KafkaConfig withCompactable(Set<String> names) {
        return withCompactionLags(names.stream().collect(Collectors.toMap(name -> name, _ -> Duration.ZERO)));
    }

    public KafkaConfig withCompactionLags(Map<String, Duration> lags) {
        Map<String, Duration> changed = new HashMap<>(compactable);
        changed.putAll(lags);
        return new KafkaConfig(bootstrap, properties, fencing, topics, growing, changed);
    }

    public KafkaConfig withProperty(String name, String value) {
        Map<String, String> changed = new HashMap<>(properties);
        changed.put(name, value);
        return new KafkaConfig(bootstrap, changed, fencing, topics, growing, compactable);
    }

    /// A fresh map that Kafka's own clients accept.
    public Map<String, Object> clientProperties() {
        Map<String, Object> client = new HashMap<>();
        properties.forEach((name, value) ->
                client.put(name.startsWith(PLUGIN_PREFIX) ? name.substring(PLUGIN_PREFIX.length()) : name, value));
        client.keySet().removeIf(name -> name.startsWith("tidewater.") || name.equals(COMPRESSION));
        client.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrap);
        return client;
    }

    /// Leaves out the properties, which may hold passwords.
    @Override
    public String toString() {
        return "Kafka at " + bootstrap;
    }

    /// Where to connect for the broker that has this address. The name is not looked up.
    InetSocketAddress route(String host, int port) {
        String prefix = host + ":" + port + "=";
        return Arrays.stream(properties.getOrDefault(ROUTES, "").split("\\s*,\\s*"))
                .filter(route -> route.startsWith(prefix))
                .map(route -> URI.create("//" + route.substring(prefix.length())))
                .map(proxy -> InetSocketAddress.createUnresolved(proxy.getHost(), proxy.getPort()))
                .findFirst()
                .orElseGet(() -> InetSocketAddress.createUnresolved(host, port));
    }

    /// How long to wait before another connection, after this many have failed since the first.
    public Duration reconnectBackoff(long failures) {
        return Duration.ofMillis(new ConnectionSettings(this).reconnectBackoff().backoff(failures));
    }

    @Nullable
    String clusterId() {
        return properties.get(CLUSTER_ID);
    }

    long lingerNs() {
        return TimeUnit.MICROSECONDS.toNanos(number(LINGER_US, 1000, 0));
    }

    Compression compression() {
        return Compression.of(properties.getOrDefault(COMPRESSION, "none")).build();
    }

    long fetchIntervalNs() {
        return TimeUnit.MICROSECONDS.toNanos(number(FETCH_INTERVAL_US, 1000, 0));
    }

    int fetchBufferBytes() {
        return number(FETCH_BUFFER_BYTES, 16 << 20, 1);
    }

    int produceConnections() {
        return number(PRODUCE_CONNECTIONS, 2, 1);
    }

    String transactionalIdPrefix() {
        return properties.getOrDefault(TRANSACTIONAL_ID_PREFIX, "tidewater-");
    }

    long renewalNs() {
        return TimeUnit.MILLISECONDS.toNanos(number(TRANSACTIONAL_ID_RENEWAL_MS, 3_600_000, 1));
    }

    int replicas() {
        return Math.min(ReplicaCount.USUAL, number(REPLICAS, ReplicaCount.USUAL, 1));
    }

    /// What the operator has said of brokers that do not tell.
    FenceMemory statedMemory() {
        return new FenceMemory(
                number(BROKER_EXPIRY_MS, (int) FenceMemory.UNTOLD, 0),
                number(BROKER_IDLE_MS, (int) FenceMemory.KAFKA_DEFAULTS.idleMs(), 0));
    }

    boolean isStatedToKeepMarkers() {
        return (Boolean) ConfigDef.parseType(
                BROKER_KEEPS_MARKERS, properties.getOrDefault(BROKER_KEEPS_MARKERS, "false"), ConfigDef.Type.BOOLEAN);
    }

    /// @throws IllegalArgumentException if one could not be obeyed
    void checkOwnProperties() {
        var _ = List.of(
                lingerNs(), fetchIntervalNs(), fetchBufferBytes(), produceConnections(), renewalNs(), statedMemory());
        if (number(REPLICAS, 1, 1) > ReplicaCount.USUAL) {
            throw new IllegalArgumentException("topics get at most " + ReplicaCount.USUAL + " replicas");
        }
        String route = "\\s*[^\\s,=]+:\\d{1,5}=[^\\s,=]+:\\d{1,5}\\s*";
        if (!properties.getOrDefault(ROUTES, "").matches("(" + route + "(,|$))*+")) {
            throw new IllegalArgumentException("expected HOST:PORT=HOST:PORT, separated by commas");
        }
    }

    private int number(String name, int usual, int least) {
        String text = properties.get(name);
        if (text == null) {
            return usual;
        }
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < least) {
            throw new IllegalArgumentException(
                    name + " is '" + text + "': need a number from " + least + " to 999999999");
        }
        return Integer.parseInt(text);
    }
}
