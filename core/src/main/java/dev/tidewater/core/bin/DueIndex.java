package dev.tidewater.core.bin;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/// Narrows down which of an agenda's due moments may hold a key's timers.
///
/// While a crowded moment is worked off, hundreds of sparse ones fall due behind it. If each event searched them all,
/// events would slow the timers, and more moments would pile up.
final class DueIndex {
    private static final int CROWDED_ENTRIES = 16;

    private final NavigableMap<Long, Moment> moments;
    private final NavigableMap<Long, Moment> crowded = new TreeMap<>();
    /// The entries of the other moments. Some may have been applied since.
    private final TreeSet<byte[]> sparse = new TreeSet<>(Arrays::compareUnsigned);

    private long throughMs = -1;

    DueIndex(NavigableMap<Long, Moment> moments) {
        this.moments = moments;
    }

    /// It must be dropped if an entry is added at or before this time.
    long throughMs() {
        return throughMs;
    }

    /// The moments up to `timeMs`, or at least those with an entry that starts with `prefix`.
    Map<Long, Moment> candidates(long timeMs, byte[] prefix) {
        if (timeMs > throughMs) {
            moments.subMap(throughMs, false, timeMs, true).forEach(this::add);
            throughMs = timeMs;
        }
        byte[] nearest = sparse.ceiling(prefix);
        boolean isInSparse = nearest != null && Arrays.mismatch(prefix, nearest) == prefix.length;
        return (isInSparse ? moments : crowded).headMap(timeMs, true);
    }

    private void add(long timeMs, Moment moment) {
        if (moment.rest().size() >= CROWDED_ENTRIES) {
            crowded.put(timeMs, moment);
        } else {
            sparse.addAll(moment.rest());
        }
    }
}
