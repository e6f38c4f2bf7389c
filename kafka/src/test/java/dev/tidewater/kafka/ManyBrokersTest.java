package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.ScriptedBroker.Belief;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Which of thirty brokers are asked for metadata. Kafka's 5 s between two calm requests are shortened here.
class ManyBrokersTest {
    private static final Belief BELIEF = new Belief(0, 4, List.of(0), 1, 1);
    private static final int BROKERS = 30;

    private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
    private Network network;
    private Routes routes;
    private Route route;

    @BeforeEach
    void start() throws IOException {
        while (cluster.size() < BROKERS) {
            cluster.add(new ScriptedBroker(cluster, BELIEF));
        }
        KafkaConfig config = new KafkaConfig(cluster.getFirst().address(), Map.of("metadata.max.age.ms", "150"));
        network = new Network(config, new LoopTime());
        routes = new Routes(config, network);
        route = routes.route(new Partition(ScriptedBroker.TOPIC, 0));
        run(() -> route.leader != null);
    }

    @AfterEach
    void stop() throws IOException {
        network.close();
        for (ScriptedBroker broker : cluster) {
            broker.close();
        }
    }

    @Test
    void inCalmTimesTheSameFewAreAsked() {
        long startNs = network.time.exactNs();
        run(() -> network.time.exactNs() - startNs > 6 * LoopTime.SECOND);

        // The first answer brought the others, which may have pushed the bootstrap address out of the few.
        assertThat(cluster.stream().filter(broker -> broker.connections.get() > 0))
                .hasSizeBetween(2, 9);
    }

    @Test
    void troubleThatLastsHasAllAsked() {
        cluster.getLast().belief = new Belief(1, 5, List.of(1), 1, 1);
        run(() -> {
            routes.refreshSoon();
            return route.leaderEpoch == 5 && cluster.stream().allMatch(broker -> broker.connections.get() > 0);
        });
    }

    @Test
    void soHasASignOfALoss() {
        long sinceNs = network.time.exactNs();
        run(() -> routes.confirmedSince(sinceNs));
    }

    private void run(BooleanSupplier isDone) {
        long endNs = network.time.exactNs() + Rig.TIMEOUT.toNanos();
        while (!isDone.getAsBoolean()) {
            assertThat(network.time.exactNs()).as("the time").isLessThan(endNs);
            routes.step();
            network.receive(LoopTime.MS);
            var _ = network.check();
        }
    }
}
