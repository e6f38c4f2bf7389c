package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;

/// One producer id to be fenced on one partition. Its marker is asked for again and again until it has been read: an
/// answer may come before the marker is written, and a written marker may be lost with its leader.
final class Fence {
    private static final long RETRY_NS = 50 * MS;

    final Route route;
    final long producerId;
    final CompletableFuture<Long> markerOffset = new CompletableFuture<>();
    private final LoopTime time;
    /// The greatest long while a request is under way.
    private long dueNs;

    Fence(Route route, long producerId, LoopTime time) {
        this.route = route;
        this.producerId = producerId;
        this.time = time;
    }

    /// Whether to ask for the marker now. If so, one of the three outcomes below must follow.
    boolean takeIfDue() {
        if (markerOffset.isDone() || !time.reached(dueNs)) {
            return false;
        }
        dueNs = Long.MAX_VALUE;
        return true;
    }

    /// The marker should be read within `readBackNs`. If it is not, it was lost.
    void onAccepted(long readBackNs) {
        askAgainAfter(readBackNs);
    }

    void onUncertain() {
        askAgainAfter(RETRY_NS);
    }

    void onRefused(String reason) {
        markerOffset.completeExceptionally(
                new KafkaException("cannot fence producer " + producerId + " on " + route.partition + ": " + reason));
    }

    private void askAgainAfter(long delayNs) {
        dueNs = time.nowNs() + delayNs;
        time.wakeAt(dueNs);
    }
}
