package dev.tidewater.node.config;

import static dev.tidewater.node.config.Values.between;
import static dev.tidewater.node.config.Values.listOf;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.runtime.StuckPolicy;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One name in the configuration, with its type and default. Every setting is declared here.
public final class Setting<T> {
    /// Starts the name of each parameter of the job.
    public static final String PARAM_PREFIX = "param.";
    /// Starts the name of each Kafka client property.
    public static final String KAFKA_PREFIX = "kafka.";
    /// Starts the name of each Kafka server property, for Tidewater's own brokers.
    public static final String BROKER_PREFIX = "broker.";

    /// Starts the name of each of the [RegistryProperties].
    public static final String REGISTRY_PREFIX = "registry.";

    public static final long LEAST_MEMORY = 256 << 20;

    private static final Map<String, Setting<?>> ALL = new LinkedHashMap<>();

    /// Lets a file for a later Tidewater say so, if a name should ever change its meaning.
    public static final Setting<String> FORMAT = of(
            "format",
            text -> provided(text, text.equals("1"), "1, the only format that this Tidewater reads", text),
            "1",
            "the file's format");

    public static final Setting<String> JOB = of("job", Setting::job, null, "fleet, or the job's .jar file");
    public static final Setting<String> JOB_NAME =
            of("job-name", text -> text, null, "the job's name, in place of the one in its jar");
    public static final Setting<Integer> LANES =
            of("lanes", between(1, Sizes.MAX_LANES), "4", "partitions of each input topic");
    public static final Setting<Integer> BINS =
            of("bins", between(1, BinSet.MAX_BINS), "1024", "bins of each first stage");
    public static final Setting<Integer> EXCHANGE_LANES =
            of("exchange-lanes", between(1, Sizes.MAX_LANES), null, "lanes of each later stage");
    public static final Setting<Integer> EXCHANGE_BINS =
            of("exchange-bins", between(1, BinSet.MAX_BINS), null, "bins of each later stage");
    public static final Setting<Durability> DURABILITY =
            of("durability", Values.oneOf(Durability.class), null, "synced or replicated");
    public static final Setting<Fencing> FENCING =
            of("fencing", Values.oneOf(Fencing.class), null, "marker or transaction");
    public static final Setting<String> STORE =
            of("store", Secrets::plainStore, null, "a directory that all nodes share, or s3://BUCKET/PREFIX");
    public static final Setting<List<InetSocketAddress>> KAFKA =
            of("kafka", listOf(Values::address), null, "the brokers, as HOST:PORT,HOST:PORT");

    public static final Setting<List<URI>> REGISTRY =
            of("registry", listOf(RegistryProperties::url), null, "the schema registry, as https://HOST:PORT");
    public static final Setting<String> STORE_ROUTE =
            of("store-route", Secrets::plainStore, null, "this node's own way to the same store");
    public static final Setting<String> TOKEN_FILE =
            text("token-file", null, "the file that holds the cluster's token");
    public static final Setting<List<InetSocketAddress>> COORDINATORS = of(
            "coordinators",
            listOf(Values::address),
            null,
            "each coordinator's host and link-port, as HOST:PORT,HOST:PORT");
    public static final Setting<List<URI>> API =
            of("api", listOf(Values::url), null, "each coordinator's API, as http://HOST:PORT,http://HOST:PORT");
    public static final Setting<String> TLS_CERTIFICATE =
            text("tls-certificate", null, "a coordinator's certificate chain, in PEM");
    public static final Setting<String> TLS_KEY = text("tls-key", null, "its private key, in PEM");
    public static final Setting<String> TLS_CA =
            text("tls-ca", null, "the certificates that vouch for the coordinators, in PEM");
    public static final Setting<Boolean> TRUSTED_NETWORK =
            of("trusted-network", Values::flag, "false", "whether traffic may leave the machine with no TLS");
    public static final Setting<String> DATA = text("data", null, "the node's own directory");
    public static final Setting<String> JAVA_OPTIONS =
            of("java-options", Secrets::plainFlags, null, "further JVM flags");

    public static final Setting<Integer> THREADS = of("threads", between(1, 256), null, "a worker's event loops");
    public static final Setting<String> RACK = text("rack", null, "the rack or zone that a worker runs in");
    public static final Setting<String> MACHINE = text("machine", null, "the machine that it runs on");
    public static final Setting<Long> WORKER_MEMORY =
            of("worker-memory", Setting::memory, null, "a worker's heap and cache together");
    public static final Setting<Duration> CHECKPOINT_INTERVAL =
            of("checkpoint-interval", Setting::interval, "5s", "the time between a lane's checkpoints");
    public static final Setting<Duration> LEAVE_TIMEOUT =
            of("leave-timeout", Values::duration, "10m", "how long a worker hands bins over after SIGTERM");

    public static final Setting<Integer> HEALTH_PORT =
            of("health-port", Values::port, null, "the port on which a worker answers probes");

