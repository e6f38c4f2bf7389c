package dev.tidewater.kafka;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;

/// Waits for the answers of Kafka's admin client.
final class AdminCalls {
    /// How long a broker may take to learn of a topic that exists.
    static final Duration NEWS_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private AdminCalls() {}

    static <T> T retrying(Duration timeout, Supplier<T> attempt) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return attempt.get();
            } catch (RetriableException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    static boolean endsWithin(long timeoutMs, Future<?> future) {
        try {
            future.get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException | TimeoutException _) {
            // Whoever joins it gets the failure.
        }
        return future.isDone();
    }

    static <T> T join(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        }
    }
}
