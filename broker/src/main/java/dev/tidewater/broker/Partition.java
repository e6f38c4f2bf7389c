package dev.tidewater.broker;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;

/// A partition, and the brokers that are to hold it.
///
/// @param topicId tells the topic from an earlier one of its name
record Partition(String topic, String topicId, int number, List<Integer> replicas) {
    Partition {
        Topic.validate(topic);
    }

    TopicPartition name() {
        return new TopicPartition(topic, number);
    }
}
