package dev.tidewater.tools.load;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.tools.StockKafka;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/// Kafka's own producer and consumer, as a user's services would use them.
///
/// @param compression a value of the producer's `compression.type`
public record StockClient(StockKafka kafka, String compression) implements Client {
    @Override
    public Sender sender(String topic) {
        Producer<byte[], byte[]> producer = kafka.producer(compression);
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        Callback noteFailure = (_, e) -> {
            if (e != null) {
                failure.compareAndSet(null, e);
            }
        };
        return new Sender() {
            @Override
            public void send(int partition, Slice key, Slice value) {
                var _ = producer.send(new ProducerRecord<>(topic, partition, bytes(key), bytes(value)), noteFailure);
            }

            // The producer blocks by itself when its buffer is full.
            @Override
            public boolean isFull() {
                return false;
            }

            @Override
            public void work(long timeoutNs) {
                Exception e = failure.get();
                if (e != null) {
                    throw new IllegalStateException("cannot write to " + topic + ": " + e.getMessage(), e);
                }
                LockSupport.parkNanos(timeoutNs);
            }

            @Override
            public void flush() {
                producer.flush();
                work(0);
            }

            @Override
            public void close() {
                producer.close(Duration.ZERO);
            }
        };
    }

    private static byte @Nullable [] bytes(Slice slice) {
        return slice.isNull() ? null : slice.toArray();
    }

    @Override
    public Receiver receiver(Map<Partition, Long> offsets) {
        Consumer<byte[], byte[]> consumer = kafka.consumer(offsets);
        return new Receiver() {
            @Override
            public void poll(long timeoutNs, Handler handler) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofNanos(timeoutNs));
                for (TopicPartition from : records.partitions()) {
                    Partition partition = new Partition(from.topic(), from.partition());
                    for (ConsumerRecord<byte[], byte[]> record : records.records(from)) {
                        Header position = record.headers().lastHeader(OutputPosition.HEADER);
                        handler.onRecord(
                                partition,
                                Slice.of(record.value()),
                                position == null ? null : Slice.of(position.value()));
                    }
                }
            }

            @Override
            public void close() {
                consumer.close();
            }
        };
    }
}
