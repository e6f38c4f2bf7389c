package dev.tidewater.kafka;

import org.jspecify.annotations.Nullable;

/// What tells a topic from a later one of the same name, or from itself with more partitions. Offsets and the
/// placement of keys mean nothing once either has changed.
///
/// @param id Kafka's topic id
public record TopicIdentity(String id, int partitions) {
    /// What has happened to the topic if it now looks like `seen`, or null. Partitions are never taken away, so a
    /// lower count is only old news.
    @Nullable
    String changeTo(TopicIdentity seen, boolean mayGrow) {
        if (!id.equals(seen.id)) {
            return "was deleted and made again: its id is " + seen.id + ", and was " + id;
        }
        if (seen.partitions > partitions && !mayGrow) {
            return "was given more partitions: it has " + seen.partitions + ", and had " + partitions;
        }
        return null;
    }
}
