package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Test;

class SpareCoordinatorTest {
    @Test
    @KnownBug(id = "helm-2", failsWith = "the leader's problems")
    void oneThatIsCutFromKafkaIsAProblemInTheStatus() {
        try (Scene scene = new Scene(Setup.standard(2, 1))) {
            scene.pass(30);
            assertThat(scene.problems()).isEmpty();
            Machine spare = scene.cluster.coordinators().stream()
                    .filter(node -> !scene.cluster.leaders().contains(node))
                    .findFirst()
                    .orElseThrow()
                    .machine();

            var _ = scene.world.network().cut((from, to) -> from.equals(spare) && !(to instanceof Machine));
            scene.pass(60);

            assertThat(scene.problems()).as("the leader's problems").isNotEmpty();
        }
    }
}
