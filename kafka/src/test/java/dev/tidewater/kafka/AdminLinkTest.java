package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AdminLinkTest {
    private final CompletableFuture<String> call = new CompletableFuture<>();
    private final AtomicLong stepMs = new AtomicLong();

    /// Like Kafka's, its clients fail their calls when they are closed.
    @AutoClose
    private final AdminLink link = new AdminLink(
            () -> (Admin) Proxy.newProxyInstance(
                    Admin.class.getClassLoader(),
                    new Class<?>[] {Admin.class},
                    (proxy, method, args) -> method.getName().equals("equals")
                            ? System.identityHashCode(proxy) == System.identityHashCode(args[0])
                            : call.completeExceptionally(new TimeoutException())),
            () -> System.nanoTime() / 1_000_000 + stepMs.get());

    @Test
    @Timeout(60)
    void aCallThatBeganWhileTheClockWasAheadEnds() {
        Admin first = link.client();
        stepMs.set(-Duration.ofDays(8).toMillis());

        assertThatThrownBy(() -> link.join(call)).isInstanceOf(TimeoutException.class);
        assertThat(link.client()).isNotSameAs(first);
    }

    @Test
    void aClientIsKeptUntilItTimesOut() {
        Admin first = link.client();
        assertThat(link.join(CompletableFuture.completedFuture("answer"))).isEqualTo("answer");
        assertThat(link.client()).isSameAs(first);

        assertThatThrownBy(() -> link.join(CompletableFuture.failedFuture(new TimeoutException())))
                .isInstanceOf(TimeoutException.class);
        assertThat(link.client()).isNotSameAs(first);
    }
}
