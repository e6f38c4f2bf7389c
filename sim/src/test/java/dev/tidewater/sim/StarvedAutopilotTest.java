package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Three workers, whose events would take a tenth of their time. Each gets between a quarter and a twelfth of a core,
/// and that changes every few seconds.
class StarvedAutopilotTest {
    private final LoadedScene scene =
            new LoadedScene(Setup.standard(3, 1), 3, 48, new Load(Extra.NOTHING, 600, 150, 2 * MS, 0));
    private final Dice dice = new Dice(1);

    @BeforeEach
    void starve() {
        scene.feed(20, 50);
        scene.cluster.workers().forEach(worker -> starve(worker.machine()));
        scene.feed(10);
        var _ = scene.leader().autopilot(true);
    }

    private void starve(Machine machine) {
        Runnable cure = machine.throttle(5 * MS * dice.between(4, 12));
        scene.scheduler.after(dice.between(2_000, 8_000) * MS, () -> {
            cure.run();
            starve(machine);
        });
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void anEvenLoadMovesNothing() {
        scene.feed(70);
        assertThat(plans()).isEmpty();
    }

    @Test
    void aWorkerThatHasFarMoreToDoIsStillRelieved() {
        scene.scheduler.every(Scheduler.SECOND / 60, () -> scene.send("hot"));
        scene.feed(15, 45);
        assertThat(plans()).isNotEmpty();
    }

    private List<PlanView> plans() {
        return scene.leader().plans().stream()
                .filter(plan -> plan.kind() == Plan.Kind.AUTOPILOT)
                .toList();
    }
}
