package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.world.Machine;
import org.junit.jupiter.api.Test;

class SpareCoordinatorTest {
    @Test
    void oneThatIsCutFromKafkaIsAProblemInTheStatus() {
        try (Scene scene = new Scene(Setup.standard(2, 1))) {
            scene.pass(30);
            assertThat(scene.problems()).isEmpty();
            Machine spare = scene.cluster.coordinators().stream()
                    .filter(node -> !scene.cluster.leaders().contains(node))
                    .findFirst()
                    .orElseThrow()
                    .machine();

            Runnable heal = scene.world.network().cut((from, to) -> from.equals(spare) && !(to instanceof Machine));
            scene.pass(60);

            assertThat(scene.problems())
                    .containsExactly("Kafka does not answer the spare coordinator %s, so it cannot take over"
                            .formatted(spare.name()));

            heal.run();
            scene.pass(10);

            assertThat(scene.problems()).isEmpty();
        }
    }
}
