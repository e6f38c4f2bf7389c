package dev.tidewater.sim.workload;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.sim.world.Dice;

/// Says which runs divide their bins into strands: those of any kind whose seed has an 8 in the place of millions.
public final class Strands {
    public static final long FIRST_SEED = 8_000_000;

    private Strands() {}

    public static boolean areIn(long seed) {
        return seed / 1_000_000 % 10 == FIRST_SEED / 1_000_000;
    }

    /// The spec that the seed's run has in place of one that it has drawn. Only a new job can have strands.
    public static JobSpec of(JobSpec drawn, long seed) {
        return areIn(seed) && drawn.format() == Formats.NEWEST
                ? drawn.withStrands(drawn.bins() * new Dice(seed).oneOf(2, 3, 16))
                : drawn;
    }
}
