package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SlowFollowersTest {
    private static final String USUAL = "usual";
    private static final String STRICT = "strict";
    /// Kafka by itself would wait this long for a follower or a controller that stands still.
    private static final Map<String, String> PATIENT = Map.of(
            "replica.lag.time.max.ms",
            "3600000",
            "broker.session.timeout.ms",
            "3600000",
            "controller.socket.timeout.ms",
            "3600000");

    @Test
    void appendsGoOnWithoutWhicheverFollowerStandsStill(@TempDir Path dir) throws Exception {
        try (LocalBrokers brokers = LocalBrokers.start(dir, 3, PATIENT)) {
            String leader = brokers.bootstrap().split(",", -1)[0];
            createTopics(leader);
            Patience.await(() -> inSync(leader, USUAL).size() == 3);
            try (var producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", leader), new StringSerializer(), new StringSerializer())) {
                producer.send(new ProducerRecord<>(USUAL, "0")).get();

                for (int paused : List.of(2, 1)) {
                    brokers.pause(paused);
                    producer.send(new ProducerRecord<>(USUAL, "" + paused)).get();
                    Patience.await(() -> inSync(leader, USUAL).equals(Set.of(0, 3 - paused)));
                    assertThat(inSync(leader, STRICT)).hasSize(3);
                    brokers.resume(paused);
                }
                Patience.await(() -> inSync(leader, USUAL).size() == 3);
            }
        }
    }

    private static void createTopics(String broker) throws Exception {
        Map<Integer, List<Integer>> replicas = Map.of(0, List.of(0, 1, 2));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker))) {
            admin.createTopics(List.of(
                            new NewTopic(STRICT, replicas).configs(Map.of("min.insync.replicas", "3")),
                            new NewTopic(USUAL, replicas)))
                    .all()
                    .get();
        }
    }

    /// Empty until the broker knows of the topic.
    private static Set<Integer> inSync(String broker, String topic) throws IOException {
        List<Integer> inSync =
                KafkaCalls.view(new InetSocketAddress(Utils.getHost(broker), Utils.getPort(broker)))
                        .partitions()
                        .stream()
                        .filter(state -> state.partition().topic().equals(topic))
                        .flatMap(state -> state.inSync().stream())
                        .toList();
        assertThat(inSync.size()).as("the replicas in sync").isNotEqualTo(1);
        return Set.copyOf(inSync);
    }
}
