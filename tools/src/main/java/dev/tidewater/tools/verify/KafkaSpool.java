package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.tools.StockKafka;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;

/// A spool in a scratch topic, for a check that is spread over machines. Its records expire after six hours.
public final class KafkaSpool implements Spool {
    private static final Duration SLOWEST_SHARD = Duration.ofHours(1);

    private final StockKafka kafka;
    private final String topic;

    /// All shards of one check give the same `run`, which no earlier check has had.
    public KafkaSpool(StockKafka kafka, Layout layout, String run) {
        this.kafka = kafka;
        topic = layout.graph().name() + ".verify." + run;
        NewTopic scratch = new NewTopic(topic, Optional.of(new Notes(layout).streams()), Optional.of((short) 1))
                .configs(Map.of(
                        "retention.ms", Long.toString(Duration.ofHours(6).toMillis()),
                        "min.insync.replicas", "1",
                        "max.message.bytes", Integer.toString(16 << 20)));
        try {
            StockKafka.await(kafka.admin().createTopics(List.of(scratch)).all());
        } catch (TopicExistsException _) {
            // Another shard came first.
        }
    }

    @Override
    public Writer write(int stream) {
        if (kafka.totalEnd(List.of(new Partition(topic, stream))) > 0) {
            throw new IllegalArgumentException(topic + " holds an earlier check; give every shard a new --run");
        }
        Producer<byte[], byte[]> producer = kafka.producer("lz4");
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        return new Writer() {
            @Override
            public void accept(byte[] note) {
                demandSuccess();
                var _ = producer.send(
                        new ProducerRecord<>(topic, stream, null, note), (_, e) -> failure.compareAndSet(null, e));
            }

            @Override
            public void close() {
                producer.close();
                demandSuccess();
            }

            private void demandSuccess() {
                if (failure.get() != null) {
                    throw new IllegalStateException("cannot write to " + topic + ": " + failure.get(), failure.get());
                }
            }
        };
    }

    @Override
    public Reader read(int stream) {
        Logs.Cursor cursor = new KafkaLogs(kafka).open(new Partition(topic, stream), 0);
        Patience patience = new Patience(SLOWEST_SHARD);
        return new Reader() {
            private Iterator<ConsumerRecord<byte[], byte[]>> fetched = Collections.emptyIterator();

            @Override
            public byte[] next() {
                while (!fetched.hasNext()) {
                    fetched = cursor.poll(Patience.POLL).iterator();
                    if (patience.isOver(cursor.position())) {
                        throw new IllegalStateException("a shard has written nothing to " + topic
                                + " for an hour; start them all with one --run");
                    }
                }
                return fetched.next().value();
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    /// Other shards may still be reading, so the topic stays.
    @Override
    public void close() {}
}
