package dev.tidewater.internal.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LoneTryTest {
    private final JobProcess process = new JobProcess();

    /// Its link repeats its heartbeat for as long as that is so.
    @Test
    void aThreadThatIsHeldIsExcusedLikeTheOneThatTries() throws Exception {
        FutureTask<Boolean> trying = new FutureTask<>(this::isHeldThreadExcused);
        Thread.ofPlatform().daemon().start(trying);

        assertThat(trying.get()).isTrue();
    }

    private boolean isHeldThreadExcused() {
        process.join();
        try (LoneTry _ = LoneTry.begin(Guard.ofThisThread())) {
            CompletableFuture<Guard> held = new CompletableFuture<>();
            Thread other = Thread.ofPlatform().daemon().start(() -> {
                process.join();
                held.complete(Guard.ofThisThread());
                LoneTry.beginCycle(Guard.ofThisThread());
            });
            Guard guard = held.join();
            while (other.isAlive() && other.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            return guard.isTimingCall();
        }
    }
}
