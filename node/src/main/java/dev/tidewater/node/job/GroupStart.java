package dev.tidewater.node.job;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.ConsumerGroup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.GroupAuthorizationException;

/// Finds where a bridge goes on from a consumer group, and refuses offsets that could lose or repeat input.
final class GroupStart {
    private GroupStart() {}

    /// One offset for each partition. Where the group has none, it has read nothing.
    static List<Long> of(Topics topics, String topic, String name) {
        Map<Integer, Long> committed = committed(new ConsumerGroup(topics, name), topic);
        List<Long> starts = new ArrayList<>(topics.startOffsets(topic));
        List<Long> ends = topics.endOffsets(topic);
        for (int index = 0; index < starts.size(); index++) {
            long offset = committed.getOrDefault(index, starts.get(index));
            if (offset < starts.get(index) || offset > ends.get(index)) {
                throw new UserError(
                        "The group '%s' stands at offset %d of %s, which holds only %d to %d. To go on without the records in between, reset the group's offsets."
                                .formatted(
                                        name, offset, new Partition(topic, index), starts.get(index), ends.get(index)));
            }
            starts.set(index, offset);
        }
        return starts;
    }

    private static Map<Integer, Long> committed(ConsumerGroup group, String topic) {
        try {
            if (group.hasMembers()) {
                throw new UserError(
                        "The group '%s' is still reading. Stop its consumers, or their input would count twice."
                                .formatted(group.name()));
            }
            Map<Integer, Long> offsets = group.offsetsIn(topic);
            if (offsets.isEmpty()) {
                throw new UserError("The group '%s' has no offsets in %s, so the bridge cannot start at them."
                        .formatted(group.name(), topic));
            }
            return offsets;
        } catch (GroupAuthorizationException e) {
            throw new UserError("Starting at the group '%s' takes Describe on it.".formatted(group.name()), e);
        }
    }
}
