package dev.tidewater.internal.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.guard.Failure.Kind;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FailureTest {
    private final Guard guard = Guard.ofThisThread();

    private @Nullable Failure failureOf(Runnable call) {
        return Failure.of(guard.run(call), guard, call);
    }

    static Stream<Arguments> errors() {
        Throwable unreadable = new ClassNotFoundException("Rare", new IOException("Input/output error"));
        return Stream.of(
                Arguments.of(new AssertionError("no"), Kind.CERTAIN),
                Arguments.of(new NoClassDefFoundError("Rare"), Kind.LIKELY),
                Arguments.of(new Error("the job's own"), Kind.LIKELY),
                Arguments.of(new NoClassDefFoundError("Rare").initCause(unreadable), Kind.MACHINE),
                Arguments.of(new OutOfMemoryError("Java heap space"), Kind.STUCK),
                Arguments.of(new OutOfMemoryError("Metaspace"), Kind.MACHINE),
                Arguments.of(new InternalError("a fault occurred in an unsafe memory access operation"), Kind.MACHINE));
    }

    @ParameterizedTest
    @MethodSource("errors")
    void anErrorIsBlamedOnTheInputOrOnTheMachine(Error error, Kind kind) {
        assertThat(failureOf(() -> {
                    throw error;
                }))
                .isEqualTo(new Failure(kind, error));
    }

    @Test
    void anArrayTooLargeForAnyHeapIsTheInputsDoing() {
        assertThat(failureOf(() -> assertThat(new long[Integer.MAX_VALUE]).isEmpty()))
                .extracting(Failure::kind)
                .isEqualTo(Kind.LIKELY);
    }

    @Test
    void howMuchStackTheCallersThreadHasMakesNoDifference() throws InterruptedException {
        Object[] result = {"not run"};
        Runnable deep = () -> assertThat(depth(30_000)).isEqualTo(30_000);
        Thread.ofPlatform()
                .stackSize(256 << 10)
                .start(() -> {
                    Guard own = Guard.ofThisThread();
                    result[0] = Failure.of(own.run(deep), own, deep);
                })
                .join();
        assertThat(result[0]).isNull();
    }

    @Test
    void recursionThatOverflowsTheUsualStackMaySucceedInTheGenerousOne() {
        Runnable deeper = () -> assertThat(depth(2_400_000)).isPositive();
        assertThat(failureOf(deeper)).extracting(Failure::kind).isEqualTo(Kind.LIKELY);
        assertThat(Failure.ofGenerous(Limits.GENEROUS.time(), guard, deeper)).isNull();
    }

    private static int depth(int left) {
        return left == 0 ? 0 : 1 + depth(left - 1);
    }
}
