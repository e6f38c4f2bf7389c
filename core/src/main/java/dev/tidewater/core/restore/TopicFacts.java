package dev.tidewater.core.restore;

import dev.tidewater.core.log.Sighting;
import java.util.List;

/// What a restore asks of the Kafka on which the job is to run. Calls may block.
public interface TopicFacts {
    boolean exists(String topic);

    /// One for each partition, as are the ends.
    List<Long> startOffsets(String topic);

    List<Long> endOffsets(String topic);

    /// See [dev.tidewater.core.log.Landmarks#isLost].
    boolean isLost(Sighting seen);

    /// Whether any committed record of a topic has a timestamp, and an earlier one than this.
    boolean hasRecordBefore(String topic, long timeMs);

    default boolean isEmpty(String topic) {
        return !exists(topic) || startOffsets(topic).equals(endOffsets(topic));
    }
}
