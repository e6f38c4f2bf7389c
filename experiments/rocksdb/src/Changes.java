package dev.tidewater.state.rocks;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Changed cells on the heap, which RocksDB does not have yet.
final class Changes {
    private static final int CELL_OVERHEAD_BYTES = 128;

    /// A key, and once it is stored here, its value or null for a removal.
    static final class Cell implements Comparable<Cell> {
        byte[] key = {};
        int keyLength;
        byte @Nullable [] value;
        private int hash;

        Cell name(byte[] bytes, int length) {
            key = bytes;
            keyLength = length;
            hash = KeyHash.of(bytes, 0, length);
            return this;
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Cell cell && Arrays.equals(key, 0, keyLength, cell.key, 0, cell.keyLength);
        }

        @Override
        public int compareTo(Cell other) {
            return Arrays.compareUnsigned(key, 0, keyLength, other.key, 0, other.keyLength);
        }

        int bytes() {
            return CELL_OVERHEAD_BYTES + keyLength + (value == null ? 0 : value.length);
        }
    }

    final Map<Cell, Cell> cells = new HashMap<>();
    long bytes;

    /// Returns by how much it has grown.
    int put(Cell name, @Nullable Slice value) {
        Cell cell = cells.get(name);
        int before = cell == null ? 0 : cell.bytes();
        if (cell == null) {
            cell = new Cell().name(Arrays.copyOf(name.key, name.keyLength), name.keyLength);
            cells.put(cell, cell);
        }
        if (value != null && cell.value != null && cell.value.length == value.length()) {
            System.arraycopy(value.array(), value.offset(), cell.value, 0, value.length());
        } else {
            cell.value = value == null ? null : value.toArray();
        }
        bytes += cell.bytes() - before;
        return cell.bytes() - before;
    }
}
