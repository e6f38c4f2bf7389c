package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.StoredExtensions;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a loss in Kafka from taking away the sinks and stages that upgrades have added.
record ExtensionGuard(Cluster cluster) {
    private static final Logger LOG = LoggerFactory.getLogger(ExtensionGuard.class);
    private static final Duration RETRY = Duration.ofSeconds(5);

    /// Runs beside a coordinator that has just started, since that must not wait for the store.
    void afterStart(Runnable restart) {
        while (true) {
            try {
                if (restore()) {
                    restart.run();
                }
                return;
            } catch (IOException | RuntimeException e) {
                LOG.warn("The job's sinks and stages are compared with the store's later: {}", e.toString());
                Waits.sleep(RETRY);
            }
        }
    }

    void beforeUpgrade() {
        try (CheckpointStore store = cluster.openStore()) {
            in(store).keep();
        } catch (IOException e) {
            throw new UserError("Cannot write the job's sinks and stages to the store: " + e.getMessage(), e);
        }
    }

    /// An acceptance has to cover every stage and sink that the store knows.
    void beforeAcceptance() {
        try {
            if (restore()) {
                throw notYet("the coordinators are starting again with the sinks and stages that Kafka had lost");
            }
        } catch (IOException | KafkaException e) {
            throw notYet("the job's sinks and stages have yet to match the store's: " + e.getMessage());
        }
    }

    /// Workers may still run with topics that Kafka has lost. A coordinator that starts afresh for those must find
    /// them.
    void beforeRestart() {
        try {
            var _ = restore();
        } catch (IOException | RuntimeException e) {
            LOG.warn("The job's sinks and stages are compared with the store's later: {}", e.toString());
        }
    }

    /// See [StoredExtensions#restore].
    boolean restore() throws IOException {
        try (CheckpointStore store = cluster.openStore()) {
            return in(store).restore();
        }
    }

    private StoredExtensions in(CheckpointStore store) {
        return new StoredExtensions(store, cluster.job(), cluster.layout(), cluster.kafka());
    }

    private static RefusedException notYet(String reason) {
        return new RefusedException(RefusedException.Kind.NOT_LEADER, reason);
    }
}
