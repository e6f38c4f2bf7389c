package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What Kafka's own clients get from a broker of ours, with no setting on either side.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class PlainTopicTest {
    private static final String TOPIC = "events";

    private LocalBrokers brokers;
    private Admin admin;

    @BeforeAll
    void start(@TempDir Path dir) throws Exception {
        brokers = LocalBrokers.start(dir, 1);
        Map<String, Object> client = Map.of("bootstrap.servers", brokers.bootstrap(), "group.id", "readers");
        admin = Admin.create(client);
        admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
        try (var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", brokers.bootstrap(), "transactional.id", "writer"),
                        new StringSerializer(),
                        new StringSerializer());
                var consumer = new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(TOPIC, "first")).get();
            producer.commitTransaction();
            consumer.commitSync(Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1)));
        }
    }

    @AfterAll
    void stop() {
        admin.close();
        brokers.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {TOPIC, "__transaction_state", "__consumer_offsets"})
    void everyAppendIsSynced(String topic) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var settings = admin.describeConfigs(List.of(resource)).all().get().get(resource);
        assertThat(settings.get("flush.messages").value()).isEqualTo("1");
    }

    @Test
    void aBatchThatIsOutOfSequenceIsToBeSentAgainUnderItsOwnNumber() throws Exception {
        long first = produce(0).baseOffset();
        assertThat(first).isPositive();
        assertThat(Errors.forCode(produce(2).errorCode()).exception()).isInstanceOf(InvalidMetadataException.class);
        assertThat(produce(2).errorMessage()).startsWith("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(1).baseOffset()).isEqualTo(first + 1);
        assertThat(produce(2).baseOffset()).isEqualTo(first + 2);
        assertThat(produce(2).baseOffset()).isEqualTo(first + 2);

        // Nothing fills this gap, so the broker makes sure that it leads, and then says so.
        Patience.await(() -> produce(4).errorCode() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    }

    private PartitionProduceResponse produce(int sequence) throws IOException {
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                Compression.NONE, 77_777, (short) 0, sequence, new SimpleRecord(new byte[1]));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        LocalBroker.Endpoint broker = brokers.broker(0).cluster().getFirst();
        var answer = (ProduceResponse) KafkaCalls.call(
                new InetSocketAddress(broker.host(), broker.port()),
                ProduceRequest.builder(request).build((short) 11),
                Duration.ofMinutes(1));
        return answer.data().responses().iterator().next().partitionResponses().getFirst();
    }
}
