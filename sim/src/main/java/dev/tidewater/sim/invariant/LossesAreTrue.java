package dev.tidewater.sim.invariant;

import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.sim.cluster.World;

/// No loss is recorded unless the partition has really lost that landmark, and none is found again once accepted.
public final class LossesAreTrue implements Invariant {
    private final World world;

    private LossesAreTrue(World world) {
        this.world = world;
    }

    /// Watches for the rest of the run. No run has more than one accident.
    public static void watch(World world) {
        world.logbook().observe(new LossesAreTrue(world)::onEntry);
    }

    private void onEntry(Logbook.Entry entry) {
        if (entry instanceof Logbook.Found(int acceptances, long _, Sighting lost)) {
            if (!world.brokers().partition(lost.partition()).hasLost(lost.landmark())) {
                throw broken("a false alarm: " + entry);
            }
            if (acceptances > 0) {
                throw broken("the acceptance did not cover " + entry);
            }
        }
    }
}
