package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.load.Client;
import dev.tidewater.tools.load.StockClient;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.TopicExistsException;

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
        Client.Sender sender = new StockClient(kafka, "lz4").sender(topic);
        Slice noKey = new Slice();
        return new Writer() {
            @Override
            public void accept(byte[] note) {
                sender.send(stream, noKey, Slice.of(note));
            }

            @Override
            public void close() {
                try (sender) {
                    sender.flush();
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
