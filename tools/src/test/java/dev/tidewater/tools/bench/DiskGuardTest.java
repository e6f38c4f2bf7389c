package dev.tidewater.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskGuardTest {
    @Test
    void stopsOnlyOnceTheReserveIsTouched() throws InterruptedException {
        AtomicLong free = new AtomicLong(100 * Case.GIB);
        CountDownLatch looks = new CountDownLatch(4);
        CompletableFuture<String> stopped = new CompletableFuture<>();
        try (var _ = new DiskGuard(
                () -> {
                    looks.countDown();
                    return free.get();
                },
                stopped::complete)) {
            free.set(DiskGuard.RESERVE_BYTES);
            looks.await();
            assertThat(stopped).isNotDone();
            free.decrementAndGet();
            assertThat(stopped).succeedsWithin(Duration.ofMinutes(1)).asString().contains("--scale");
        }
    }
}
