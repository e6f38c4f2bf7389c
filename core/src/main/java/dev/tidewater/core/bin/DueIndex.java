package dev.tidewater.core.bin;

import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/// Narrows down which of an agenda's due moments may hold a key's timers.
///
/// While a crowded moment is worked off, hundreds of sparse ones fall due behind it. If each event searched them all,
/// events would slow the timers, and more moments would pile up.
final class DueIndex {
    static final int CROWDED_ENTRIES = 16;

    private final NavigableMap<Long, Moment> moments;
    private final NavigableMap<Long, Moment> crowded = new TreeMap<>();
    /// The entries of the other moments. Some may have been applied since.
    private final TreeSet<byte[]> sparse = new TreeSet<>(Arrays::compareUnsigned);

    private long throughTurn = Long.MIN_VALUE;

    /// `moments` are by [Turn].
    DueIndex(NavigableMap<Long, Moment> moments) {
        this.moments = moments;
    }

    /// It must be dropped if an entry is added at or before this turn.
    long throughTurn() {
        return throughTurn;
    }

    /// In order, the moments up to `turn`, or at least those with an entry that starts with `prefix`.
    Collection<Moment> candidates(long turn, byte[] prefix) {
        if (turn > throughTurn) {
            moments.subMap(throughTurn, false, turn, true).forEach(this::add);
            throughTurn = turn;
        }
        byte[] nearest = sparse.ceiling(prefix);
        boolean isInSparse = nearest != null && Entries.startsWith(nearest, prefix);
        return (isInSparse ? moments : crowded).headMap(turn, true).values();
    }

    private void add(long turn, Moment moment) {
        if (moment.size() >= CROWDED_ENTRIES) {
            crowded.put(turn, moment);
        } else {
            sparse.addAll(moment.rest());
        }
    }
}
