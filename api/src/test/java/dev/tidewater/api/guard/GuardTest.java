package dev.tidewater.api.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GuardTest {
    private static final Limits SHORT = new Limits(Duration.ofMillis(60), 1 << 20, 1, Limits.LEAST_EFFECT_BYTES);

    private static final Limits TWO_SECONDS = new Limits(Duration.ofSeconds(2), 1 << 20, 1, 0);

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

    @Test
    void aCallThatLeavesALoopInTheCommonPoolCostsTheProcessAndProvesNothingAgainstItsInput() throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        try {
            Hang hang = hangOf(() -> loopOnHelper(isOver), SHORT).get();

            assertThat(hang.isInPool()).isTrue();
            assertThat(hang.isOwnDoing()).isFalse();
        } finally {
            isOver.set(true);
        }
    }

    static Stream<Consumer<Future<?>>> waitsForATask() {
        return Stream.of(task -> new FutureTask<>(task::get).run(), task -> {
            while (!task.isDone()) {
                sleep(1_000);
            }
        });
    }

    /// The pool's only thread is taken by what an earlier input has left behind.
    @ParameterizedTest
    @MethodSource("waitsForATask")
    void norDoesAWaitForAnyOtherThread(Consumer<Future<?>> wait) throws Exception {
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            CompletableFuture<Boolean> isOver = new CompletableFuture<>();
            pool.execute(isOver::join);
            try {
                Hang hang =
                        hangOf(() -> wait.accept(pool.submit(() -> {})), SHORT).get();

                assertThat(hang.isInPool()).isTrue();
                assertThat(hang.isOwnDoing()).isFalse();
            } finally {
                isOver.complete(true);
            }
        }
    }

    @Test
    @KnownBug(id = "feeds-3", failsWith = "the call has ended")
    void norDoesOneThatPollsWithoutSleeping() throws Exception {
        norDoesAWaitForAnyOtherThread(task -> {
            while (!task.isDone()) {
                Thread.onSpinWait();
            }
        });
    }

    @Test
    void aLoopOnTheCallsOwnThreadCostsNoProcess() {
        assertThatThrownBy(() -> hangOf(GuardTest::halveZero, SHORT).get()).hasRootCauseMessage("the call has ended");
    }

    /// Java multiplies large numbers in tasks, which it runs on the calling thread.
    @Test
    void slowArithmeticIsNoWaitForOtherThreads() throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        BigInteger large = BigInteger.ONE.shiftLeft(1 << 22).subtract(BigInteger.ONE);
        Runnable squares = () -> {
            while (!isOver.get()) {
                assertThat(large.multiply(large).signum()).isPositive();
            }
        };
        try {
            assertThatThrownBy(() -> hangOf(squares, SHORT).get()).hasRootCauseMessage("the call has ended");
        } finally {
            isOver.set(true);
        }
    }

    @Test
    void everyLongCallOfACrewIsReportedWithOneThatHangs() throws Exception {
        Crew crew = new Crew();
        AtomicBoolean isOver = new AtomicBoolean();
        CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
        Runnable slow = () -> {
            hasBegun.complete(true);
            spinUntil(isOver);
        };
        try {
            CompletableFuture<Hang> bystander = hangOf(slow, Limits.GENEROUS, crew);
            hasBegun.get();

            assertThat(hangOfWaitIn(crew).isCrowded()).isTrue();
            assertThat(bystander.get().isCrowded()).isTrue();
            assertThat(bystander.get().isOwnDoing()).isFalse();
        } finally {
            isOver.set(true);
        }
    }

    @Test
    void aLoopBesideAWaitIsStoppedAndReportsNeither() throws Exception {
        Crew crew = new Crew();
        CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        Runnable waits = () -> {
            hasBegun.complete(true);
            end.join();
        };
        CompletableFuture<Hang> beside = hangOf(waits, Limits.GENEROUS, crew);
        try {
            hasBegun.get();
            assertThatThrownBy(() -> hangOf(GuardTest::halveZero, SHORT, crew).get())
                    .hasRootCauseMessage("the call has ended");
        } finally {
            end.complete(true);
        }

        assertThatThrownBy(beside::get).hasRootCauseMessage("the call has ended");
        assertThat(hangOfWaitIn(crew).isCrowded()).isFalse();
    }

    /// The two have hung together before, so a hang that counted would have the waiting input rejected.
    @Test
    void aWaitProvesNothingAfterALoopThatRanAloneWasStopped() throws Exception {
        Crew crew = new Crew();
        Thread.ofPlatform()
                .daemon()
                .start(() -> {
                    crew.join();
                    Guard guard = Guard.ofThisThread();
                    guard.alone(() -> guard.runWithin(SHORT, GuardTest::halveZero));
                })
                .join();

        assertThat(hangOfWaitIn(crew).isCrowded()).isTrue();
    }

    private static Hang hangOfWaitIn(Crew crew) throws Exception {
        Semaphore end = new Semaphore(0);
        try {
            return hangOf(end::acquireUninterruptibly, SHORT, crew).get();
        } finally {
            end.release();
        }
    }

    private static void spinUntil(AtomicBoolean isOver) {
        while (!isOver.get()) {
            Thread.onSpinWait();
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
        CompletableFuture<Hang> first = hangOf(read, TWO_SECONDS);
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

    @Test
    @KnownBug(id = "K1-22", failsWith = "the hang in a stream that nobody reads")
    void aWaitInAPrintStreamIsAHangInTheEnd() throws Exception {
        Pipe pipe = Pipe.open();
        PrintStream out = new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8);
        try (var _ = pipe.source()) {
            assertThat(hangOf(() -> out.print("x".repeat(1 << 22)), SHORT)
                            .thenApply(_ -> true)
                            .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                            .get())
                    .as("the hang in a stream that nobody reads")
                    .isTrue();
        }
    }

    /// A listener that keeps the watchdog waiting stands in for a machine that gives it no processor.
    @Test
    @KnownBug(id = "K1-19", failsWith = "the stop of the hungry call")
    void aCallThatPassesItsShareOfTheHeapIsStoppedWhileTheWatchdogIsStarved() throws Exception {
        CompletableFuture<Boolean> isStarved = new CompletableFuture<>();
        CompletableFuture<Boolean> isOver = new CompletableFuture<>();
        Pipe pipe = Pipe.open();
        Thread.ofPlatform().daemon().start(() -> {
            Guard.ofThisThread().onHang(_ -> isStarved.complete(true) && isOver.join());
            Guard.ofThisThread()
                    .runWithin(SHORT, new FutureTask<>(() -> pipe.source().read(ByteBuffer.allocate(1))));
        });
        try (var _ = pipe.sink()) {
            isStarved.get();
            byte[][] held = new byte[16][];
            long blocks = Runtime.getRuntime().maxMemory() / 10 / (1 << 20);
            Limits noHeap = new Limits(Limits.USUAL.time(), 1 << 20, 0, 0);
            Runnable hungry = () -> LongStream.range(0, blocks).forEach(i -> held[(int) i % 16] = new byte[1 << 20]);
            assertThat(guard.runWithin(noHeap, hungry) instanceof LimitExceeded)
                    .as("the stop of the hungry call")
                    .isTrue();
        } finally {
            isOver.complete(true);
        }
    }

    private static CompletableFuture<Hang> hangOf(Runnable call, Limits limits) {
        return hangOf(call, limits, new Crew());
    }

    private static CompletableFuture<Hang> hangOf(Runnable call, Limits limits, Crew crew) {
        CompletableFuture<Hang> hang = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            crew.join();
            Guard.ofThisThread().onHang(hang::complete);
            Guard.ofThisThread().runWithin(limits, call);
            hang.completeExceptionally(new AssertionError("the call has ended"));
        });
        return hang;
    }

    @Test
    void aSlowCallHasItsWholeLimitWhereOthersHaveBeenStopped() {
        for (int i = 0; i < 6; i++) {
            assertThat(guard.runWithin(SHORT, () -> sleep(Long.MAX_VALUE))).isInstanceOf(LimitExceeded.class);
        }
        assertThat(spentMs(guard.runWithin(TWO_SECONDS, () -> sleep(Long.MAX_VALUE))
                        .getMessage()))
                .isGreaterThanOrEqualTo(2_000);
    }

    @Test
    void aWaitInNativeCodeHasItsWholeLimitWhereOthersHaveHung() throws Exception {
        for (int i = 0; i < 6; i++) {
            hangInPipe(SHORT);
        }
        assertThat(spentMs(hangInPipe(TWO_SECONDS).why())).isGreaterThanOrEqualTo(2_000);
    }

    private static Hang hangInPipe(Limits limits) throws Exception {
        Pipe pipe = Pipe.open();
        try (var _ = pipe.sink()) {
            return hangOf(new FutureTask<>(() -> pipe.source().read(ByteBuffer.allocate(1))), limits)
                    .get();
        }
    }

    /// What the watchdog had charged a call when it ended it.
    private static long spentMs(String reason) {
        return Long.parseLong(reason.replaceAll("\\D", ""));
    }

    private static void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
