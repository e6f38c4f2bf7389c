package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/// Finds the ends of a partition's holes at the offsets whose loss an earlier release has accepted. That release
/// recorded no ranges, so the offsets would excuse any later or larger hole there.
record BareOffsets(Remains remains, Partition partition, List<Long> offsets) {
    /// Returns whether it is over. If the partition cannot be asked, it ends without a result.
    boolean advance(Consumer<List<Offsets>> onFound) {
        try {
            List<Offsets> holes = remains.workOut(left -> offsets.stream()
                    .map(offset -> left.holeAround(partition, offset))
                    .toList());
            if (holes != null) {
                onFound.accept(holes);
            }
            return holes != null;
        } catch (CompletionException _) {
            return true;
        }
    }
}
