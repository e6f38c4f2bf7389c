package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ArrivalOrderTest {
    private record Regrouping(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            flow.bridge("in", text, text, BridgeTime.arrival())
                    .keyBy("all", _ -> "all", text, text)
                    .sink("out", text);
        }
    }

    @Test
    void aLaterStageSeesAPartitionInTheOrderOfItsOffsets() {
        assertThat(outputWith(4, false)).hasSize(400).isSorted();
    }

    @Test
    void alsoIfTheBridgeHasSeveralFerries() {
        assertThat(outputWith(16, false)).hasSize(400).isSorted();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 16})
    void alsoIfFerriesEndWithSomeOfTheirCopiesUnderWay(int lanes) {
        assertThat(outputWith(lanes, true)).hasSize(400).isSorted();
    }

    @Test
    void alsoIfTheClockOfOneLanesBrokerIsAnHourBehind() {
        assertThat(outputWith(4, false, 3_600_000)).hasSize(400).isSorted();
    }

    private static List<Integer> outputWith(int lanes, boolean kills) {
        return outputWith(lanes, kills, 0);
    }

    private static List<Integer> outputWith(int lanes, boolean kills, long behindMs) {
        JobSpec spec = new JobSpec(lanes, lanes, 1, 1, "secret", Map.of("in", List.of(0L, 0L)));
        Layout layout = new Layout(Flow.graphOf(new Regrouping("job"), Map.of()), spec);
        World world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
        SimPartition in = world.brokers().partition(new Partition("in", 0));
        var _ = world.brokers().partition(new Partition("in", 1));
        Cluster cluster = new Cluster(world);
        if (behindMs > 0) {
            world.scheduler().runFor(10 * SECOND);
            world.brokers().partition(new Partition("job.bridge.in", 1)).setClock(trueMs -> trueMs - behindMs);
            world.scheduler().runFor(2 * SECOND);
        }
        for (int i = 0; i < 400; i++) {
            byte[] number = Integer.toString(i).getBytes(UTF_8);
            in.produce(new Stored.Payload(number, number, Map.of()));
            if (kills && i % 100 == 99) {
                killAtFirstCopy(world, cluster, lanes);
            }
            world.scheduler().runFor(i % 10 == 9 ? 200 * MS : 0);
        }
        world.scheduler().runFor(5 * SECOND);
        cluster.nodes().forEach(Node::kill);
        return world.brokers().partition(new Partition("out", 0)).records().stream()
                .map(record -> Integer.valueOf(
                        new String(requireNonNull(record.payload().value()), UTF_8)))
                .toList();
    }

    private static void killAtFirstCopy(World world, Cluster cluster, int lanes) {
        LongSupplier copies = () -> IntStream.range(0, lanes)
                .mapToObj(lane -> world.brokers().partition(new Partition("job.bridge.in", lane)))
                .flatMap(lane -> lane.records().stream())
                .filter(record -> record.payload().key() != null)
                .count();
        for (long before = copies.getAsLong(); copies.getAsLong() == before; ) {
            world.scheduler().runFor(MS / 20);
        }
        cluster.workers().forEach(Node::kill);
        cluster.workers().forEach(Node::start);
        world.scheduler().runFor(15 * SECOND);
    }
}
