package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// After a bridged topic's loss, `accept-loss` reads the lanes' copies since the restore point, while all bins wait.
@Tag("slow")
class SlowSalvageTest {
    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    @Test
    void manyLanesTakeLittleLongerThanOne() {
        assertThat(secondsToAccept(6, 1)).isLessThan(2 * secondsToAccept(1, 1));
    }

    @Test
    @KnownBug(id = "whole-12", failsWith = "the seconds for six partitions")
    void soDoManyPartitions() {
        assertThat(secondsToAccept(1, 6)).as("the seconds for six partitions").isLessThan(2 * secondsToAccept(1, 1));
    }

    /// A fetch brings three records, and takes some ten milliseconds.
    private static double secondsToAccept(int lanes, int partitions) {
        Setup usual = Setup.standard(1, 1).withStandbys(0).withInputRetention(3_600_000);
        Setup slow = new Setup(1, 1, 1, usual.worker(), usual.coordinator(), usual.state(), 5_000, 3);
        JobSpec spec = new JobSpec(lanes, lanes, 1, 1, "secret", Map.of("in", Collections.nCopies(partitions, 0L)));
        try (Scene scene = new Scene(slow, new Layout(Flow.graphOf(new Copying("job"), Map.of()), spec))) {
            List<SimPartition> bridged = IntStream.range(0, partitions)
                    .mapToObj(index -> scene.world.brokers().partition(new Partition("in", index)))
                    .toList();
            send(bridged, "kept");
            scene.pass(10);
            send(bridged, "lost");
            scene.pass(60);
            bridged.forEach(each -> scene.world.brokers().goBack(each, 1));
            scene.pass(10);
            send(bridged, "new");

            long startNs = scene.world.scheduler().nowNs();
            var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
            scene.await(accepted::isDone);
            assertThat(accepted.join()).hasSize(partitions);
            return (scene.world.scheduler().nowNs() - startNs) / (double) SECOND;
        }
    }

    private static void send(List<SimPartition> partitions, String value) {
        partitions.forEach(
                each -> each.produce(new Stored.Payload("key".getBytes(UTF_8), value.getBytes(UTF_8), Map.of())));
    }
}
