package dev.tidewater.node.coordinator;

import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobResize;
import dev.tidewater.node.job.RestoredRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the job's record at the layout that the store names, whatever Kafka has lost.
final class TakeoverGuard {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverGuard.class);
    private static final Duration RETRY = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("takeover-guard").daemon().factory());

    TakeoverGuard(Cluster cluster) {
        this.cluster = cluster;
    }

    /// Amends a record that lacks a restore, added topics, a takeover or its undoing. It returns at once, since the
    /// store may be away.
    void check(JobRecord job) {
        thread.execute(() -> Waits.until(Waits.FOREVER, RETRY, () -> compare(job)));
    }

    private boolean compare(JobRecord seen) {
        try (Topics topics = Topics.open(cluster.connection())) {
            if (seen.id().equals(cluster.job().id())) {
                new JobResize(cluster.as(seen), topics).followStore();
                var _ = new ExtensionGuard(cluster.as(seen)).restore();
            } else {
                var _ = RestoredRecord.regain(seen, cluster.job().store(cluster.config()), cluster.config(), topics);
            }
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.warn("The job's layout is compared with the store's later: {}", e.toString());
            return false;
        }
    }
}
