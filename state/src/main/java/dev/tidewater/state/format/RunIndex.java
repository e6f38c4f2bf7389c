package dev.tidewater.state.format;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.state.memory.Cell;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/// A run's table of blocks and its Bloom filter, used as they are stored.
///
/// ```
/// block count (4)   for each block: first hash (4), end offset (4), checksum (4)   filter buckets (16 each)
/// ```
///
/// Cells with one hash are never spread over two blocks, so a cell takes one read.
public final class RunIndex {
    static final int BLOCK_ENTRY_BYTES = 12;

    private static final int BUCKET_BYTES = 16;
    private static final int CELLS_PER_BUCKET = 8;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /// Where its bytes are. Whatever they hold, only aligned places within its length are asked for.
    public interface Bytes {
        int intAt(int at);
    }

    /// A stretch of the run that is read and checked as one.
    public record Block(int start, int length, int checksum) {
        public boolean verifies(byte[] data) {
            return Checksums.of(data, 0, length) == checksum;
        }
    }

    private static final class OnHeap implements Bytes {
        final byte[] array;

        OnHeap(byte[] array) {
            this.array = array;
        }

        @Override
        public int intAt(int at) {
            return (int) INT.get(array, at);
        }
    }

    private final Bytes bytes;
    private final int length;
    private final int blocks;
    private final int filter;
    private final int buckets;

    private RunIndex(byte[] bytes) {
        this(new OnHeap(bytes), bytes.length, (int) INT.get(bytes, 0));
    }

    private RunIndex(Bytes bytes, int length, int blocks) {
        this.bytes = bytes;
        this.length = length;
        this.blocks = blocks;
        filter = Integer.BYTES + blocks * BLOCK_ENTRY_BYTES;
        buckets = (length - filter) / BUCKET_BYTES;
    }

    static RunIndex build(ByteWriter blockEntries, int[] hashes, int cells) {
        int filterBytes = Math.ceilDiv(cells, CELLS_PER_BUCKET) * BUCKET_BYTES;
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES + blockEntries.length() + filterBytes)
                .putInt(blockEntries.length() / BLOCK_ENTRY_BYTES)
                .put(blockEntries.array(), 0, blockEntries.length())
                .array();
        RunIndex index = new RunIndex(bytes);
        for (int i = 0; i < cells; i++) {
            long mixed = Cell.mix(hashes[i]);
            int at = index.bucket(mixed);
            long more = Cell.mix(mixed);
            WORD.set(bytes, at, (long) WORD.get(bytes, at) | bits(more));
            WORD.set(bytes, at + 8, (long) WORD.get(bytes, at + 8) | bits(more >>> 24));
        }
        return index;
    }

    /// Returns null unless the bytes are the index that `info` describes.
    public static @Nullable RunIndex parse(byte[] bytes, RunInfo info) {
        if (bytes.length < Integer.BYTES || Checksums.of(bytes) != info.indexChecksum()) {
            return null;
        }
        RunIndex index = new RunIndex(bytes);
        if (index.blocks < 1 || index.blocks > bytes.length / BLOCK_ENTRY_BYTES || index.buckets < 1) {
            return null;
        }
        for (int block = 0; block < index.blocks; block++) {
            if (index.start(block + 1) <= index.start(block)) {
                return null;
            }
        }
        return index.start(index.blocks) == info.indexOffset() ? index : null;
    }

    /// The same index, read from a copy of its bytes.
    public RunIndex in(Bytes copy) {
        return new RunIndex(copy, length, blocks);
    }

    public RunIndex onHeap() {
        return in(new OnHeap(toArray()));
    }

    /// Its stored form, which must not be changed.
    public byte[] toArray() {
        if (bytes instanceof OnHeap onHeap) {
            return onHeap.array;
        }
        byte[] copy = new byte[length];
        for (int at = 0; at + Integer.BYTES <= length; at += Integer.BYTES) {
            INT.set(copy, at, bytes.intAt(at));
        }
        return copy;
    }

    public boolean mayContain(int hash) {
        long mixed = Cell.mix(hash);
        int at = bucket(mixed);
        long more = Cell.mix(mixed);
        return ((bits(more) & ~word(at)) | (bits(more >>> 24) & ~word(at + 8))) == 0;
    }

    private long word(int at) {
        return Long.reverseBytes((long) bytes.intAt(at) << Integer.SIZE | Integer.toUnsignedLong(bytes.intAt(at + 4)));
    }

    public Block blockFor(int hash) {
        int block = blockOf(hash);
        return new Block(start(block), start(block + 1) - start(block), field(block, 2));
    }

    /// The only block that can hold `hash`.
    public int blockOf(long hash) {
        int low = 0;
        int high = blocks - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (field(middle, 0) <= hash) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /// The offset at which a block starts, or the last one ends.
    public int start(int block) {
        return block == 0 ? 0 : field(block - 1, 1);
    }

    /// Whether `data` starts with the blocks from `first` up to but not including `end`.
    public boolean verifies(byte[] data, int first, int end) {
        for (int block = first; block < end; block++) {
            if (Checksums.of(data, start(block) - start(first), start(block + 1) - start(block)) != field(block, 2)) {
                return false;
            }
        }
        return true;
    }

    private int field(int block, int field) {
        return bytes.intAt(Integer.BYTES + block * BLOCK_ENTRY_BYTES + field * Integer.BYTES);
    }

    private int bucket(long mixed) {
        return filter + (int) (((mixed & 0xffffffffL) * buckets) >>> 32) * BUCKET_BYTES;
    }

    private static long bits(long source) {
        return 1L << source | 1L << (source >>> 6) | 1L << (source >>> 12) | 1L << (source >>> 18);
    }
}
