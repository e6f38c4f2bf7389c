package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.frontier.Aggregator;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage.Frontiers;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Waits;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives the [Aggregator] on a thread and a log of its own, so that later stages never wait for a plan or a status.
final class AggregatorLoop {
    private static final Logger LOG = LoggerFactory.getLogger(AggregatorLoop.class);

    private final Inbox<Frontiers> inbox = new Inbox<>();

    /// Runs until it is interrupted, replacing an aggregator whose log has failed.
    void run(KafkaConfig kafka, Function<Log, Aggregator> withLog) {
        while (true) {
            try (KafkaLog log = Retries.untilKafkaAnswers(kafka, KafkaLog::open)) {
                Aggregator aggregator = withLog.apply(log);
                inbox.waitOn(log);
                while (log.failure() == null) {
                    Waits.heedInterrupt();
                    boolean worked = inbox.take(aggregator::onReport);
                    worked |= aggregator.doWork();
                    log.poll(worked ? 0 : aggregator.idleNs());
                }
                aggregator.tellLosses();
                inbox.waitOn(null);
                LOG.warn("Starting afresh: {}", log.failure());
            }
            Retries.pause();
        }
    }

    void deliver(Frontiers report) {
        inbox.deliver(report);
    }
}
