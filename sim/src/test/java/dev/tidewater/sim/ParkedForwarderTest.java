package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.guard.Guard;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A key's second event hangs, in a source of two lanes with the default partitioning.
class ParkedForwarderTest {
    private final Guard guard = Guard.ofThisThread();

    @Test
    void otherBinsGoOnWhileAnOrdinaryBinIsParked() {
        demandAnswerWhileParked(1, 0);
    }

    @Test
    @KnownBug(id = "engine-4", failsWith = "another bin's answer")
    void alsoWhileALanesFirstBinIs() {
        demandAnswerWhileParked(0, 1);
    }

    private void demandAnswerWhileParked(int parkedBin, int otherBin) {
        try (Scene scene = new Scene(Setup.standard(1, 1), 2, this::count)) {
            scene.pass(5);
            scene.send(keyIn(scene, parkedBin), "first");
            scene.send(keyIn(scene, parkedBin), "second");
            scene.await(() -> scene.leader().status().stuck().stream()
                    .anyMatch(input -> input.state() == StuckView.State.PARKED));
            scene.send(keyIn(scene, otherBin), "other");
            scene.pass(60);

            assertThat(scene.output())
                    .as("another bin's answer, with %s", scene.problems())
                    .contains("other 1");
        }
    }

    private String count(String before) {
        if (before.equals("1") && guard.giveUp(new Hang("it waits", ""))) {
            throw new OutOfMemoryError("Metaspace"); // This stands in for the end of the process.
        }
        return Scene.count(before);
    }

    private static String keyIn(Scene scene, int bin) {
        Stage stage = scene.world.layout().stage(0);
        return IntStream.range(0, 100)
                .mapToObj(number -> "key-" + number)
                .filter(key -> {
                    int hash = KeyHash.of(key.getBytes(UTF_8), 0, key.length());
                    return stage.laneOf(hash) == 0 && stage.binOf(hash) == bin;
                })
                .findFirst()
                .orElseThrow();
    }
}
