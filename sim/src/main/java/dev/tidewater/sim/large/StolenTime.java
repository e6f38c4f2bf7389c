package dev.tidewater.sim.large;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.List;

/// Stops machines as the hosts of shared virtual machines do. Most lose a twentieth of their time, and one in five up
/// to 40%, in stops that grow with that share. The share changes from spell to spell.
public final class StolenTime {
    private static final double USUAL_SHARE = 0.1;
    private static final double WORST_SHARE = 0.4;
    private static final double CROWDED_HOSTS = 0.2;
    /// The longest stop of a machine that loses the worst share.
    private static final long LONGEST_STOP_NS = 80 * MS;

    private final Machine machine;
    private final Dice dice;
    private final double mostShare;
    private double share;

    private StolenTime(Machine machine, Dice dice) {
        this.machine = machine;
        this.dice = dice;
        mostShare = dice.chance(CROWDED_HOSTS) ? WORST_SHARE : USUAL_SHARE;
    }

    public static void begin(List<Machine> machines, Dice dice) {
        for (Machine machine : machines) {
            StolenTime host = new StolenTime(machine, dice.split());
            host.beginSpell();
            host.stop();
        }
    }

    private void beginSpell() {
        share = mostShare * dice.between(20, 100) / 100;
        machine.scheduler().after(dice.between(10, 60) * SECOND, this::beginSpell);
    }

    private void stop() {
        long stopNs = dice.scale(MS, MS + (long) (LONGEST_STOP_NS * share / WORST_SHARE));
        long runNs = (long) (stopNs * (1 - share) / share);
        machine.pause();
        machine.scheduler().after(stopNs, machine::resume);
        machine.scheduler().after(stopNs + runNs, this::stop);
    }
}
