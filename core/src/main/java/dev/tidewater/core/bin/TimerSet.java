package dev.tidewater.core.bin;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import java.util.Arrays;

/// Tells whether a timer is among those on a [Shelf].
final class TimerSet {
    /// On average, since its arrays grow by doubling.
    static final int BYTES_PER_TIMER = 30;

    private final Shelf shelf;
    private final HashChains chains = new HashChains();
    private long[] places = new long[Moment.CROWDED_ENTRIES];

    TimerSet(Shelf shelf) {
        this.shelf = shelf;
    }

    void add(long place) {
        if (chains.size() == places.length) {
            places = Arrays.copyOf(places, 2 * places.length);
        }
        places[chains.size()] = place;
        chains.add(hashOf(shelf.entry(place)));
    }

    boolean contains(Slice timer) {
        for (int i = chains.last(hashOf(timer)); i != HashChains.NONE; i = chains.before(i)) {
            if (Entries.compare(shelf.entry(places[i]), timer) == 0) {
                return true;
            }
        }
        return false;
    }

    private static int hashOf(Slice timer) {
        return KeyHash.of(timer.array(), timer.offset(), timer.length());
    }
}
