package dev.tidewater.core.log;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.base.Moment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A writer's right to send to one sink, or to a lane's exchanges: proof that it was not fenced there a moment ago. Any
/// fence is then so new
/// that the broker still remembers it, and refuses the batch.
///
/// Each batch that the broker accepts is such a proof, so a busy sink needs no other. A quiet one asks for a
/// confirmation. See `journal/forgotten-fences.md`.
public final class Lease {
    /// Twice this, and the time that a request is under way, must fit in [FenceMemory#keptMs].
    public static final long TERM_MS = 4_000;

    private record Question(Moment asked, CompletableFuture<Void> answer) {}

    private final Clock clock;
    private final Supplier<CompletableFuture<Void>> confirm;
    private @Nullable Question question;
    private @Nullable Moment proven;
    private @Nullable Moment checked;
    private @Nullable Moment sent;

    /// @param confirm as for [Appender#guard]
    public Lease(Clock clock, Supplier<CompletableFuture<Void>> confirm) {
        this.clock = clock;
        this.confirm = confirm;
    }

    /// Whether a batch may be sent at once. If not, a confirmation is under way.
    ///
    /// @param connectedNs when the connection was made. No older proof counts, since after a suspension in which
    ///     both clocks stood still, a closed connection is the only sign that time has passed.
    public boolean allows(long connectedNs) {
        return isProven(connectedNs, TERM_MS);
    }

    /// Asks early, so that a batch within the next seconds need not wait.
    public void prepare(long connectedNs) {
        var _ = isProven(connectedNs, TERM_MS / 2);
    }

    /// Follows [#allows]. The batch counts as sent when that was called, since a pause may have come between.
    public void onSent() {
        sent = checked;
    }

    public void onAccepted() {
        prove(requireNonNull(sent));
    }

    private boolean isProven(long connectedNs, long termMs) {
        if (question != null && question.answer().isDone()) {
            prove(question.asked());
            question = null;
        }
        Moment now = Moment.of(clock);
        checked = now;
        if (proven != null && proven.nowNs() >= connectedNs && proven.untilMs(now) < termMs) {
            return true;
        }
        if (question == null || question.asked().nowNs() < connectedNs) {
            question = new Question(now, confirm.get());
        }
        return false;
    }

    private void prove(Moment moment) {
        if (proven == null || moment.nowNs() > proven.nowNs()) {
            proven = moment;
        }
    }
}
