package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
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
