package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Kafka loses input that every restore point rests on.
@Tag("slow")
class LossSinceStartTest {
    @Test
    void aNewJobGoesBackToItsStart() {
        try (Scene scene = new Scene(Setup.standard(2, 1))) {
            scene.send("key", "a");
            long end = scene.source.end();
            scene.send("key", "lost");
            scene.pass(20);
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(15);
            scene.acceptLosses();
            scene.send("key", "b");
            scene.pass(20);

            assertThat(scene.output()).containsExactly("a 1", "lost 2", "b 2");
        }
    }

    @Test
    void anEmptiedSourceDoesNotEraseTheStateOfAJobThatHasTrimmedIt() {
        try (Scene scene = new Scene(Setup.standard(2, 1).withStandbys(0).withInputRetention(10_000))) {
            Janitor.employ(scene.cluster, _ -> {}, 1);
            for (int i = 0; i < 20; i++) {
                scene.send("key", "old");
                scene.pass(10);
            }
            scene.send("key", "new");
            scene.pass(3);
            assertThat(scene.source.start()).isPositive();
            scene.world.brokers().goBack(scene.source, 0);
            scene.pass(15);

            assertThatThrownBy(scene::acceptLosses).hasMessageContaining("no restore point");
        }
    }
}
