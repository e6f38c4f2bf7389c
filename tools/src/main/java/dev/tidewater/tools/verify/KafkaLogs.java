package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.tools.StockKafka;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/// Reads with Kafka's own consumer, so that a fault in the engine's client cannot hide itself.
public record KafkaLogs(StockKafka kafka) implements Logs {
    @Override
    public Map<Partition, Long> ends(List<Partition> partitions) {
        return kafka.ends(partitions);
    }

    @Override
    public int partitions(String topic, int atFirst) {
        return Math.max(atFirst, kafka.partitions(topic).size());
    }

    @Override
    public String topicId(String topic) {
        var described =
                StockKafka.await(kafka.admin().describeTopics(List.of(topic)).allTopicNames());
        return requireNonNull(described.get(topic)).topicId().toString();
    }

    @Override
    public boolean isCompacted(String topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var settings = StockKafka.await(
                kafka.admin().describeConfigs(List.of(resource)).all());
        return requireNonNull(settings.get(resource))
                .get(TopicConfig.CLEANUP_POLICY_CONFIG)
                .value()
                .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    }

    @Override
    public Cursor open(Partition partition, long offset) {
        return open(partition, offset, IsolationLevel.READ_COMMITTED);
    }

    @Override
    public Cursor openWithAborted(Partition partition, long offset) {
        return open(partition, offset, IsolationLevel.READ_UNCOMMITTED);
    }

    private Cursor open(Partition partition, long offset, IsolationLevel isolation) {
        TopicPartition assigned = StockKafka.inKafka(partition);
        Consumer<byte[], byte[]> consumer = kafka.consumer(Map.of(partition, offset), isolation);
        return new Cursor() {
            private long position = offset;

            @Override
            public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
                try {
                    var records = consumer.poll(timeout);
                    var next = records.nextOffsets().get(assigned);
                    position = next == null ? position : next.offset();
                    return records.records(assigned).stream()
                            .map(Unread::ifTooLarge)
                            .toList();
                } catch (OffsetOutOfRangeException e) {
                    long start = requireNonNull(
                            consumer.beginningOffsets(List.of(assigned)).get(assigned));
                    if (start <= position) {
                        throw new IllegalStateException(partition + " ends before offset " + position, e);
                    }
                    throw new TrimmedException(
                            partition + " no longer holds offset " + position + ", and the reference needs every record"
                                    + " since the job began; start `verify --follow` before the logs are trimmed,"
                                    + " and keep them for longer than it falls behind",
                            start);
                }
            }

            @Override
            public long position() {
                return position;
            }

            @Override
            public void close() {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        };
    }
}
