package dev.tidewater.node.job;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.Set;

/// Keeps a new job off other jobs' topics. In a shared sink, a takeover would take the other job's output for its own
/// and skip results. In a shared source, each job would count the other's forwarded copies as events.
final class TopicClaims {
    private TopicClaims() {}

    static void checkFree(Topics kafka, Layout layout) {
        Set<String> existing = kafka.names();
        for (String name : existing) {
            String job = name.replaceFirst("\\.ledger$", "");
            if (!job.equals(name) && !job.equals(layout.graph().name()) && existing.contains(job + ".pulse")) {
                JobRecord.read(kafka, job).ifPresent(other -> checkApart(layout, other));
            }
        }
        for (Topic topic : layout.topics()) {
            if (topic.use() == Topic.Use.SINK
                    && existing.contains(topic.name())
                    && kafka.endOffsets(topic.name()).stream().anyMatch(end -> end > 0)) {
                throw new UserError(
                        "The job writes to %s, which has been written to before. Delete it, or name another."
                                .formatted(topic.name()));
            }
        }
    }

    private static void checkApart(Layout layout, JobRecord other) {
        for (Topic topic : layout.topics()) {
            if (other.topics().containsKey(topic.name())
                    && !other.spec().startOffsets().containsKey(topic.name())) {
                throw new UserError(
                        "The topic %s belongs to the job '%s'. Name another; to read that one, use flow.bridge."
                                .formatted(topic.name(), other.name()));
            }
        }
    }
}
