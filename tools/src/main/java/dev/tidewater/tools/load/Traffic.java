package dev.tidewater.tools.load;

import java.util.EnumSet;
import java.util.Set;

/// What a simulated fleet sends. Each lane's events follow from these values alone, however the lanes are spread
/// over threads and machines.
///
/// @param cells the map cells that each vehicle knows at first; each is about 1 KiB of the job's state
public record Traffic(long seed, int vehicles, int fleets, int cells, Set<Shape> shapes) {
    /// A codebook's prototypes and counters, without any engine's overhead.
    public static final int CELL_BYTES = 1040;

    public Traffic {
        if (vehicles < 1 || fleets < 1 || cells < 1) {
            throw new IllegalArgumentException("need at least one vehicle, fleet and cell");
        }
        EnumSet<Shape> copy = EnumSet.noneOf(Shape.class);
        copy.addAll(shapes);
        shapes = copy;
    }

    /// The cells for each vehicle that come nearest to this much state in all.
    public static int cellsFor(long stateBytes, int vehicles) {
        return Math.toIntExact(Math.max(1, Math.round((double) stateBytes / vehicles / CELL_BYTES)));
    }

    public boolean has(Shape shape) {
        return shapes.contains(shape);
    }
}
