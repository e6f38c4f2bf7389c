package dev.tidewater.node.job;

import dev.tidewater.core.adoption.Placed;
import dev.tidewater.core.adoption.StateLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.KafkaLog;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Reads [StateLog]s, and blocks meanwhile.
final class StateLogs {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private StateLogs() {}

    /// The state of each of a topic's first so many partitions.
    static <S extends Placed<S>> List<S> newest(
            KafkaLog log, String topic, int partitions, Function<Partition, StateLog<S>> follow) {
        List<StateLog<S>> logs = IntStream.range(0, partitions)
                .mapToObj(index -> follow.apply(new Partition(topic, index)))
                .toList();
        try {
            log.await(
                    "the records of " + topic,
                    TIMEOUT,
                    () -> logs.stream().filter(StateLog::catchUp).toList().size() == logs.size());
            return logs.stream().map(StateLog::state).toList();
        } finally {
            logs.forEach(StateLog::close);
        }
    }
}
