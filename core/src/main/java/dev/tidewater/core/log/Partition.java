package dev.tidewater.core.log;

/// One partition of a topic.
public record Partition(String topic, int index) {
    @Override
    public String toString() {
        return topic + "-" + index;
    }
}
