package dev.tidewater.state.memory;

import java.util.Arrays;

/// The index entries of the cells that a bin has changed in one epoch. It grows in chunks, never by a large copy.
public final class Changes {
    private static final int CHUNK_BITS = 12;
    private static final int CHUNK = 1 << CHUNK_BITS;

    private long[][] chunks = {new long[8]};
    private int count;
    /// The memory that the cells take.
    public long bytes;

    public int count() {
        return count;
    }

    /// Returns the entry's place.
    public int add(long entry) {
        int chunk = count >>> CHUNK_BITS;
        if (chunk == chunks.length) {
            chunks = Arrays.copyOf(chunks, chunk + 1);
            chunks[chunk] = new long[CHUNK];
        } else if (chunk == 0 && count == chunks[0].length) {
            chunks[0] = Arrays.copyOf(chunks[0], count * 2);
        }
        set(count, entry);
        return count++;
    }

    public void set(int place, long entry) {
        chunks[place >>> CHUNK_BITS][place & (CHUNK - 1)] = entry;
    }

    /// Moves the last entry to `place`, and returns it.
    public long remove(int place) {
        count--;
        long last = chunks[count >>> CHUNK_BITS][count & (CHUNK - 1)];
        set(place, last);
        return last;
    }

    /// The entries in the order of their hashes.
    public long[] sorted() {
        long[] entries = new long[count];
        for (int at = 0; at < count; at += CHUNK) {
            System.arraycopy(chunks[at >>> CHUNK_BITS], 0, entries, at, Math.min(CHUNK, count - at));
        }
        Arrays.sort(entries);
        return entries;
    }
}
