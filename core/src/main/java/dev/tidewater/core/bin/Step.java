package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The input that a [Program] is running, and its view of the bin's cells.
final class Step {
    static final int PUT = 0;
    static final int REMOVE = 1;
    /// An input that reads more than this leaves what it has read to the collector.
    private static final int MAX_FOUND_BYTES = 1 << 20;

    /// Unwinds job code. It is an error so that a function's own `catch` is unlikely to stop it; [#isCold] and
    /// [#failure] are what count.
    static final class Abandoned extends Error {
        Abandoned() {
            super("the engine abandoned this call", null, false, false);
        }
    }

    final Effects effects = new Effects();
    final Slice keyBytes = new Slice();
    /// Written only if the input sends something to an exchange.
    Consumer<ByteWriter> cause = _ -> {};

    Object key = "";
    long timeMs;
    int sentToExchanges;
    /// Whether the input is run only to find the cells that it will need. A cold cell then reads as absent.
    boolean isRehearsal;

    boolean isCold;
    /// A failure of the state itself, which must never pass for bad input.
    @Nullable
    RuntimeException failure;

    private final Slice cell = new Slice();
    private final Slice value = new Slice();
    /// The values that this input has read, which codecs may have borrowed.
    private ByteWriter found = new ByteWriter();

    private @Nullable BinState cells;

    void begin(BinState binCells, long time, Slice inputKey) {
        effects.clear();
        found.truncate(0);
        cells = binCells;
        timeMs = time;
        keyBytes.set(inputKey.array(), inputKey.offset(), inputKey.length());
        sentToExchanges = 0;
        isCold = false;
    }

    /// Starts the name of one of the key's cells at the end of the effects' bytes, and returns where.
    int startCell(int state) {
        int at = effects.bytes.length();
        effects.bytes.putInt(state);
        ByteReader.putSized(effects.bytes, keyBytes);
        return at;
    }

    /// Reads the cell whose name starts at `cellAt`, as this input has left it. The result is null if there is none,
    /// and otherwise a copy that a codec may borrow.
    @Nullable
    Slice read(int cellAt) {
        ByteWriter bytes = effects.bytes;
        int written = effects.cells.findLast(cellAt);
        cell.set(bytes.array(), cellAt, bytes.length() - cellAt);
        bytes.truncate(cellAt);
        if (found.length() > MAX_FOUND_BYTES) {
            found = new ByteWriter();
        }
        int at = found.length();
        if (written < 0 ? !lookUp() : effects.cells.number(written) == REMOVE) {
            return null;
        }
        if (written >= 0) {
            effects.cells.value(written, cell).copyTo(found);
        }
        return value.set(found.array(), at, found.length() - at);
    }

    private boolean lookUp() {
        BinState.Lookup lookup;
        try {
            lookup = requireNonNull(cells).get(cell, found);
        } catch (RuntimeException e) {
            failure = e;
            throw new Abandoned();
        }
        if (lookup == BinState.Lookup.COLD && !isRehearsal) {
            isCold = true;
            throw new Abandoned();
        }
        return lookup == BinState.Lookup.FOUND;
    }

    /// Writes the cell whose name starts at `cellAt`. Its value runs from `valueAt` to the end of the effects' bytes.
    void write(int cellAt, int valueAt) {
        effects.cells.add(PUT, cellAt, valueAt);
    }

    void remove(int cellAt) {
        effects.cells.add(REMOVE, cellAt, effects.bytes.length());
    }
}
