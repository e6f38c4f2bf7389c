package dev.tidewater.api;

/// A value from one side of a [Flow#merge].
public sealed interface Either<L, R> {
    record Left<L, R>(L value) implements Either<L, R> {}

    record Right<L, R>(R value) implements Either<L, R> {}
}
