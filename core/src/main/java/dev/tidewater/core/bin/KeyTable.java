package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import java.util.function.IntFunction;

/// Finds where a key's timers start among sorted ones. Every event that passes a crowd looks for its key there, and
/// a binary search would miss the processor's cache twice for each halving.
final class KeyTable {
    static final int MOST_TIMERS = (1 << 16) - 1;

    private static final int PLACE_BITS = MOST_TIMERS;

    /// Each is 0, or some bits of a key's hash above one more than the place of its first timer.
    private final int[] slots;

    private final IntFunction<Slice> timers;

    KeyTable(IntFunction<Slice> timers, int count) {
        this.timers = timers;
        slots = new int[4 * Integer.highestOneBit(count)];
        for (int place = 0; place < count; place++) {
            Slice timer = timers.apply(place);
            if (place == 0 || !Entries.haveSameKey(timers.apply(place - 1), timer)) {
                int hash = Entries.hashOfTimer(timer);
                int slot = firstSlot(hash);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = (hash & ~PLACE_BITS) | (place + 1);
            }
        }
    }

    /// The place of the first timer that starts with `prefix`, or -1.
    int find(Slice prefix) {
        int hash = Entries.hashOfPrefix(prefix);
        for (int slot = firstSlot(hash); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int place = (slots[slot] & PLACE_BITS) - 1;
            if (((slots[slot] ^ hash) & ~PLACE_BITS) == 0 && Entries.startsWith(timers.apply(place), prefix)) {
                return place;
            }
        }
        return -1;
    }

    private int firstSlot(int hash) {
        return hash & (slots.length - 1);
    }
}
