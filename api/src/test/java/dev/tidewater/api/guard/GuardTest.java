package dev.tidewater.api.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GuardTest {
    private static final Limits SHORT =
            new Limits(Duration.ofMillis(60), Duration.ofMillis(60), 1 << 20, 1, Limits.LEAST_EFFECT_BYTES);

    private final Guard guard = Guard.ofThisThread();

    static Stream<Runnable> endlessCalls() {
        return Stream.of(
                GuardTest::halveZero,
                () -> assertThat(("a".repeat(80) + "!").matches("(.*a){30}")).isFalse(),
                () -> Stream.generate(() -> 0).forEach(_ -> LockSupport.park()),
                () -> {
                    try {
                        halveZero();
                    } catch (Throwable _) {
                        // The job's code swallows the stop, and returns as if all were well.
                    }
                });
    }

    private static void halveZero() {
        long n = Long.parseLong("0");
        while (n != 1) {
            n /= 2;
        }
    }

    @ParameterizedTest
    @MethodSource("endlessCalls")
    void aCallThatNeverEndsIsStoppedAndTheNextIsUnharmed(Runnable call) {
        assertThat(guard.runWithin(SHORT, call))
                .isInstanceOf(LimitExceeded.class)
                .hasStackTraceContaining("GuardTest");
        assertThat(guard.run(() -> {})).isNull();
    }

    static Stream<Callable<?>> endlessWaits() {
        return Stream.of(
                () -> new LinkedBlockingQueue<>().take(),
                () -> new SynchronousQueue<>().take(),
                () -> new CompletableFuture<>().get(),
                () -> new CompletableFuture<>().join());
    }

    @ParameterizedTest
    @MethodSource("endlessWaits")
    void aCallThatSleepsForEverIsStopped(Callable<?> wait) throws Exception {
        assertThat(outcomeOf(new FutureTask<>(wait))).isInstanceOf(LimitExceeded.class);
    }

    @Test
    void aCallIsStoppedWhoseParallelStreamLoopsOnAnotherThread() throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        try {
            assertThat(outcomeOf(() -> loopOnHelper(isOver))).isInstanceOf(LimitExceeded.class);
        } finally {
            isOver.set(true);
        }
    }

    /// The caller's own part ends as soon as the other has begun.
    private static void loopOnHelper(AtomicBoolean isOver) {
        AtomicBoolean hasBegun = new AtomicBoolean();
        Thread caller = Thread.currentThread();
        Stream.of(1, 2).parallel().forEach(_ -> {
            boolean isHelper = !Thread.currentThread().equals(caller);
            hasBegun.compareAndSet(false, isHelper);
            while (!(isHelper ? isOver : hasBegun).get()) {
                Thread.onSpinWait();
            }
        });
    }

    private static @Nullable Throwable outcomeOf(Runnable call) throws Exception {
        FutureTask<@Nullable Throwable> outcome =
                new FutureTask<>(() -> Guard.ofThisThread().runWithin(SHORT, call));
        Thread.ofPlatform().daemon().start(outcome);
        return outcome.get(60, TimeUnit.SECONDS);
    }

    /// A thread that waits for a lock stands in for one that gets no processor, or waits for a disk.
    @Test
    void timeThatIsNotTheCallsOwnDoesNotCount() throws InterruptedException {
        Object lock = new Object();
        Throwable[] thrown = {new AssertionError("the call has not ended")};
        Thread caller = new Thread(() -> thrown[0] = Guard.ofThisThread().runWithin(SHORT, () -> {
            synchronized (lock) {
                Thread.onSpinWait();
            }
        }));
        synchronized (lock) {
            caller.start();
            assertThat(caller.join(SHORT.time().multipliedBy(10))).isFalse();
        }
        caller.join();
        assertThat(thrown[0]).isNull();
    }

    @Test
    void aWaitInNativeCodeIsAHangAndACallThatWaitsForItsMonitorIsNot() throws Exception {
        Pipe pipe = Pipe.open();
        CountDownLatch isLocked = new CountDownLatch(1);
        Runnable read = () -> {
            synchronized (pipe) {
                isLocked.countDown();
                try {
                    pipe.source().read(ByteBuffer.allocate(1));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        CompletableFuture<Hang> first = hangOf(read, new Limits(Duration.ofSeconds(2), SHORT.time(), 1 << 20, 1, 0));
        isLocked.await();
        CompletableFuture<Hang> second = hangOf(read, SHORT);

        assertThat(first.get().why()).contains("in native code");
        assertThat(first.get().isOwnDoing()).isFalse();
        assertThat(second).isNotDone();
        pipe.sink().close();
    }

    @Test
    void aLoopThatSwallowsEveryStopIsAHangOfItsOwnDoing() throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        Runnable spin = () -> {
            while (!isOver.get()) {
                Thread.onSpinWait();
            }
        };
        Hang hang = hangOf(
                        () -> {
                            while (!isOver.get()) {
                                try {
                                    spin.run();
                                } catch (Throwable _) {
                                    // It tries again.
                                }
                            }
                        },
                        SHORT)
                .get();
        isOver.set(true);

        assertThat(hang.isOwnDoing()).isTrue();
        assertThat(hang.failure(Failure.Blame.LIKELY).stack()).contains("GuardTest");
    }

    private static CompletableFuture<Hang> hangOf(Runnable call, Limits limits) {
        CompletableFuture<Hang> hang = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            Guard.ofThisThread().onHang(hang::complete);
            Guard.ofThisThread().runWithin(limits, call);
            hang.completeExceptionally(new AssertionError("the call has ended"));
        });
        return hang;
    }

    @Test
    void theLimitHalvesOnlyInAMethodThatHasBeenStoppedLately() {
        Patience patience = new Patience();
        StackTraceElement[] looping = {new StackTraceElement("Job", "loop", null, 1)};
        StackTraceElement[] other = {new StackTraceElement("Job", "slow", null, 1)};
        long[] limitsMs = new long[8];
        for (int i = 0; i < limitsMs.length; i++) {
            long limitNs = patience.limitNs(looping, Limits.USUAL, 0);
            patience.onStopped(looping, limitNs, 0);
            limitsMs[i] = limitNs / 1_000_000;
        }
        assertThat(limitsMs).containsExactly(10_000, 5_000, 2_500, 1_250, 625, 312, 250, 250);
        long usualNs = Limits.USUAL.time().toNanos();
        assertThat(patience.limitNs(other, Limits.USUAL, 0)).isEqualTo(usualNs);
        assertThat(patience.limitNs(looping, Limits.GENEROUS, 0)).isEqualTo(2 * usualNs);
        assertThat(patience.limitNs(looping, Limits.USUAL, Patience.MEMORY.toNanos() + 1))
                .isEqualTo(usualNs);
    }
}
