package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;

import dev.tidewater.core.log.Cost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// All of one log's sockets, on Kafka's selector, which brings TLS and SASL.
final class Network implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Network.class);
    private static final int MAX_RESPONSE_BYTES = 100 << 20;
    private static final long WARNING_INTERVAL_NS = 10 * SECOND;

    /// The selector records these for each poll, read and write, and nobody reads them. It takes a sensor that exists
    /// as it is, and one of a finer level than the metrics' own records nothing.
    private static final List<String> MUTED_SENSORS = List.of(
            "select-time:",
            "io-time:",
            "bytes-sent-received:",
            "bytes-sent:",
            "bytes-received:",
            "requests-sent:",
            "responses-received:");

    final LoopTime time;
    final Cadence cadence;
    final Throttles throttles = new Throttles();
    final String clientId;
    final ConnectionSettings settings;
    private final Handshake handshake;
    private final int produceConnections;
    private final KafkaConfig config;
    private final Metrics metrics;
    private final Selector selector;
    private final List<Broker> brokers = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();
    private final Map<String, Connection> connectionsById = new HashMap<>();
    private final Map<Cost, LongAdder> costs = new EnumMap<>(Cost.class);
    private long connectionsOpened;
    private boolean troubled;
    private String lastProblem = "no answer";
    private long nextWarningNs;
    private boolean hasBeenAdmitted;
    private @Nullable KafkaException refusal;

    Network(KafkaConfig config, LoopTime time) {
        this.time = time;
        this.cadence = new Cadence(config.fetchIntervalNs());
        this.config = config;
        this.clientId = config.properties().getOrDefault(AdminClientConfig.CLIENT_ID_CONFIG, "tidewater");
        this.produceConnections = config.produceConnections();
        this.settings = new ConnectionSettings(config);
        this.handshake = new Handshake(config.clusterId());
        LogContext context = new LogContext();
        ChannelBuilder channels = ClientUtils.createChannelBuilder(settings.client, Time.SYSTEM, context);
        this.metrics = new Metrics();
        MUTED_SENSORS.forEach(name -> metrics.sensor(name, Sensor.RecordingLevel.TRACE));
        this.selector = new Selector(
                MAX_RESPONSE_BYTES,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "tidewater",
                Map.of(),
                false,
                channels,
                context);
    }

    Broker broker(String host, int port) {
        for (Broker broker : brokers) {
            if (broker.port == port && broker.host.equals(host)) {
                return broker;
            }
        }
        brokers.add(new Broker(this, host, port, produceConnections));
        return brokers.getLast();
    }

    /// Checks every connection. Returns whether one has failed since the last check, or is overdue.
    boolean check() {
        for (int i = connections.size() - 1; i >= 0; i--) {
            troubled |= connections.get(i).check();
        }
        boolean result = troubled;
        troubled = false;
        return result;
    }

    /// Starts the calls that were submitted to pools.
    void startWaiting() {
        for (Broker broker : brokers) {
            broker.offsets.startWaiting();
            broker.control.startWaiting();
            broker.settings.startWaiting();
        }
    }

    /// Waits for the sockets, starts a new pass, and runs callbacks. Returns whether any answer arrived.
    boolean receive(long timeoutNs) {
        count(Cost.WAKE_UP, timeoutNs > 0 ? 1 : 0);
        try {
            selector.poll(Math.ceilDiv(timeoutNs, MS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        time.startPass();
        boolean arrived = !selector.completedReceives().isEmpty();
        if (arrived) {
            for (NetworkReceive receive : List.copyOf(selector.completedReceives())) {
                Connection connection = connectionsById.get(receive.source());
                if (connection != null) {
                    connection.onResponse(receive.payload());
                }
            }
            selector.clearCompletedReceives();
        }
        if (!selector.disconnected().isEmpty()) {
            Map.copyOf(selector.disconnected()).forEach(this::onDisconnected);
        }
        return arrived;
    }

    /// Safe on any thread.
    void wakeup() {
        selector.wakeup();
    }

    void count(Cost cost, int times) {
        costs.computeIfAbsent(cost, _ -> new LongAdder()).add(times);
    }

    Map<Cost, Long> takeCosts() {
        Map<Cost, Long> taken = new EnumMap<>(Cost.class);
        costs.forEach((cost, count) -> taken.put(cost, count.sumThenReset()));
        return taken;
    }

    String lastProblem() {
        return lastProblem;
    }

    /// Why a broker has refused this client, unless one has ever taken it. After that a refusal is passing trouble.
    @Nullable
    KafkaException refusal() {
        return hasBeenAdmitted ? null : refusal;
    }

    void onRefusal(Connection connection, KafkaException reason) {
        refusal = reason;
        connection.fail(Causes.of(reason));
    }

    /// Throws as [Handshake#checkCluster] does.
    void onGreeted(@Nullable String clusterId) {
        handshake.checkCluster(clusterId);
        hasBeenAdmitted = true;
    }

    /// Notes a problem that is being retried. Few are logged, since an outage repeats them many times a second.
    void warn(String problem) {
        lastProblem = problem;
        if (time.nowNs() >= nextWarningNs) {
            nextWarningNs = time.nowNs() + WARNING_INTERVAL_NS;
            LOG.warn("Retrying: {}", problem);
        }
    }

    void onTrouble(Broker broker, String reason) {
        troubled = true;
        time.wakeAt(time.nowNs());
        warn("broker " + broker + ": " + reason);
    }

    Addresses addresses(String host, int port) {
        return new Addresses(config.route(host, port), this::wakeup);
    }

    /// Its socket is opened in its turn, once its address is known.
    Connection connect(Pool pool) {
        Connection connection = new Connection(Long.toString(connectionsOpened++), this, pool);
        pool.broker.dialer.enter(connection);
        connections.add(connection);
        connectionsById.put(connection.id, connection);
        time.wakeAt(time.nowNs());
        return connection;
    }

    void dial(Connection connection, InetSocketAddress address) throws IOException {
        selector.connect(connection.id, address, settings.sendBufferBytes(), settings.receiveBufferBytes());
        // Otherwise the system goes on trying to deliver a request for minutes after it has been given up.
        ((SocketChannel) selector.channel(connection.id).selectionKey().channel())
                .setOption(StandardSocketOptions.SO_LINGER, 0);
        time.wakeAt(time.nowNs());
    }

    boolean isConnected(Connection connection) {
        KafkaChannel channel = selector.channel(connection.id);
        return channel != null && channel.isConnected();
    }

    boolean isReady(Connection connection) {
        return isConnected(connection) && selector.channel(connection.id).ready();
    }

    /// Writes what the socket takes at once, which saves three system calls. The selector writes any rest.
    void write(Connection connection, Send request) throws IOException {
        KafkaChannel channel = selector.channel(connection.id);
        if (channel == null) {
            throw new IOException("the connection was closed");
        }
        channel.setSend(new NetworkSend(connection.id, request));
        if (channel.ready() && !channel.maybeBeginClientReauthentication(Time.SYSTEM::nanoseconds)) {
            channel.write();
            channel.maybeCompleteSend();
        }
    }

    void close(Connection connection) {
        connections.remove(connection);
        connectionsById.remove(connection.id);
        selector.close(connection.id);
    }

    @Override
    public void close() {
        selector.close();
        metrics.close();
    }

    private void onDisconnected(String id, ChannelState state) {
        Connection connection = connectionsById.get(id);
        if (connection == null) {
            return;
        }
        if (state.exception() != null) {
            onRefusal(connection, state.exception());
        } else if (state.state() == ChannelState.State.NOT_CONNECTED) {
            connection.fail("could not connect");
        } else {
            connection.fail("the connection was closed");
        }
    }
}
