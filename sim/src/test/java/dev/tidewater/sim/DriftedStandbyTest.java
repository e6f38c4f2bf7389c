package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.sim.cluster.Setup;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Each copy of a bin gives a key another token, and the owner dies after a checkpoint of an idle lane.
class DriftedStandbyTest {
    private static final int KEYS = 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void noKeyGoesOnWithAnotherTokenThanWasSent(int secondsAfterCheckpoint) {
        AtomicInteger tokens = new AtomicInteger();
        try (Scene scene = new Scene(
                Setup.standard(2, 1).withStandbys(1),
                1,
                token -> token.isEmpty() ? "t" + tokens.incrementAndGet() : token)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(15);
            IntStream.range(0, KEYS).forEach(key -> scene.send("k" + key, "k" + key));
            long end = scene.source.end();
            scene.await(() -> ledger.all().stream()
                    .allMatch(bin -> ledger.status(bin).current().offset() >= end));
            scene.pass(secondsAfterCheckpoint);
            assertThat(tokens).as("the standbys have drifted").hasValue(2 * KEYS);

            scene.cluster.workers().getFirst().kill();
            scene.pass(5);
            IntStream.range(0, KEYS).forEach(key -> scene.send("k" + key, "k" + key));
            scene.pass(5);

            assertThat(scene.output().stream().distinct()).hasSize(KEYS);
            assertThat(scene.output().size() == 2 * KEYS
                            || scene.problems().toString().contains("not deterministic"))
                    .as("the bins go on, or say why not")
                    .isTrue();
        }
    }
}