    public static final Setting<String> LISTEN =
            of("listen", Values::host, "127.0.0.1", "the address that a node listens on");
    public static final Setting<Integer> API_PORT =
            of("api-port", Values::port, "7001", "the port of a coordinator's API");
    public static final Setting<Integer> LINK_PORT =
            of("link-port", Values::port, "7030", "the port that workers connect to");
    public static final Setting<Integer> SHARED_API_PORT =
            of("shared-api-port", Values::port, null, "an API port that one machine's coordinators share");
    public static final Setting<Long> COORDINATOR_MEMORY =
            of("coordinator-memory", Setting::memory, "1g", "a coordinator's heap");
    public static final Setting<Integer> EXPECTED_WORKERS =
            of("expected-workers", between(1, 100_000), "1", "the workers to wait for before placing bins");
    public static final Setting<Integer> STANDBYS =
            of("standbys", between(0, 4), "1", "warm copies of each bin on other workers");
    public static final Setting<StuckPolicy> STUCK_INPUTS =
            of("stuck-inputs", Values.oneOf(StuckPolicy.class), "park", "park or skip, for an input that never ends");
    public static final Setting<Duration> WORKER_TIMEOUT =
            of("worker-timeout", Setting::interval, null, "the silence after which a worker's bins are taken over");
    public static final Setting<Duration> LATENCY_TARGET =
            of("latency-target", Setting::interval, null, "the latency beyond which a worker counts as late");
    public static final Setting<Long> WORKER_COPY_RATE =
            of("worker-copy-rate", Setting::rate, null, "the most bytes a second that moves copy to one worker");
    public static final Setting<Long> CLUSTER_COPY_RATE =
            of("cluster-copy-rate", Setting::rate, null, "the same for all workers together");
    public static final Setting<Duration> INPUT_RETENTION =
            of("input-retention", Values::duration, "1d", "how long input and ledger records are kept, at least");
    public static final Setting<Duration> RESTORE_POINT_REACH = of(
            "restore-point-reach",
            Values::duration,
            null,
            "how far back restore points reach, if less than input-retention");
    public static final Setting<Duration> SINK_RETENTION =
            of("sink-retention", Values::duration, null, "how long output is kept, at least, whatever its topics say");
    public static final Setting<String> CONSUMER_GROUP = of(
            "consumer-group",
            text -> text,
            null,
            "the group that shows the bridges' progress; by default tidewater.JOB");
    public static final Setting<Duration> CLEANUP_INTERVAL =
            of("cleanup-interval", Setting::interval, "15s", "the time between rounds of collecting and trimming");

    public static final Setting<Integer> BROKER_ID =
            of("broker-id", between(0, 9_999), null, "this broker's place in 'kafka', from 0");
    public static final Setting<List<InetSocketAddress>> BROKER_QUORUM = of(
            "broker-quorum", listOf(Values::address), null, "a second HOST:PORT for each broker in 'kafka', for KRaft");
    public static final Setting<Integer> BROKER_CORES =
            of("broker-cores", between(1, 1024), null, "the cores that size a broker's heap and threads");

    static final Set<Setting<?>> PATHS =
            Set.of(JOB, STORE, STORE_ROUTE, TOKEN_FILE, TLS_CA, TLS_CERTIFICATE, TLS_KEY, DATA);

    private static final Set<Setting<?>> FIXED =
            Set.of(JOB, JOB_NAME, LANES, BINS, EXCHANGE_LANES, EXCHANGE_BINS, DURABILITY, FENCING, STORE, KAFKA);

    private final String name;
    private final Function<String, T> parser;
    private final @Nullable String usual;
    private final String meaning;

    private Setting(String name, Function<String, T> parser, @Nullable String usual, String meaning) {
        this.name = name;
        this.parser = parser;
        this.usual = usual;
        this.meaning = meaning;
    }

    private static <T> Setting<T> of(String name, Function<String, T> parser, @Nullable String usual, String meaning) {
        Setting<T> setting = new Setting<>(name, parser, usual, meaning);
        ALL.put(name, setting);
        return setting;
    }

    private static Setting<String> text(String name, @Nullable String usual, String meaning) {
        return of(name, text -> provided(text, !text.isEmpty(), meaning, text), usual, meaning);
    }

    private static String job(String text) {
        return provided(text, text.matches("[a-z0-9-]+|.+\\.jar"), "fleet, or the job's .jar file", text);
    }

    private static long memory(String text) {
        return provided(Values.size(text), Values.size(text) >= LEAST_MEMORY, "at least 256m", text);
    }

    private static long rate(String text) {
        return provided(Values.size(text), Values.size(text) >= 1 << 20, "at least 1m", text);
    }

    private static Duration interval(String text) {
        return provided(Values.duration(text), Values.duration(text).toMillis() >= 100, "at least 100ms", text);
    }

    private static <T> T provided(T value, boolean isValid, String what, String text) {
        if (!isValid) {
            throw Values.expected(what, text);
        }
        return value;
    }

    public static Set<String> names() {
        return Collections.unmodifiableSet(ALL.keySet());
    }

    static @Nullable Setting<?> named(String name) {
        return ALL.get(name);
    }

    /// Whether it is settled when the job is created.
    public static boolean isFixed(String name) {
        return name.startsWith(PARAM_PREFIX) || FIXED.stream().anyMatch(setting -> setting.name.equals(name));
    }

    public String name() {
        return name;
    }

    String meaning() {
        return meaning;
    }

    T parse(String text) {
        return parser.apply(text);
    }

    Optional<T> fallback() {
        return Optional.ofNullable(usual).map(parser);
    }
}
