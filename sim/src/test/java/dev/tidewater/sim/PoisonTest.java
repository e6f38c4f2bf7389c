package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Jobs that some inputs break, under all the simulator's faults, moves and invariants.
class PoisonTest {
    private static final long SEEDS = 10;

    @Test
    void eventsTimersAndExchangeRecordsAreRejectedAlikeOnEveryReplay() {
        List<String> decisions = new ArrayList<>();
        for (long seed = 0; seed < SEEDS; seed++) {
            Simulation simulation = new Simulation(PoisonedScenario.of(Scenario.draw(seed)), null);
            assertThatNoException().as("seed %d", seed).isThrownBy(simulation::run);
            simulation.world().brokers().partitions().stream()
                    .filter(partition -> partition.name().topic().endsWith(".ledger"))
                    .flatMap(partition -> partition.records().stream())
                    .map(record -> new String(record.payload().value(), UTF_8))
                    .filter(json -> json.startsWith("{\"type\":\"Rejected\""))
                    .forEach(decisions::add);
        }
        for (String kind : List.of("\"offset ", "\"the timer ", "\"a record of ", "near a limit")) {
            assertThat(decisions.stream().filter(json -> json.contains(kind)).count())
                    .as(kind)
                    .isGreaterThan(10);
        }
        assertThat(decisions).anyMatch(json -> json.contains("hangs everywhere"));
    }
}
