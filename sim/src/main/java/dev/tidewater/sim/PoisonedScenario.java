package dev.tidewater.sim;

import dev.tidewater.sim.workload.Poison;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;

/// Gives a scenario a job that some inputs break. That delays handoffs, so a run without faults stays as it is.
final class PoisonedScenario {
    private PoisonedScenario() {}

    static Scenario of(Scenario any) {
        if (any.faults().isEmpty()
                || !(any.workload() instanceof Traffic traffic)
                || Poison.isIn(traffic.layout().graph())) {
            return any;
        }
        Traffic poisoned = Poison.add(traffic, new Dice(~any.seed()).split());
        return new Scenario(any.seed(), any.setup(), poisoned, any.faults(), any.operated(), any.durationNs());
    }
}
