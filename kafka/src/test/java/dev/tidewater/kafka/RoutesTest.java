package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Of five brokers, 0 and 1 are a quorum of controllers, and the other three have been cut off from them. The test
/// hands in their answers, and nothing connects.
class RoutesTest {
    private static final String HOST = "127.0.0.1";
    private static final Uuid TOPIC_ID = Uuid.randomUuid();
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);

    private final KafkaConfig config = new KafkaConfig(HOST + ":1");
    private final Network network = new Network(config, new LoopTime());
    private final Routes routes = new Routes(config, network);
    private final Route route = routes.route(new Partition("in", 0));
    private long nowNs = SECOND;

    @AfterEach
    void close() {
        network.close();
    }

    @Test
    void mostBrokersCannotBringBackAFormerLeader() {
        answer(0, List.of(0, 1), 0, 5);
        sayEpochFour(2, 3, 4);
        assertThat(route.target()).isEqualTo(broker(0));
        assertThat(routes.confirmedSince(2 * SECOND)).isFalse();
    }

    @Test
    void aNewProcessDoesNotAskALeaderFromBeforeItsLandmark() {
        sayEpochFour(2);
        routes.expect(route, 5);
        sayEpochFour(2, 3, 4);
        assertThat(route.target()).isNull();
        answer(1, List.of(0, 1), 0, 5);
        assertThat(route.target()).isEqualTo(broker(0));
    }

    @Test
    void epochsHaveGoneBackOnceEveryReplicaSaysSo() {
        routes.expect(route, 5);
        sayEpochFour(0, 1, 2, 3, 4);
        assertThat(route.target()).isEqualTo(broker(2));
        routes.expect(route, 5);
        assertThat(route.target()).isEqualTo(broker(2));
    }

    private void sayEpochFour(int... sources) {
        for (int round = 0; round < 3; round++) {
            for (int source : sources) {
                answer(source, ALL, 2, 4);
            }
        }
    }

    private void answer(int source, List<Integer> live, int leader, int epoch) {
        MetadataResponseData answer = new MetadataResponseData();
        live.forEach(id -> answer.brokers()
                .add(new MetadataResponseBroker().setNodeId(id).setHost(HOST).setPort(id + 1)));
        answer.topics()
                .add(new MetadataResponseTopic()
                        .setName("in")
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(new MetadataResponsePartition()
                                .setLeaderId(leader)
                                .setLeaderEpoch(epoch)
                                .setReplicaNodes(List.of(2, 0, 1)))));
        routes.apply(broker(source), nowNs, answer);
        nowNs += 10 * SECOND;
    }

    private Broker broker(int id) {
        return network.broker(HOST, id + 1);
    }
}
