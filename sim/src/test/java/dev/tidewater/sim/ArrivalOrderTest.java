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
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
        assertThat(outputWith(4)).hasSize(400).isSorted();
    }

    @Test
    @KnownBug(id = "wire-1", failsWith = "is not sorted")
    void alsoIfTheBridgeHasSeveralFerries() {
        assertThat(outputWith(16)).hasSize(400).isSorted();
    }

    private static List<Integer> outputWith(int lanes) {
        JobSpec spec = new JobSpec(lanes, lanes, 1, 1, "secret", Map.of("in", List.of(0L, 0L)));
        Layout layout = new Layout(Flow.graphOf(new Regrouping("job"), Map.of()), spec);
        World world = World.of(layout, Setup.standard(2, 1), new Scheduler(null), new Dice(1));
        SimPartition in = world.brokers().partition(new Partition("in", 0));
        var _ = world.brokers().partition(new Partition("in", 1));
        Cluster cluster = new Cluster(world);
        for (int i = 0; i < 400; i++) {
            byte[] number = Integer.toString(i).getBytes(UTF_8);
            in.produce(new Stored.Payload(number, number, Map.of()));
            world.scheduler().runFor(i % 10 == 9 ? 200 * MS : 0);
        }
        world.scheduler().runFor(5 * SECOND);
        cluster.nodes().forEach(Node::kill);
        return world.brokers().partition(new Partition("out", 0)).records().stream()
                .map(record -> Integer.valueOf(
                        new String(requireNonNull(record.payload().value()), UTF_8)))
                .toList();
    }
}
