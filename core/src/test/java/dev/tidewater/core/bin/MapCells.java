package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CellSearch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Cells on the heap, whose reads are cold when a test says so.
public class MapCells implements BinState {
    final Map<ByteBuffer, byte[]> cells = new HashMap<>();
    public BooleanSupplier isCold = () -> false;

    @Override
    public Lookup get(Slice cell, ByteWriter into) {
        if (isCold.getAsBoolean()) {
            return Lookup.COLD;
        }
        byte[] value = cells.get(ByteBuffer.wrap(cell.toArray()));
        if (value == null) {
            return Lookup.ABSENT;
        }
        into.putBytes(value);
        return Lookup.FOUND;
    }

    @Override
    public void put(Slice cell, Slice value) {
        cells.put(ByteBuffer.wrap(cell.toArray()), value.toArray());
    }

    @Override
    public void remove(Slice cell) {
        cells.remove(ByteBuffer.wrap(cell.toArray()));
    }

    /// It finds what is there whenever it is asked.
    @Override
    public CellSearch search(CellSearch.Filter filter) {
        return new CellSearch() {
            @Override
            public @Nullable Slice peek() {
                return cells.entrySet().stream()
                        .filter(cell -> filter.mayWant(sliceOf(cell.getKey()), Slice.of(cell.getValue())))
                        .map(cell -> sliceOf(cell.getKey()))
                        .findAny()
                        .orElse(null);
            }

            @Override
            public void advance() {}

            @Override
            public boolean isOver() {
                return peek() == null;
            }

            @Override
            public void close() {}
        };
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
    static Slice sliceOf(ByteBuffer name) {
        return Slice.of(name.array());
    }

    @Override
    public long sizeBytes() {
        return 0;
    }

    @Override
    public long missingBytes() {
        return 0;
    }

    @Override
    public boolean isWarm() {
        return true;
    }

    @Override
    public @Nullable String damage() {
        return null;
    }

    @Override
    public void close() {}
}
