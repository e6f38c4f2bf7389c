package dev.tidewater.kafka;

import dev.tidewater.core.log.AgreedClock;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.TimeoutException;

/// Keeps an admin client that works. Kafka's times its calls and reconnections by the wall clock, so after a step of
/// that it may wait for days. It is replaced at such a step, and at any timeout in case one went unseen.
final class AdminLink implements AutoCloseable {
    private static final long LOOK_MS = 1_000;

    private final Supplier<Admin> clients;
    private final LongSupplier wallMs;
    private Admin client;
    /// The wall clock less the monotonic one, when the client was made.
    private long apartMs;

    private boolean hasTimedOut;
    private boolean isClosed;

    AdminLink(Supplier<Admin> clients) {
        this(clients, System::currentTimeMillis);
    }

    AdminLink(Supplier<Admin> clients, LongSupplier wallMs) {
        this.clients = clients;
        this.wallMs = wallMs;
        this.apartMs = apartNowMs();
        this.client = clients.get();
    }

    private long apartNowMs() {
        return wallMs.getAsLong() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /// Calls that wait on a client which it replaces fail with a timeout.
    synchronized Admin client() {
        if (!isClosed && (hasTimedOut || !AgreedClock.agree(apartMs, apartNowMs()))) {
            Admin former = client;
            client = clients.get();
            apartMs = apartNowMs();
            hasTimedOut = false;
            former.close(Duration.ZERO);
        }
        return client;
    }

    <T> T join(Future<T> future) {
        Admin asked = client();
        try {
            while (!AdminCalls.endsWithin(LOOK_MS, future)) {
                var _ = client();
            }
            return AdminCalls.join(future);
        } catch (TimeoutException e) {
            onTimeout(asked);
            throw e;
        }
    }

    private synchronized void onTimeout(Admin asked) {
        hasTimedOut |= asked.equals(client);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        client.close(Duration.ZERO);
    }
}
