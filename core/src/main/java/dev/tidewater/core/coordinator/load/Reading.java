package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.message.Closing;
import dev.tidewater.core.message.WorkerMessage.Load;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A worker's last second, as the readers of its output felt it.
///
/// @param p99sMs for each sink that had output, that of its slowest thread
/// @param closing the longest of its sinks'
public record Reading(
        Map<String, Long> p99sMs,
        boolean hasEvents,
        boolean lags,
        @Nullable Closing closing) {
    /// Its first stages count as one more sink, since they may feed only exchanges. No topic has this name.
    private static final String EVENTS = "";

    static Reading of(List<Load> threads) {
        Map<String, Long> p99sMs = new HashMap<>();
        for (Load load : threads) {
            p99sMs.merge(EVENTS, load.p99Us() / 1000, Math::max);
            load.usage().sinks().forEach((topic, sink) -> p99sMs.merge(topic, sink.lastP99Ms(), Math::max));
        }
        p99sMs.values().removeIf(ms -> ms == 0);
        return new Reading(
                p99sMs,
                threads.stream().anyMatch(load -> load.eventsPerSecond() > 0),
                threads.stream().anyMatch(load -> load.lagMs() > Load.LAGGING_MS),
                threads.stream()
                        .flatMap(load -> load.usage().sinks().values().stream())
                        .flatMap(sink -> Stream.ofNullable(sink.closing()))
                        .max(Comparator.comparingLong(Closing::lastsMs))
                        .orElse(null));
    }
}
