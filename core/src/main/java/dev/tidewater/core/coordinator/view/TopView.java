package dev.tidewater.core.coordinator.view;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidewater.core.message.StageWait;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Where the load has been in the last ten seconds. Each `busy` is in threads, so 1 is all of one thread's time. All
/// lists but the stages and sinks have the busiest first.
public record TopView(
        List<StageLoad> stages,
        List<OperatorLoad> operators,
        List<HotKey> keys,
        List<HotBin> bins,
        List<SinkLatency> sinks) {
    /// One stage, over all workers.
    ///
    /// @param lagMs how far its slowest bin is behind, whoever causes that
    /// @param waits longest first
    public record StageLoad(
            int stage, String topic, double eventsPerSecond, double busy, long lagMs, List<Wait> waits) {}

    /// One cause of waiting, on the thread where it lasts longest.
    ///
    /// @param share of the time
    /// @param worker that thread's, or the one that is furthest behind in the earlier stage
    /// @param topic that of the earlier stage, if one is waited for
    public record Wait(
            StageWait cause,
            double share,
            String worker,
            @Nullable String topic) {
        /// In words that follow "waits for".
        @JsonProperty
        public String text() {
            return topic == null ? cause.text() : "the stage of " + topic;
        }
    }

    public record OperatorLoad(int stage, String operator, double busy) {}

    /// A key with many events.
    ///
    /// @param key its first 128 bytes, as text if they are printable UTF-8 and otherwise in hexadecimal
    /// @param share of its stage's events
    public record HotKey(
            int stage,
            String key,
            boolean hex,
            int bin,
            String worker,
            double eventsPerSecond,
            double share,
            double busy) {}

    public record HotBin(int stage, int bin, String worker, double eventsPerSecond, long stateBytes) {}

    /// From an output's logical time until Kafka has acknowledged it.
    public record SinkLatency(String topic, double recordsPerSecond, long p50Ms, long p99Ms) {}
}
