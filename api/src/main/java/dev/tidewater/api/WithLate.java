package dev.tidewater.api;

/// An operator's results, and the values that came too late for it, or more than a day early. Give those a sink of
/// their own, or they are dropped.
public record WithLate<K, R, V>(KeyedStream<K, R> results, KeyedStream<K, V> late) {}
