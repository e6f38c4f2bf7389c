package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// The committed records of a job's topics.
public interface Logs {
    Map<Partition, Long> ends(List<Partition> partitions);

    /// How many partitions a bridged topic has, which had `atFirst` when the job was created.
    default int partitions(String topic, int atFirst) {
        return atFirst;
    }

    /// See [dev.tidewater.core.log.Log#topicId].
    default String topicId(String topic) {
        return topic;
    }

    /// Whether Kafka may compact a topic that is not the job's.
    default boolean isCompacted(String topic) {
        return false;
    }

    Cursor open(Partition partition, long offset);

    /// Also shows the records of aborted transactions, if these logs have any.
    default Cursor openWithAborted(Partition partition, long offset) {
        return open(partition, offset);
    }

    /// Reads one partition in order, for one thread.
    interface Cursor extends AutoCloseable {
        /// The next records, or none if none came in time.
        ///
        /// @throws TrimmedException if the partition now starts after them
        List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout);

        /// Every record before this offset has been returned.
        long position();

        @Override
        void close();
    }
}
