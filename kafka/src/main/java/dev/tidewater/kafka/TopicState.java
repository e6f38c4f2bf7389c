package dev.tidewater.kafka;

import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What was found of one topic's settings.
///
/// @param faults what would endanger the job's promises
/// @param retention the age at which Kafka itself deletes records, or null if it never does
/// @param hasOwnRetention whether that was set for the topic, and is not merely the brokers' default
/// @param isMarked whether it has the retention that [TopicTrimmer#takeOver] marks a topic with
/// @param compactionLag the age before which Kafka compacts no record
public record TopicState(
        Topic topic,
        List<String> faults,
        @Nullable Duration retention,
        boolean hasOwnRetention,
        boolean isMarked,
        Duration compactionLag) {}
