package dev.tidewater.node.job;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/// Tells whether a job runs, by the ends of the topics that only its nodes write to.
public final class JobWrites {
    private static final Duration QUIET = Duration.ofSeconds(2);

    private final Topics kafka;
    private final String job;
    private final List<String> topics;
    private final List<List<Long>> firstEnds;

    public JobWrites(Topics kafka, Layout layout) {
        this.kafka = kafka;
        this.job = layout.graph().name();
        this.topics = Stream.concat(
                        layout.topics().stream()
                                .filter(topic -> topic.use() != Topic.Use.SOURCE)
                                .map(Topic::name),
                        layout.stages().stream().filter(layout::hasSourceTime).map(Stage::topic))
                .filter(kafka::exists)
                .toList();
        this.firstEnds = ends();
    }

    /// Waits for longer than a running job is ever silent, and then [checks][#demandNone].
    public void demandStopped() {
        Waits.sleep(QUIET);
        demandNone();
    }

    /// Refuses if the job has written anything since this was made.
    public void demandNone() {
        if (!ends().equals(firstEnds)) {
            throw new UserError(
                    "The job '%s' is running. Stop all of its workers and coordinators first.".formatted(job));
        }
    }

    private List<List<Long>> ends() {
        return topics.stream().map(kafka::endOffsets).toList();
    }
}
