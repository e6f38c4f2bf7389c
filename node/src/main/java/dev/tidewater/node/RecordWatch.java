package dev.tidewater.node;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.job.JobRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells a node of the amendments to its job's record, by which it learns of a resize.
///
/// @param onOtherJob is given the record instead, if that is of a job which came before or after this one
public record RecordWatch(Cluster cluster, Consumer<JobRecord> node, Consumer<JobRecord> onOtherJob) {
    private static final Logger LOG = LoggerFactory.getLogger(RecordWatch.class);

    /// No output waits for it.
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    public void start() {
        Thread.ofPlatform().daemon().name("record-watch").start(this::run);
    }

    private void run() {
        JobRecord job = cluster.job();
        Topics topics = Retries.untilKafkaAnswers(cluster.kafka(), Topics::open);
        List<Long> known = List.of();
        while (true) {
            try {
                List<Long> end = topics.endOffsets(JobRecord.topicOf(job.name()));
                if (!end.equals(known)) {
                    JobRecord newest = job.amend(topics, UnaryOperator.identity());
                    (newest.id().equals(job.id()) ? node : onOtherJob).accept(newest);
                    known = end;
                }
            } catch (KafkaException | LogGapException e) {
                LOG.debug("The job's record is read later", e);
            }
            Waits.sleep(INTERVAL);
        }
    }
}
