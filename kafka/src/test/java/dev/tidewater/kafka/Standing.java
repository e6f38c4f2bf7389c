package dev.tidewater.kafka;

import dev.tidewater.core.log.Appender;
import java.util.concurrent.CompletableFuture;

/// Stands in for the ledger that confirms a sink's writer.
final class Standing {
    private CompletableFuture<Void> answer = CompletableFuture.completedFuture(null);
    private boolean isAwaited;

    Standing(Appender sink) {
        sink.guard(() -> {
            isAwaited = !answer.isDone();
            return answer;
        });
    }

    void evict() {
        answer = new CompletableFuture<>();
    }

    void restore() {
        answer.complete(null);
    }

    /// Whether the writer has asked since its eviction.
    boolean isAwaited() {
        return isAwaited;
    }
}
