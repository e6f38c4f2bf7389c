package dev.tidewater.sim.workload;

import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.world.Dice;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// Has a few of the workers' calls hang: some wherever they run, and some once, by the fault of a machine.
public final class Hangs {
    /// In the reason of a hang for which no input may be rejected.
    public static final String OF_MACHINE = "a machine was stuck";

    /// Of the simulator's thread, for which a retry runs on another.
    private final Guard guard = Guard.ofThisThread();

    private final Dice dice;
    private final Set<Double> seen = new HashSet<>();
    private final Set<Long> timesOfMachineHangs = new HashSet<>();
    private final Map<Double, Hang> lasting = new HashMap<>();
    /// Each costs a few restarts.
    private int left;

    Hangs(Dice dice) {
        this.dice = dice;
        this.left = dice.oneOf(0, 1, 3);
    }

    boolean mayStrike() {
        return left > 0 || !lasting.isEmpty();
    }

    /// @param call stands for an input, or for a rehearsal of it
    void strike(double call, long timeMs) {
        Hang hang = lasting.get(call);
        // One that has succeeded before may have sent output, and could then neither be rejected nor get through.
        if (seen.add(call) && left > 0 && dice.chance(0.01)) {
            // One input may make several calls. If its second try hangs too, it is rightly skipped.
            boolean isOfMachine = dice.chance(0.4) && timesOfMachineHangs.add(timeMs);
            String why = isOfMachine ? OF_MACHINE : "it hangs everywhere";
            hang = new Hang(why, "");
            left--;
            if (!isOfMachine) {
                lasting.put(call, hang);
            }
        }
        if (hang != null && guard.giveUp(hang)) {
            // The simulator's one thread has to go on. A failure of the machine leaves the input undecided.
            throw new OutOfMemoryError("Metaspace");
        }
        lasting.remove(call);
    }
}
