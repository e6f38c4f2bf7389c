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
    private static final long RETRY_NS = 50 * MS;
    private static final long MAX_TIMEOUT_NS = 24 * SECOND;
    /// A quota on requests asks for a second at most, however far it has been passed. Enough connections would keep it
    /// passed at that pace, and meanwhile every fetch is answered with nothing.
    private static final int MOST_EXTRA_SECONDS = 4;

    final Broker broker;
    final ByteAllowance allowance = new ByteAllowance();
    private final Network network;
    private final int limit;
    private final List<Connection> connections = new ArrayList<>();
    private final Queue<Call<?>> waiting = new ArrayDeque<>();
    /// Set by a failure, by the broker's throttle, and by [#rest].
    private long notBeforeNs;
    /// Grows while requests time out, so that a slow link still gets a large batch through.
    private long timeoutNs;

    private long throttledUntilNs;
    /// How many answers in a row have asked for a second or more.
    private int longThrottles;

    private int changes;

    Pool(Network network, Broker broker, int limit) {
        this.network = network;
        this.broker = broker;
        this.limit = limit;
        this.timeoutNs = network.settings.requestTimeoutNs;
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
    /// @param askedNs how long the broker asks it to wait
    void onAnswer(int bytes, long askedNs) {
        long nowNs = network.time.nowNs();
        longThrottles = askedNs >= SECOND ? Math.min(longThrottles + 1, MOST_EXTRA_SECONDS + 1) : 0;
        long throttleNs = askedNs + Math.max(0, longThrottles - 1) * SECOND;
        timeoutNs = Math.max(network.settings.requestTimeoutNs, timeoutNs - timeoutNs / 16);
        rest(throttleNs);
        throttledUntilNs = Math.max(throttledUntilNs, nowNs + throttleNs);
        allowance.onAnswer(bytes, askedNs, nowNs);
        network.throttles.add(throttleNs, nowNs);
    }

    boolean isThrottled() {
        return network.time.nowNs() < throttledUntilNs;
    }

    void onTimeout() {
        timeoutNs = Math.max(timeoutNs, Math.min(MAX_TIMEOUT_NS, timeoutNs + timeoutNs / 2));
    }

    void onFailure() {
        rest(RETRY_NS);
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
