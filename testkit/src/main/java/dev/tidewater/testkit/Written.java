package dev.tidewater.testkit;

import dev.tidewater.api.Headers;
import org.jspecify.annotations.Nullable;

/// The same as an [Emitted], with the headers that the job gave the record.
///
/// @param value null for a tombstone
public record Written<K, V>(K key, @Nullable V value, Headers headers, long timeMs) {}
