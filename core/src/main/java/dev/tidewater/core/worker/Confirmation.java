package dev.tidewater.core.worker;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Clock;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Knows whether a writer has lately read a ledger to its end.
///
/// Brokers forget a fence after about a day. A writer that slept so long must learn of its eviction before it writes.
final class Confirmation {
    private static final long RENEW_MS = 10_000;
    private static final long VALID_MS = 60_000;

    /// A moment by both clocks: one may step, and the other may stand still while a machine is suspended.
    private record Moment(long nowMs, long wallMs) {
        long ageMs(Clock clock) {
            return Math.max(clock.nowMs() - nowMs, Math.abs(clock.wallMs() - wallMs));
        }
    }

    private record Question(Moment asked, CompletableFuture<Long> end) {}

    private final Host host;
    private final Partition ledger;
    private @Nullable Moment confirmed;
    private @Nullable Question question;

    Confirmation(Host host, Partition ledger) {
        this.host = host;
        this.ledger = ledger;
    }

    void renew(long ledgerPosition) {
        Clock clock = host.clock();
        if (question == null) {
            if (confirmed == null || confirmed.ageMs(clock) >= RENEW_MS) {
                question = new Question(
                        new Moment(clock.nowMs(), clock.wallMs()), host.log().endOffset(ledger));
            }
        } else if (question.end().isCompletedExceptionally()) {
            question = null;
        } else if (question.end().isDone() && question.end().resultNow() <= ledgerPosition) {
            confirmed = question.asked();
            question = null;
        }
    }

    boolean isValid() {
        return confirmed != null && confirmed.ageMs(host.clock()) < VALID_MS;
    }
}
