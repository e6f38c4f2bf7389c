package dev.tidewater.broker;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// One broker of a KRaft cluster. The first three brokers are also its controllers.
///
/// @param id the broker's index in `cluster`
/// @param dir holds its properties and data
/// @param cores how many processors it may count on, which sizes its heap and thread pools
/// @param overrides broker settings that replace or add to the usual ones
public record LocalBroker(int id, List<Endpoint> cluster, Path dir, int cores, Map<String, String> overrides) {
    /// Names the folder of Kafka's server jars. By default it is found in the build tree that holds this class.
    public static final String LIBS_PROPERTY = "tidewater.broker.libs";

    /// In a broker's directory while it waits for others, with the reason.
    public static final String WAITING_FILE = "waiting";

    /// In a broker's directory while it reads all of its logs, which takes as long as they are large.
    public static final String CHECKING_FILE = "checking";

    /// Properties that Kafka ignores: every broker's `HOST:PORT` for clients, and for its [Door].
    static final String BROKERS = "tidewater.brokers";

    static final String DOORS = "tidewater.doors";

    static final int MAX_CONTROLLERS = 3;

    private static final String DATA = "data";
    private static final int MANY_CORES = 8;
    /// How long the other controllers wait for a silent leader before they elect another.
    static final int QUORUM_TIMEOUT_MS = 1000;

    /// Where a broker listens, and where clients and other brokers reach it.
    public record Endpoint(String host, int port, int controllerPort) {}

