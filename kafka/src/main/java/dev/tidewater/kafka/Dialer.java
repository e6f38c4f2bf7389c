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

    private final ConnectionSettings settings;
    private final LoopTime time;
    /// The connections that are not established, oldest first.
    private final SequencedSet<Connection> opening = new LinkedHashSet<>();

    private int failures;
    private int timeouts;
    private boolean isSlow;
    private long notBeforeNs;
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
