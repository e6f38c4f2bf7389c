package dev.tidewater.core.worker.checkpoint;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.BinChanges;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/// The bins of which a new mark, or a new checkpoint, might say more than the last did. In an idle lane there are none.
final class Unrecorded {
    private final Cursors cursors;
    private final int binsPerLane;
    private final BitSet bins;
    private Map<Cursor, Long> positions = Map.of();

    Unrecorded(Cursors cursors, BinChanges changes, int binsPerLane) {
        this.cursors = cursors;
        this.binsPerLane = binsPerLane;
        this.bins = changes.watch(BinChanges.Kind.HOLDING, BinChanges.Kind.LEDGER);
    }

    /// Takes in what the cursors have done since the last call.
    void update() {
        Map<Cursor, Long> settled = new HashMap<>();
        for (Cursor cursor : cursors.all()) {
            if (cursor.isSettled()) {
                settled.put(cursor, cursor.position());
            }
            boolean hasRested = cursor.isSettled() && cursor.position() == positions.getOrDefault(cursor, -1L);
            if (!hasRested && !cursor.sending().isEmpty()) {
                addAll();
            }
        }
        positions = settled;
    }

    void addAll() {
        bins.set(0, binsPerLane);
    }

    /// For a bin that has been found to have nothing new.
    void remove(int bin) {
        bins.clear(bin);
    }

    /// Those that a cursor sends for.
    BinSet of(Cursor cursor) {
        return BinSet.copyOf(bins).intersect(cursor.sending());
    }
}
