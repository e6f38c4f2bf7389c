package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The bridged topic of a job that 0.1.0 created grows from one partition. One key's events are numbered from 1, so
/// each output is the same number twice if they keep their order.
class GrownTopicTest {
    private static final int BACKLOG = 20_000;

    private final Scene scene = Scene.bridged(Setup.standard(3, 1).withStandbys(1), Formats.FIRST);
    private int sent;

    @BeforeEach
    void start() {
        scene.pass(20);
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2"})
    void aKeyThatMovesWhileTheJobIsDownKeepsItsOrder(int from, int to) {
        moveWhileDown(3, from, to);
    }

    @Test
    void soDoesOneThatLeavesTheFirstPartitionIfAllStampsAreTheSame() {
        IntStream.range(0, 4).forEach(index -> partition(index).setClock(_ -> 1));
        moveWhileDown(4, 0, 3);
    }

    @Test
    void inATopicThatHasOnlyDoubledEvenStampsThatGoBackDoNoHarm() {
        partition(1).setClock(nowMs -> nowMs - 10_000);
        moveWhileDown(2, 0, 1);
    }

    @Test
    void norInOneThatHasGrownFurther() {
        partition(2).setClock(nowMs -> nowMs - 10_000);
        moveWhileDown(3, 0, 2);
    }

    private void moveWhileDown(int partitions, int from, int to) {
        scene.cluster.workers().forEach(WorkerNode::kill);
        IntStream.range(0, partitions).forEach(this::partition);
        send(from, BACKLOG);
        scene.pass(1);
        send(to, 10);
        scene.cluster.workers().forEach(WorkerNode::start);
        scene.pass(60);
        demandOrder();
    }

    private void demandOrder() {
        assertThat(scene.output().size()).isEqualTo(sent);
        assertThat(scene.output().stream()
                        .filter(output -> !output.matches("(\\d+) \\1"))
                        .count())
                .as("outputs that are out of order")
                .isZero();
    }

    private void send(int partition, int count) {
        for (int i = 0; i < count; i++) {
            byte[] value = Integer.toString(++sent).getBytes(UTF_8);
            partition(partition).produce(new Payload("key".getBytes(UTF_8), value, Map.of()));
        }
    }

    /// Adds it if need be.
    private SimPartition partition(int index) {
        return scene.world.brokers().partition(new Partition("in", index));
    }
}
