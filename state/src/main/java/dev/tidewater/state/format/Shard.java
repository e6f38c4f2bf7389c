package dev.tidewater.state.format;

import java.util.List;
import java.util.function.Function;

/// The runs that may hold one range of a bin's hashes, newest first. After a split, both halves share the older runs.
public record Shard<R>(Range range, List<R> runs) {
    public <T> Shard<T> map(Function<R, T> convert) {
        return new Shard<>(range, runs.stream().map(convert).toList());
    }
}
