package dev.tidewater.api;

/// What [KeyedStream#orderBy] makes of a stream. Every value goes to exactly one of the two.
///
/// @param inOrder each value, at the logical time that is its own time plus the delay; ties keep their order
/// @param late at once, each value that came more than the delay after its own time, or over a day before it
public record Ordered<K, V>(KeyedStream<K, V> inOrder, KeyedStream<K, V> late) {}
