package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Each input that throws an `Error` needs a decision in the ledger. Other bins should not wait for those.
@Tag("slow")
class RepeatedErrorsTest {
    private static String failsFromTheSecondEvent(String before) {
        if (!before.isEmpty()) {
            throw new NoClassDefFoundError("a library is missing");
        }
        return "first";
    }

    @Test
    void oneKeysErrorsHoldUpNoOtherBin() {
        try (Scene scene = new Scene(Setup.standard(1, 1), 1, RepeatedErrorsTest::failsFromTheSecondEvent)) {
            scene.pass(10);
            IntStream.range(0, 3_000).forEach(_ -> scene.send("broken", "bad"));
            IntStream.range(0, 20).forEach(key -> scene.send("key" + key, "good"));
            scene.pass(3);

            assertThat(scene.output())
                    .as("the keys that were answered within three seconds")
                    .contains("good first");

            SimPartition rejects =
                    scene.world.brokers().partitions("job.rejects").getFirst();
            scene.await(() -> rejects.end() >= 2_999);
            scene.send("broken", "bad");
            scene.send("last", "late");
            scene.pass(3);
            assertThat(rejects.records()).hasSize(3_000);
            assertThat(scene.output()).hasSize(22).containsOnlyOnce("bad first", "late first");
        }
    }
}
