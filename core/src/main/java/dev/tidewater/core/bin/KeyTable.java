package dev.tidewater.core.bin;

/// Finds a key's timer on a [Shelf] by the key's hash. Every event that passes a crowd looks for its key there, and a
/// binary search would miss the processor's cache twice for each halving.
final class KeyTable {
    /// No timer has this hash.
    static final long NONE = -1;
    /// More than one has, so they have to be searched for.
    static final long SEVERAL = -2;

    private static final int TAG_BITS = Long.SIZE - Shelf.PLACE_BITS;
    private static final long PLACE_MASK = (1L << Shelf.PLACE_BITS) - 1;

    /// Each is 0, or a tag from a key's hash above 3 more than a place or [#SEVERAL]. At most half are in use.
    private long[] slots;

    private int used;

    KeyTable(int expectedTimers) {
        slots = new long[expectedTimers * 2 + expectedTimers / 4 + 2];
    }

    void add(int keyHash, long place) {
        if (2 * (used + 1) > slots.length) {
            grow();
        }
        long tag = tagOf(keyHash);
        int slot = slotOf(tag);
        boolean isFirst = slots[slot] == 0;
        used += isFirst ? 1 : 0;
        slots[slot] = tag << Shelf.PLACE_BITS | ((isFirst ? place : SEVERAL) + 3);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long each : old) {
            if (each != 0) {
                slots[slotOf(each >>> Shelf.PLACE_BITS)] = each;
            }
        }
    }

    /// The place of the only timer that may be this key's, or [#NONE], or [#SEVERAL].
    long find(int keyHash) {
        long found = slots[slotOf(tagOf(keyHash))];
        return found == 0 ? NONE : (found & PLACE_MASK) - 3;
    }

    /// Loads where [#find] will look into the processor's cache. The result means nothing.
    long touch(int keyHash) {
        return slots[firstSlotOf(tagOf(keyHash))];
    }

    /// The slot that has the tag, or else the free one that would.
    private int slotOf(long tag) {
        int slot = firstSlotOf(tag);
        while (slots[slot] != 0 && slots[slot] >>> Shelf.PLACE_BITS != tag) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slot;
    }

    private int firstSlotOf(long tag) {
        return (int) ((tag * slots.length) >>> TAG_BITS);
    }

    /// A bin's keys agree in some bits of their hashes, so those are mixed first.
    private static int tagOf(int keyHash) {
        return (keyHash * 0x9e3779b9) >>> (Integer.SIZE - TAG_BITS);
    }
}
