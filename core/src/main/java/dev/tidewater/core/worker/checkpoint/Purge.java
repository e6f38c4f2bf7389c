package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Erasing;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.holding.Holding;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// What one checkpoint does to rid the store of erased keys. Small runs of a lane's bins share files there, so once a
/// bin has compacted its own, every bin of the lane has to leave those files before they can be deleted.
final class Purge {
    /// Further bins are left to later checkpoints, so that none takes much longer than usual.
    private static final long MOST_REPACKED_BYTES = 1L << 30;

    final List<StateBackend.Capture> captures = new ArrayList<>();

    /// What each copy will have purged.
    private final Map<Erasing, Integer> purged = new LinkedHashMap<>();

    /// Captures the bins.
    Purge(List<Holding> holdings) {
        long bytes = 0;
        for (Holding holding : holdings) {
            Holding.Copy copy = requireNonNull(holding.copy());
            boolean repacks = isOwedBy(copy) && bytes < MOST_REPACKED_BYTES && !copy.bin.erasing.hasTraces();
            bytes += repacks ? copy.bin.cells().sizeBytes() : 0;
            captures.add(repacks ? holding.capture().repacked() : holding.capture());
            Erasing progress = copy.bin.erasing;
            purged.put(progress, repacks ? progress.erasedThrough() : progress.purgedThrough());
        }
    }

    static boolean isOwedBy(Holding.Copy copy) {
        return copy.bin.erasing.purgedThrough() < copy.bin.erasing.erasedThrough();
    }

    /// See [dev.tidewater.core.ledger.Checkpoint#purgedThrough].
    int through() {
        return purged.values().stream().min(Integer::compare).orElse(0);
    }

    void onStored() {
        purged.forEach(Erasing::onPurged);
    }
}
