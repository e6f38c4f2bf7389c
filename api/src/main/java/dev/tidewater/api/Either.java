package dev.tidewater.api;

import java.util.function.Function;

/// A value from one side of a [Flow#merge].
public sealed interface Either<L, R> {
    record Left<L, R>(L value) implements Either<L, R> {}

    record Right<L, R>(R value) implements Either<L, R> {}

    /// Applies the function for its side.
    default <T> T fold(Function<L, T> ofLeft, Function<R, T> ofRight) {
        return switch (this) {
            case Left<L, R>(L left) -> ofLeft.apply(left);
            case Right<L, R>(R right) -> ofRight.apply(right);
        };
    }
}
