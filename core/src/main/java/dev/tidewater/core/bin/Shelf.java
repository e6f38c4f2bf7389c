package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// Holds a moment's entries side by side in a few arrays. As objects of their own, each would cost a cache miss
/// whenever it was compared, and the collector would have to trace and move millions of them.
///
/// ```
/// length (4 bytes), note (4), entry
/// ```
/// A *place* is the number of an array and an offset in it. Later entries have greater places, and none ever moves.
final class Shelf {
    /// Enough for more arrays than a heap holds.
    static final int PLACE_BITS = 40;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int NOTE_AT = Integer.BYTES;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int OFFSET_BITS = 15;
    /// A larger entry has an array to itself.
    private static final int LARGEST_CHUNK_BYTES = 1 << OFFSET_BITS;

    private byte[][] chunks;
    private int count;
    private int freeBytes;

    Shelf() {
        this(new byte[1][], 0);
    }

    private Shelf(byte[][] chunks, int count) {
        this.chunks = chunks;
        this.count = count;
    }

    /// Copies an entry in, with a note of 0, and returns its place.
    long add(Slice entry) {
        int size = HEADER_BYTES + entry.length();
        if (size > freeBytes) {
            int grown = count == 0 ? 0 : Math.min(chunks[count - 1].length, LARGEST_CHUNK_BYTES) / 2 * 3;
            chunks = count < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * count);
            freeBytes = Math.max(size, Math.min(grown, LARGEST_CHUNK_BYTES));
            chunks[count++] = new byte[freeBytes];
        }
        byte[] chunk = chunks[count - 1];
        int at = chunk.length - freeBytes;
        INT.set(chunk, at, entry.length());
        System.arraycopy(entry.array(), entry.offset(), chunk, at + HEADER_BYTES, entry.length());
        freeBytes -= size;
        return (long) (count - 1) << OFFSET_BITS | at;
    }

    /// A view that stays valid.
    Slice entry(long place) {
        byte[] chunk = chunkOf(place);
        return new Slice().set(chunk, offsetOf(place) + HEADER_BYTES, (int) INT.get(chunk, offsetOf(place)));
    }

    /// Orders entries by their bytes, and equal ones as they were added.
    int compare(long place, long other) {
        int order = Entries.compare(entry(place), entry(other));
        return order != 0 ? order : Long.compare(place, other);
    }

    int note(long place) {
        return (int) INT.get(chunkOf(place), offsetOf(place) + NOTE_AT);
    }

    void setNote(long place, int note) {
        INT.set(chunkOf(place), offsetOf(place) + NOTE_AT, note);
    }

    /// Lets another thread read the entries that there are now, while this shelf takes more.
    Shelf view() {
        return new Shelf(chunks, count);
    }

    private byte[] chunkOf(long place) {
        return chunks[(int) (place >>> OFFSET_BITS)];
    }

    private static int offsetOf(long place) {
        return (int) place & (LARGEST_CHUNK_BYTES - 1);
    }
}
