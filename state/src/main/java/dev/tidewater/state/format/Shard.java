package dev.tidewater.state.format;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/// The runs that may hold one range of a bin's hashes, newest first. After a split, both halves share the older runs.
public record Shard<R>(Range range, List<R> runs) {
    /// Its runs up to the first that fails the test.
    public Shard<R> newest(Predicate<R> test) {
        return new Shard<>(range, runs.stream().takeWhile(test).toList());
    }

    public <T> Shard<T> map(Function<R, T> convert) {
        return new Shard<>(range, runs.stream().map(convert).toList());
    }
}
