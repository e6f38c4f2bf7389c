package dev.tidewater.internal.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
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

    @ParameterizedTest
    @MethodSource("callsThatLastUntil")
    void inAWorkerEveryCallThatRunsTooLongIsAHangAndNoErrorIsThrownInIt(Consumer<AtomicBoolean> call) throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        CompletableFuture<Boolean> hasReturned = new CompletableFuture<>();
        try {
            Hang hang = hangOf(
                            () -> {
                                call.accept(isOver);
                                hasReturned.complete(true);
                            },
                            SHORT)
                    .get();

            assertThat(hang.why()).contains("had not ended");
        } finally {
            isOver.set(true);
        }
        assertThat(hasReturned.get(60, TimeUnit.SECONDS)).isTrue();
    }

    static Stream<Consumer<AtomicBoolean>> callsThatLastUntil() {
        return Stream.of(GuardTest::spinUntil, GuardTest::loopOnHelper, isOver -> {
            while (!isOver.get()) {
                sleep(100);
            }
        });
    }

    @Test
    void noCallCountsInAProcessOnceOneHasRunOutOfHeap() throws Exception {
        JobProcess process = new JobProcess();
        CompletableFuture<Hang> hang = new CompletableFuture<>();

        assertThat(failureIn(process, hang, () -> {})).isNull();
        assertThat(failureIn(process, hang, () -> {
                    throw new OutOfMemoryError("Java heap space");
                }))
                .extracting(Failure::kind)
                .isEqualTo(Failure.Kind.STUCK);
        assertThat(hang.resultNow().why()).contains("heap");
        assertThat(failureIn(process, hang, () -> {})).extracting(Failure::kind).isEqualTo(Failure.Kind.MACHINE);
        assertThat(failureIn(process, hang, () -> {
                    throw new IllegalStateException("a half changed field");
                }))
                .extracting(Failure::kind)
                .isEqualTo(Failure.Kind.MACHINE);
    }

    private static @Nullable Failure failureIn(JobProcess process, CompletableFuture<Hang> hang, Runnable call)
            throws Exception {
        FutureTask<@Nullable Failure> failure = new FutureTask<>(() -> {
            process.join();
            Guard own = Guard.ofThisThread();
            own.onHang(hang::complete);
            return Failure.of(own.run(call), own, call);
        });
        Thread.ofPlatform().daemon().start(failure);
        return failure.get();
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

    @Test
    void aThreadThatRunsOrIsReadyToIsNotTakenToWait() {
        assertThat(Caller.current().wantsProcessor()).isTrue();
    }

    @Test
    void aWaitForAMonitorIsAHangInTheEnd() throws Exception {
        Object lock = new Object();
        Runnable enters = () -> {
            synchronized (lock) {
                Thread.onSpinWait();
            }
        };
        synchronized (lock) {
            assertThat(hangOf(enters, SHORT).get().stack()).contains("GuardTest");
        }
    }

    @Test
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
