package dev.tidewater.node.rejects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.WriteOnceRecord;
import dev.tidewater.node.rejects.BatchSender.Input;
import dev.tidewater.node.rejects.RetryEntry.Batch;
import dev.tidewater.node.rejects.RetryEntry.Place;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A run that stops at any step, and may wake again, leaves each reject in its lane once.
@Tag("slow")
class BatchSenderTest {
    private static final int REJECTS = 10;
    private static LocalBrokers brokers;

    private final String topic = "t" + UUID.randomUUID();
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private Topics topics;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        brokers = LocalBrokers.start(dir, 1);
    }

    @AfterAll
    static void stop() throws Exception {
        brokers.close();
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    private <T extends AutoCloseable> T own(T resource) {
        opened.add(resource);
        return resource;
    }

    private void create(Fencing fencing) {
        topics = own(Topics.open(new KafkaConfig(brokers.bootstrap(), Map.of()).withFencing(fencing)));
        new TopicSetup(topics).create(List.of(new Topic(topic, 2, Topic.Use.SOURCE)), Durability.REPLICATED);
        new WriteOnceRecord(topics, RejectRetry.topicOf(topic)).createTopic();
    }

    private final class Run {
        final BlockingLog log = own(new BlockingLog(topics));
        final RetryLog retryLog = new RetryLog(log, RejectRetry.topicOf(topic), "job");
        final BatchSender sender = own(new BatchSender(topics, log, retryLog, "job"));

        Run() {
            sender.begin(warnings::add);
        }

        /// Those of the first rejects that have not been sent.
        Map<Partition, List<Input>> unsent(int count) {
            Map<Partition, List<Input>> inputs = new LinkedHashMap<>();
            for (int i = 0; i < count; i++) {
                Place place = new Place(0, i, 7, 0);
                Slice bytes = Slice.of(Integer.toString(i).getBytes(UTF_8));
                if (!retryLog.hasSent(place)) {
                    inputs.computeIfAbsent(new Partition(topic, i % 2), _ -> new ArrayList<>())
                            .add(new Input(place, bytes, bytes));
                }
            }
            return inputs;
        }

        void finish() {
            sender.send(unsent(REJECTS));
        }
    }

    private List<Integer> inLanes() {
        List<Integer> all = new ArrayList<>();
        try (BlockingLog log = new BlockingLog(topics)) {
            for (int index = 0; index < 2; index++) {
                Partition lane = new Partition(topic, index);
                log.read(
                        lane,
                        topics.startOffsets(topic).get(index),
                        log.end(lane),
                        record -> all.add(
                                Integer.valueOf(new String(record.value().toArray(), UTF_8))));
            }
        }
        return all;
    }

    @ParameterizedTest
    @EnumSource
    void eachRunGoesOnWhereTheLastOneGotTo(Fencing fencing) {
        create(fencing);
        Run first = new Run();
        Batch announced = first.sender.announce(first.unsent(REJECTS));

        Run second = new Run();
        Batch begun = second.sender.announce(second.unsent(REJECTS));
        second.sender.append(begun, second.unsent(3));

        Run third = new Run();
        third.sender.append(third.sender.announce(third.unsent(6)), third.unsent(6));

        new Run().finish();
        assertThatThrownBy(() -> second.sender.append(begun, second.unsent(REJECTS)))
                .hasMessageContaining("has taken over");
        assertThatThrownBy(() -> first.sender.append(announced, first.unsent(REJECTS)))
                .hasMessageContaining("has taken over");
        assertThatThrownBy(third::finish).hasMessageContaining("has taken over");

        assertThat(new Run().unsent(REJECTS)).isEmpty();
        assertThat(inLanes()).containsExactly(0, 2, 4, 6, 8, 1, 3, 5, 7, 9);
        assertThat(warnings).isEmpty();
    }

    @Test
    void whatATrimmedLaneMayHaveHadIsReportedAndNotSentAgain() throws Exception {
        create(Fencing.MARKER);
        Run first = new Run();
        first.sender.append(first.sender.announce(first.unsent(REJECTS)), first.unsent(4));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()))) {
            admin.deleteRecords(Map.of(
                            new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2),
                            new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }
        new Run().finish();

        assertThat(inLanes()).isEqualTo(IntStream.of(3, 5, 7, 9).boxed().toList());
        assertThat(warnings).singleElement().asString().contains("no longer shows whether it had sent 5 rejects");
    }
}
