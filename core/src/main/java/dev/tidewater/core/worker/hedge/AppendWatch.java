package dev.tidewater.core.worker.hedge;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.worker.output.AckBarrier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells whether an exchange takes this writer's records promptly. If it does not, the owner probably waits for the
/// same thing, and a hedge would only lengthen the queue.
final class AppendWatch {
    private static final long PROMPT_MS = 100;

    private final Appender[] appenders;
    private @Nullable AckBarrier pending;
    private long pendingSinceMs;
    private boolean wasPrompt;

    AppendWatch(List<Appender> appenders) {
        this.appenders = appenders.toArray(Appender[]::new);
    }

    /// Takes another sample, if the last one has ended.
    void look(long nowMs) {
        if (pending == null || pending.hasPassed()) {
            wasPrompt = pending != null && nowMs - pendingSinceMs <= PROMPT_MS;
            pending = new AckBarrier(appenders);
            pendingSinceMs = nowMs;
        }
    }

    boolean isPrompt(long nowMs) {
        return wasPrompt && nowMs - pendingSinceMs <= PROMPT_MS;
    }

    void forget() {
        pending = null;
        wasPrompt = false;
    }
}
