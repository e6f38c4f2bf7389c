package dev.tidewater.node.job;

import dev.tidewater.kafka.TopicState;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows what operators do to a sink's `retention.ms`, which the leader applies in Kafka's place.
///
/// A sink that has been taken over shows -1, so setting it back to that would go unseen. Once an operator has changed
/// its retention, it is therefore *marked* with an endless one.
public record SinkRetention(Topics topics, StoredAmendments stored, JobRecord job) {
    private static final Logger LOG = LoggerFactory.getLogger(SinkRetention.class);

    public void heed(TopicState state) throws IOException {
        String sink = state.topic().name();
        Duration retention = state.retention();
        StoredAmendments.Mark mark = stored.findMark(sink).orElse(null);
        if (retention != null) {
            takeOver(sink, retention, state.hasOwnRetention(), mark != null);
        } else if (mark == null ? state.isMarked() || !state.hasOwnRetention() : mark.isLifted() == state.isMarked()) {
            stored.keepMark(sink, !state.isMarked());
        }
    }

    /// @param isOwn false if the sink has fallen back to the brokers' default. A tool may merely have removed the -1,
    ///     so that shortens no retention.
    private void takeOver(String sink, Duration retention, boolean isOwn, boolean wasMarked) throws IOException {
        Long recordedMs =
                job.amend(topics, UnaryOperator.identity()).sinkRetentionsMs().get(sink);
        boolean marks = wasMarked || (isOwn && recordedMs != null && recordedMs != retention.toMillis());
        UnaryOperator<JobRecord> adoption =
                newest -> isOwn || newest.sinkRetentionsMs().getOrDefault(sink, -1L) < retention.toMillis()
                        ? newest.withSinkRetention(sink, retention)
                        : newest;
        if (isOwn || stored.retentionMs(sink) < retention.toMillis()) {
            stored.keepRetention(sink, retention);
        }
        new TopicTrimmer(topics).takeOver(sink, marks, () -> job.amend(topics, adoption));
        if (marks) {
            stored.keepMark(sink, false);
        }
        LOG.info("Topic {} had a retention.ms of {}, and is now trimmed by the leader", sink, retention.toMillis());
    }
}
