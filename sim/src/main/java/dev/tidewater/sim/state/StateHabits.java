package dev.tidewater.sim.state;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.sim.world.Dice;

/// How slow and how short of memory the simulated state is.
///
/// @param real whether the production backend runs, and not the model, to which the last three belong
/// @param storeNs the longest time for one request to the store
/// @param coldShare of the reads of unchanged cells that miss memory although the file is on the disk
/// @param mergeAtFiles how many files a bin has when its next checkpoint rewrites them as one
/// @param flushEvery after how many writes input has to wait for a flush
public record StateHabits(boolean real, long storeNs, double coldShare, int mergeAtFiles, int flushEvery) {
    public static final StateHabits BRISK = new StateHabits(false, 5 * MS, 0, 4, Integer.MAX_VALUE);

    public static StateHabits draw(Dice dice) {
        return new StateHabits(
                dice.chance(0.2),
                dice.scale(2 * MS, 200 * MS),
                dice.oneOf(0, 0, 2, 30) / 100.0,
                dice.oneOf(1, 3, 8, 100),
                dice.oneOf(10, 200, Integer.MAX_VALUE));
    }
}
