package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.UnreplayedOutput;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job is stopped after it has gone back, and its sinks are emptied before it starts again.
class StopInReplayTest {
    private boolean isSick;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSinkIsNeededIfEmptyingItWouldRepeatOutput(boolean isReplayHeldUp) {
        try (Scene scene = new Scene(Setup.standard(2, 1), 1, this::append)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(15);
            scene.send("key", "a");
            scene.pass(10);
            scene.send("key", "b");
            long end = scene.source.end();
            scene.send("key", "lost");
            scene.pass(10);
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            assertThat(scene.output()).contains("b xx");
            isSick = isReplayHeldUp;
            scene.acceptLosses();
            scene.cluster.workers().forEach(WorkerNode::cease);
            scene.pass(10);

            assertThat(ledger.withOpenOutput().isEmpty()).isTrue();
            assertThat(needed(scene, ledger)).isEqualTo(isReplayHeldUp ? List.of(scene.sink.name()) : List.of());

            scene.expireSinks();
            assertThat(needed(scene, ledger)).isEmpty();
            isSick = false;
            scene.cluster.workers().forEach(WorkerNode::start);
            scene.pass(30);
            for (var parked : scene.leader().status().stuck()) {
                scene.await(scene.leader().parkedBins().retry(List.of(parked.id()), null)::isDone);
            }
            scene.pass(30);
            assertThat(Collections.frequency(scene.output(), "b xx")).isEqualTo(isReplayHeldUp ? 2 : 1);
        }
    }

    private static List<Partition> needed(Scene scene, LaneLedger ledger) {
        Log log =
                scene.world.brokers().connect(new Machine("operator", scene.world.scheduler(), new Dice(1)).newActor());
        return new UnreplayedOutput(log, scene::await, scene.world.layout(), new LaneId(0, 0), ledger).sinks();
    }

    private String append(String before) {
        if (isSick && before.equals("x") && Guard.ofThisThread().giveUp(new Hang("it waits", ""))) {
            throw new OutOfMemoryError("Metaspace"); // It stands in for the end of the process.
        }
        return before + "x";
    }
}
