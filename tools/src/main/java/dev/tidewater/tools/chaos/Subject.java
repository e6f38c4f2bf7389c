package dev.tidewater.tools.chaos;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.testkit.workload.CallsJob;
import dev.tidewater.testkit.workload.OperatorsJob;
import dev.tidewater.testkit.workload.SchemasJob;
import dev.tidewater.tools.verify.Logs;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// The job that a run tests, and how its users feed it and tell that it answers.
interface Subject extends AutoCloseable {
    /// Takes a record to send.
    @FunctionalInterface
    interface Out {
        void send(Partition to, byte @Nullable [] key, byte @Nullable [] value);
    }

    /// One producer's records.
    @FunctionalInterface
    interface Feed {
        /// Sends event number `index`, which was due at `dueUs`.
        void sendNext(long index, long dueUs, Out out);
    }

    static Subject named(String job) {
        return switch (job) {
            case "fleet" -> new FleetSubject();
            case OperatorsJob.NAME -> new OperatorsSubject();
            case SchemasJob.NAME -> new SchemasSubject();
            case CallsJob.NAME -> new CallsSubject();
            default ->
                throw new UserError("Chaos runs the job fleet, operators, schemas or calls, not '%s'.".formatted(job));
        };
    }

    /// Adds the job, with parameters by which its timers come round every few seconds, so that faults meet them.
    ///
    /// @param dir for any file that this takes
    Blueprint addTo(Blueprint blueprint, Path dir);

    /// Creates the topics that must exist before the job.
    default void createTopics(Config cluster) {}

    /// Whether an input topic's records keep the timestamps that they were sent with, as Kafka's do by default.
    default boolean keepsProducersTimes(String topic) {
        return false;
    }

    Feed feed(Layout layout, long seed);

    /// The sinks whose every partition has output all the time. The last one's waits for every bin upstream.
    List<String> steadySinks();

    /// When the event was due that an output answers at once, if it is such an output.
    OptionalLong dueMs(String topic, byte[] value);

    /// Looks for any fault that only this job's users would see, once the faults are over.
    default Optional<String> checkOwnInput(Cluster cluster, Logs logs) {
        return Optional.empty();
    }

    /// Stops any service of its own.
    @Override
    default void close() {}
}
