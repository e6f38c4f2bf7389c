package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Setup;
import java.util.List;
import java.util.Map;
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
        assertThat(secondsToAccept(6)).isLessThan(2 * secondsToAccept(1));
    }

    /// A fetch brings three records, and takes some ten milliseconds.
    private static double secondsToAccept(int lanes) {
        Setup usual = Setup.standard(1, 1).withStandbys(0).withInputRetention(3_600_000);
        Setup slow = new Setup(1, 1, 1, usual.worker(), usual.coordinator(), usual.state(), 5_000, 3);
        JobSpec spec = new JobSpec(lanes, lanes, 1, 1, "secret", Map.of("in", List.of(0L)));
        try (Scene scene = new Scene(slow, new Layout(Flow.graphOf(new Copying("job"), Map.of()), spec))) {
            scene.send("key", "kept");
            scene.pass(10);
            scene.send("key", "lost");
            scene.pass(60);
            scene.world.brokers().goBack(scene.source, 1);
            scene.pass(10);
            scene.send("key", "new");

            long startNs = scene.world.scheduler().nowNs();
            var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
            scene.await(accepted::isDone);
            assertThat(accepted.join()).hasSize(1);
            return (scene.world.scheduler().nowNs() - startNs) / (double) SECOND;
        }
    }
}
