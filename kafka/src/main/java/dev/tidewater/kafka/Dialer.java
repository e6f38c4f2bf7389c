package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/// Says when a log may open a socket to one broker. After a failure it opens none for a while. It then opens one at a
/// time, as it does while the broker is slow to take them. See `journal/passing-trouble.md`.
final class Dialer {
    private static final long SLOW_NS = SECOND;
    /// More round trips than TLS and a login take together.
    private static final int SET_UP_ROUND_TRIPS = 20;

    private final ConnectionSettings settings;
    private final LoopTime time;
    /// The connections that are not established, oldest first.
    private final SequencedSet<Connection> opening = new LinkedHashSet<>();

    private int failures;
    private int timeouts;
    private boolean isSlow;
    private long notBeforeNs;
    private long queuingUntilNs;
    private @Nullable String failure;

    Dialer(ConnectionSettings settings, LoopTime time) {
        this.settings = settings;
        this.time = time;
    }

    void enter(Connection connection) {
        opening.add(connection);
    }

    void leave(Connection connection) {
        opening.remove(connection);
    }

    /// Why the latest attempt failed, if it did.
    @Nullable
    String failure() {
        return failure;
    }

    boolean isBackingOff() {
        return failure != null && time.nowNs() < notBeforeNs;
    }

    boolean isTurnOf(Connection connection) {
        return (failure == null && !isSlow) || opening.getFirst().equals(connection);
    }

    long setUpTimeoutNs() {
        return settings.setUpTimeout().backoff(timeouts) * MS;
    }

    /// A socket has waited this long for the broker so far.
    void onWaiting(long waitedNs) {
        isSlow |= waitedNs > SLOW_NS;
    }

    void onEstablished(Connection connection, long waitedNs) {
        leave(connection);
        isSlow = waitedNs > SLOW_NS;
        failure = null;
        failures = 0;
        timeouts = 0;
    }

    /// A broker that limits new connections is late with a socket's first answer alone, and a slow link with all.
    ///
    /// @param firstNs from the TCP handshake to the first answer
    /// @param secondNs from then to the second answer
    void onGreeted(long firstNs, long secondNs) {
        if (firstNs > Math.max(SLOW_NS, SET_UP_ROUND_TRIPS * secondNs)) {
            queuingUntilNs = time.nowNs() + settings.setUpTimeout().backoff(0) * MS;
        }
    }

    /// Whether a socket has come through the broker's queue so lately that the next may still be in it.
    boolean isQueuing() {
        return time.nowNs() < queuingUntilNs;
    }

    void onTimeout() {
        timeouts++;
    }

    /// Sockets that fail together count once.
    void onFailure(String reason) {
        if (!isBackingOff()) {
            notBeforeNs = time.nowNs() + settings.reconnectBackoff().backoff(failures++) * MS;
        }
        failure = reason;
    }
}
