package dev.tidewater.core.message;

import java.util.List;

/// The brokers that do not answer a writer, by their addresses.
///
/// @param all see [dev.tidewater.core.log.Log#silentBrokers]
/// @param awaited see [dev.tidewater.core.log.Log#silentFollowers]
public record SilentBrokers(List<String> all, List<String> awaited) {
    public static final SilentBrokers NONE = new SilentBrokers(List.of(), List.of());
}
