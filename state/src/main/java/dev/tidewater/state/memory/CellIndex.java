package dev.tidewater.state.memory;

import dev.tidewater.core.log.Slice;
import java.util.Arrays;

/// Finds one writer's cells by hash: open addressing within pages, and a directory that picks the page by the
/// hash's top bits. A page that fills up is split alone, so growing never takes more than some microseconds.
///
/// A slot holds an *entry*: the hash in its high half and a [Pages] reference in its low half, or 0.
public final class CellIndex {
    private static final int SLOTS = Memory.PAGE_BYTES / Long.BYTES;
    private static final int MASK = SLOTS - 1;
    private static final int MAX_ENTRIES = SLOTS * 5 / 8;

    private static final class Segment {
        final long address;
        final int depth;
        int entries;

        Segment(long address, int depth) {
            this.address = address;
            this.depth = depth;
            Memory.ALL.asSlice(address, Memory.PAGE_BYTES).fill((byte) 0);
        }
    }

    private final Memory.Account memory;
    private final Pages pages;
    private Segment[] directory;
    /// The directory's addresses again, which saves a lookup one cache miss.
    private long[] addresses;
    private int depth;

    public CellIndex(Memory.Account memory, Pages pages) {
        this.memory = memory;
        this.pages = pages;
        directory = new Segment[] {new Segment(memory.take(Memory.PAGE_BYTES), 0)};
        addresses = new long[] {directory[0].address};
    }

    public static long entry(int hash, int reference) {
        return (long) hash << 32 | Integer.toUnsignedLong(reference);
    }

    public static int hashOf(long entry) {
        return (int) (entry >> 32);
    }

    /// The cell's reference, or 0.
    public int find(int hash, int bin, Slice key) {
        long segment = addresses[segmentOf(hash)];
        for (int slot = hash; ; slot++) {
            long entry = get(segment, slot);
            if (entry == 0
                    || (hashOf(entry) == hash
                            && Cell.matches(
                                    pages.address((int) entry), bin, key.array(), key.offset(), key.length()))) {
                return (int) entry;
            }
        }
    }

    public void add(int hash, int reference) {
        while (directory[segmentOf(hash)].entries >= MAX_ENTRIES) {
            split(hash);
        }
        insert(entry(hash, reference));
    }

    public void replace(int hash, int old, int reference) {
        long segment = addresses[segmentOf(hash)];
        set(segment, slotOf(segment, entry(hash, old)), entry(hash, reference));
    }

    /// Closes the gap by moving later entries back, since a search stops at the first empty slot.
    public void remove(int hash, int reference) {
        Segment segment = directory[segmentOf(hash)];
        int gap = slotOf(segment.address, entry(hash, reference));
        for (int slot = gap + 1; get(segment.address, slot) != 0; slot++) {
            long entry = get(segment.address, slot);
            if (((slot - hashOf(entry)) & MASK) >= ((slot - gap) & MASK)) {
                set(segment.address, gap, entry);
                gap = slot;
            }
        }
        set(segment.address, gap, 0);
        segment.entries--;
    }

    public void close() {
        Arrays.stream(addresses).distinct().forEach(address -> memory.give(address, Memory.PAGE_BYTES));
    }

    private void insert(long entry) {
        Segment segment = directory[segmentOf(hashOf(entry))];
        int slot = hashOf(entry);
        while (get(segment.address, slot) != 0) {
            slot++;
        }
        set(segment.address, slot, entry);
        segment.entries++;
    }

    private void split(int hash) {
        Segment full = directory[segmentOf(hash)];
        if (full.depth == depth) {
            doubleDirectory();
        }
        int half = 1 << (depth - full.depth - 1);
        int first = segmentOf(hash) & -(2 * half);
        for (int from = first; from <= first + half; from += half) {
            Segment segment = new Segment(memory.take(Memory.PAGE_BYTES), full.depth + 1);
            Arrays.fill(directory, from, from + half, segment);
            Arrays.fill(addresses, from, from + half, segment.address);
        }
        for (int slot = 0; slot < SLOTS; slot++) {
            long entry = get(full.address, slot);
            if (entry != 0) {
                insert(entry);
            }
        }
        memory.give(full.address, Memory.PAGE_BYTES);
    }

    private void doubleDirectory() {
        Segment[] old = directory;
        directory = new Segment[old.length * 2];
        addresses = new long[directory.length];
        Arrays.setAll(directory, i -> old[i / 2]);
        Arrays.setAll(addresses, i -> directory[i].address);
        depth++;
    }

    private int segmentOf(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (32 - depth));
    }

    private static int slotOf(long segment, long entry) {
        for (int slot = hashOf(entry); ; slot++) {
            long found = get(segment, slot);
            if (found == entry) {
                return slot;
            }
            if (found == 0) {
                throw new AssertionError("a live cell is not in the index");
            }
        }
    }

    private static long get(long segment, int slot) {
        return Native.getLong(segment + (long) (slot & MASK) * Long.BYTES);
    }

    private static void set(long segment, int slot, long entry) {
        Native.putLong(segment + (long) (slot & MASK) * Long.BYTES, entry);
    }
}