    /// Endpoints for `count` brokers on one host, on consecutive ports.
    public static List<Endpoint> endpoints(String host, int count, int firstPort, int firstControllerPort) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Endpoint(host, firstPort + i, firstControllerPort + i))
                .toList();
    }

    public static String bootstrap(List<Endpoint> cluster) {
        return cluster.stream()
                .map(broker -> broker.host() + ":" + broker.port())
                .collect(joining(","));
    }

    /// Writes the properties file, and returns the command that starts or restarts the broker.
    ///
    /// @throws IllegalArgumentException if the overrides would keep the brokers from comparing their disks
    public List<String> prepare() throws IOException {
        if (cluster.size() > 1) {
            new Listeners(properties()).demandPlain(cluster.get(id).port());
        }
        Path file = Files.createDirectories(dir).resolve("server.properties").toAbsolutePath();
        Properties properties = new Properties();
        properties.putAll(properties());
        try (OutputStream out = Files.newOutputStream(file)) {
            properties.store(out, "Written at every start.");
        }
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmFlags());
        command.addAll(List.of("-cp", libs() + File.separator + "*" + File.pathSeparator + ownCode()));
        command.addAll(List.of("dev.tidewater.broker.BrokerMain", file.toString()));
        return command;
    }

    /// The hosts on which it lets other machines in with no TLS, if they can reach those.
    public List<String> plainHosts() {
        List<String> hosts = new ArrayList<>(new Listeners(properties()).plainHosts(cluster.size() > 1));
        if (id >= MAX_CONTROLLERS) {
            hosts.add(cluster.get(id).host());
        }
        return hosts;
    }

    /// Whether the broker that has this folder is known to lack what it once held, as after a start with an empty one.
    public static boolean isLacking(Path dir) throws IOException {
        return new CaughtUp(dir.resolve(DATA)).lack().isPresent();
    }

    public Map<String, String> properties() {
        Map<String, Object> settings = new TreeMap<>();
        addMembership(settings);
        addReplication(settings);
        addFailureTimeouts(settings);
        addResources(settings);
        settings.putAll(overrides);
        Map<String, String> text = new TreeMap<>();
        settings.forEach((name, value) -> text.put(name, value.toString()));
        return text;
    }

    private void addMembership(Map<String, Object> settings) {
        Endpoint self = cluster.get(id);
        // Two voters stop when either does, but so do two brokers' writes. One would have the only copy of the
        // metadata.
        int controllers = Math.min(cluster.size(), MAX_CONTROLLERS);
        String listener = "BROKER://" + self.host() + ":" + self.port();
        String controller = ",CONTROLLER://" + self.host() + ":" + self.controllerPort();
        settings.put("node.id", id);
        settings.put("process.roles", id < controllers ? "broker,controller" : "broker");
        settings.put("listeners", id < controllers ? listener + controller : listener);
        settings.put("inter.broker.listener.name", "BROKER");
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put("listener.security.protocol.map", "BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT");
        settings.put(
                "controller.quorum.voters",
                IntStream.range(0, controllers)
                        .mapToObj(i -> i + "@" + cluster.get(i).host() + ":"
                                + cluster.get(i).controllerPort())
                        .collect(joining(",")));
        settings.put(BROKERS, bootstrap(cluster));
        settings.put(
                DOORS,
                cluster.stream()
                        .map(broker -> broker.host() + ":" + broker.controllerPort())
                        .collect(joining(",")));
        settings.put("log.dirs", dir.resolve(DATA).toAbsolutePath());
    }

    private void addReplication(Map<String, Object> settings) {
        int replicas = Math.min(3, cluster.size());
        settings.put("auto.create.topics.enable", false);
        // Also Kafka's own topics. A transaction whose records outlast a power cut, and whose state does not, never
        // ends.
        settings.put("log.flush.interval.messages", 1);
        // A broker whose clock is off by more than this forgets every producer, and so logs their retries twice.
        settings.put("producer.id.expiration.ms", Integer.MAX_VALUE);
        settings.put("default.replication.factor", replicas);
        settings.put("min.insync.replicas", replicas / 2 + 1);
        settings.put("offsets.topic.replication.factor", replicas);
        settings.put("offsets.topic.num.partitions", 4);
        settings.put("transaction.state.log.replication.factor", replicas);
        settings.put("transaction.state.log.min.isr", replicas / 2 + 1);
        settings.put("transaction.state.log.num.partitions", 4);
        settings.put("group.initial.rebalance.delay.ms", 0);
    }

    /// Writes stall until a lost broker's session ends, and an election comes first if it was the active controller.
    private static void addFailureTimeouts(Map<String, Object> settings) {
        settings.put("broker.session.timeout.ms", 2000);
        settings.put("broker.heartbeat.interval.ms", 300);
        settings.put("replica.lag.time.max.ms", 3000);
        settings.put("replica.fetch.wait.max.ms", 250);
        settings.put("replica.fetch.backoff.ms", 100);
        settings.put("controller.quorum.fetch.timeout.ms", QUORUM_TIMEOUT_MS);
        settings.put("controller.quorum.election.timeout.ms", 500);
        settings.put("controller.quorum.election.backoff.max.ms", 500);
        settings.put("controller.quorum.request.timeout.ms", 1000);
        settings.put("initial.broker.registration.timeout.ms", 600_000);
    }

    private void addResources(Map<String, Object> settings) {
        settings.put("socket.send.buffer.bytes", -1);
        settings.put("socket.receive.buffer.bytes", -1);
        settings.put("replica.socket.receive.buffer.bytes", -1);
        settings.put("socket.listen.backlog.size", 1024);
        settings.put("replica.fetch.max.bytes", 4 << 20);
        // A busy thread takes several requests for each time that it is woken, so more threads cost more.
        settings.put("num.replica.fetchers", Math.clamp(cores / 8, 1, 4));
        settings.put("num.io.threads", Math.clamp(cores / 4, 4, 8));
        settings.put("num.network.threads", Math.clamp(cores / 8, 2, 3));
        settings.put("num.recovery.threads.per.data.dir", Math.clamp(cores / 4, 2, 8));
        settings.put("log.cleaner.dedupe.buffer.size", 8 << 20);
        // Trimmed segments leave the disk within seconds.
        settings.put("log.retention.check.interval.ms", 2000);
        settings.put("log.initial.task.delay.ms", 2000);
        settings.put("log.segment.delete.delay.ms", 1000);
    }

    /// Left to itself, ZGC allocates its way through the whole heap, and requests wait for each page's first use.
    private List<String> jvmFlags() {
        List<String> flags = new ArrayList<>(
                cores >= MANY_CORES
                        ? List.of("-XX:+UseZGC", "-Xms1g", "-XX:SoftMaxHeapSize=1g", "-Xmx3g", "-XX:+AlwaysPreTouch")
                        : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-Xms256m", "-Xmx768m"));
        flags.addAll(List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSS"));
        return flags;
    }

    private static Path libs() throws IOException {
        String named = System.getProperty(LIBS_PROPERTY);
        if (named != null) {
            return Path.of(named).toAbsolutePath();
        }
        for (Path folder = ownCode(); folder != null; folder = folder.getParent()) {
            Path libs = folder.resolve("broker/target/kafka-libs");
            if (Files.isDirectory(libs)) {
                return libs;
            }
        }
        throw new IOException("Kafka's server jars are missing: build the project, or set -D" + LIBS_PROPERTY);
    }

    private static Path ownCode() throws IOException {
        try {
            return Path.of(LocalBroker.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }
}
