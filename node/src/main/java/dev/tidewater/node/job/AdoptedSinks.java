package dev.tidewater.node.job;

import dev.tidewater.core.adoption.CopyState;
import dev.tidewater.core.adoption.StateLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.AdoptionLimits;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.SinkLabels;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;

/// What commands and the leader ask about a job's adopted sinks. Every method blocks.
public final class AdoptedSinks {
    private static final Duration LAST_COPIES = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(250);

    private AdoptedSinks() {}

    static void demandUsable(Topics topics, Layout layout) {
        for (AdoptedSink sink : layout.adoptedSinks()) {
            String topic = sink.topic();
            try {
                var _ = topics.identify(topic);
            } catch (LogGapException e) {
                throw new UserError("The job adopts a topic, but " + e.getMessage() + ". Create it first.", e);
            }
            if (!topics.may(AclOperation.WRITE, topic) || !topics.may(AclOperation.READ, topic)) {
                throw new UserError("Adopting %s takes Read and Write on it.".formatted(topic));
            }
            if (new SinkLabels(topics, layout.graph().name()).isAnothers(topic)) {
                throw new UserError(
                        "The topic %s is the sink of another job, which trims it. Name another.".formatted(topic));
            }
            AdoptionLimits.faultOf(topics, topic).ifPresent(fault -> {
                throw new UserError("The topic %s cannot be adopted, since %s.".formatted(topic, fault));
            });
        }
    }

    /// One for each staged partition.
    public static List<CopyState> statesOf(KafkaLog log, AdoptedSink sink) {
        return StateLogs.newest(log, sink.copyLog(), sink.partitions(), partition -> CopyState.follow(log, partition));
    }

    /// Lets a staged partition go on if it waits for consent.
    public static void consent(KafkaLog log, Partition copyLog) {
        try (StateLog<CopyState> states = CopyState.follow(log, copyLog)) {
            while (true) {
                log.await("the records of " + copyLog, StateLogs.TIMEOUT, states::catchUp);
                if (states.state().consent() != CopyState.Consent.AWAITED) {
                    return;
                }
                states.propose(states.state().withConsent());
            }
        }
    }

    /// The first offsets that copiers need of the staged sinks and the copy logs.
    public static Map<Partition, Long> neededFrom(Topics topics, Layout layout) {
        Map<Partition, Long> needed = new HashMap<>();
        for (AdoptedSink sink : layout.adoptedSinks()) {
            try (KafkaLog log = topics.openLog()) {
                // An earlier job may have had more partitions, and a later one may use them again.
                int partitions = topics.identify(sink.copyLog()).partitions();
                List<CopyState> states =
                        statesOf(log, new AdoptedSink(sink.topic(), sink.staged(), sink.copyLog(), partitions));
                for (int index = 0; index < states.size(); index++) {
                    needed.put(sink.staged(index), states.get(index).position().offset());
                    needed.put(
                            sink.copyLog(index), Math.max(0, states.get(index).at()));
                }
            }
        }
        return needed;
    }

    /// For a job that has stopped. It gives workers a moment to record their last copies.
    static void awaitCopies(Topics topics, Layout layout) {
        demandCopied(topics, layout, _ -> true, LAST_COPIES);
    }

    /// A restored job goes on copying where the former one stopped, unless its keys are staged otherwise or not at all.
    static void demandCopied(Topics topics, Layout former, Layout next) {
        demandCopied(
                topics,
                former,
                sink -> !next.adoptedSinks().contains(sink) && topics.exists(sink.staged()),
                Duration.ZERO);
    }

    private static void demandCopied(Topics topics, Layout layout, Predicate<AdoptedSink> which, Duration patience) {
        for (AdoptedSink sink : layout.adoptedSinks().stream().filter(which).toList()) {
            try (KafkaLog log = topics.openLog()) {
                if (!Waits.until(patience, POLL, () -> isCopied(log, sink))) {
                    throw new UserError(
                            "Some output has yet to be copied to %s. Let the job's workers run until `tidewater_adopted_sink_backlog_records` is 0."
                                    .formatted(sink.topic()));
                }
            }
        }
    }

    /// Fences leave markers behind the last record.
    private static boolean isCopied(KafkaLog log, AdoptedSink sink) {
        List<CopyState> states = statesOf(log, sink);
        return IntStream.range(0, states.size()).allMatch(index -> {
            long from = states.get(index).position().offset();
            Partition staged = sink.staged(index);
            var end = log.provenEnd(staged);
            try (LogReader rest = log.read(staged, from, Log.Isolation.REPLICATED)) {
                log.await(
                        "the end of " + staged,
                        StateLogs.TIMEOUT,
                        () -> end.isDone() && (rest.peek() != null || rest.position() >= end.join()));
                return rest.peek() == null;
            }
        });
    }
}
