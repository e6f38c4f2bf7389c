package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// The connections to one broker for one purpose, opened as they are needed.
final class Pool {
    private static final long RECONNECT_NS = 50 * MS;
    private static final long MIN_TIMEOUT_NS = 3 * SECOND;
    private static final long MAX_TIMEOUT_NS = 24 * SECOND;

    final Broker broker;
    final ByteAllowance allowance = new ByteAllowance();
    private final Network network;
    private final int limit;
    private final List<Connection> connections = new ArrayList<>();
    private final Queue<Call<?>> waiting = new ArrayDeque<>();
    /// Set by a failure, by the broker's throttle, and by [#rest].
    private long notBeforeNs;
    /// Grows while requests time out, so that a slow link still gets a large batch through.
    private long timeoutNs = MIN_TIMEOUT_NS;

    private long throttledUntilNs;
    private int changes;

    Pool(Network network, Broker broker, int limit) {
        this.network = network;
        this.broker = broker;
        this.limit = limit;
    }

    /// A connection with no call, which may still be opening, or null if the caller must try again in a later pass.
    @Nullable
    Connection free() {
        if (!network.time.reached(notBeforeNs)) {
            return null;
        }
        for (Connection connection : connections) {
            if (connection.isFree()) {
                return connection;
            }
        }
        if (connections.size() >= limit) {
            return null;
        }
        connections.add(network.connect(this));
        changes++;
        return connections.getLast();
    }

    /// Queues a call for the next free connection. It is lost if any connection of this pool fails first.
    void submit(Call<?> call) {
        waiting.add(call);
    }

    void startWaiting() {
        for (Connection connection; !waiting.isEmpty() && (connection = free()) != null; ) {
            connection.start(waiting.remove());
        }
    }

    /// Starts no call for a while.
    void rest(long durationNs) {
        notBeforeNs = Math.max(notBeforeNs, network.time.nowNs() + durationNs);
    }

    long timeoutNs() {
        return timeoutNs;
    }

    /// @param bytes how many the request carried, or asked for
    void onAnswer(int bytes, long throttleNs) {
        long nowNs = network.time.nowNs();
        timeoutNs = Math.max(MIN_TIMEOUT_NS, timeoutNs - timeoutNs / 16);
        rest(throttleNs);
        throttledUntilNs = Math.max(throttledUntilNs, nowNs + throttleNs);
        allowance.onAnswer(bytes, throttleNs, nowNs);
        network.throttles.add(throttleNs, nowNs);
    }

    boolean isThrottled() {
        return network.time.nowNs() < throttledUntilNs;
    }

    void onTimeout() {
        timeoutNs = Math.min(MAX_TIMEOUT_NS, timeoutNs + timeoutNs / 2);
    }

    void onFailure() {
        rest(RECONNECT_NS);
        network.time.wakeAt(notBeforeNs);
        List<Call<?>> lost = List.copyOf(waiting);
        waiting.clear();
        lost.forEach(call -> call.onLost().run());
    }

    void remove(Connection connection) {
        connections.remove(connection);
        changes++;
    }

    /// How many connections have been opened or closed.
    int changes() {
        return changes;
    }
}
