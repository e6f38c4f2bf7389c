package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The input that a [Program] is running, and all that it has caused so far.
final class Step {
    /// Unwinds job code. It is an error so that a function's own `catch` is unlikely to stop it; [#isCold] and
    /// [#failure] are what count.
    static final class Abandoned extends Error {
        Abandoned() {
            super("the engine abandoned this call", null, false, false);
        }
    }

    final Effects effects = new Effects();
    final StepCells cells = new StepCells();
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

    void begin(BinState binCells, long time, Slice inputKey) {
        effects.clear();
        cells.begin(binCells, inputKey);
        timeMs = time;
        keyBytes.set(inputKey.array(), inputKey.offset(), inputKey.length());
        sentToExchanges = 0;
        isCold = false;
    }

    /// Reads the cell that is named, or gives null if there is none. Abandons the input if it cannot tell.
    @Nullable
    Slice read() {
        BinState.Lookup lookup;
        try {
            lookup = cells.read();
        } catch (RuntimeException e) {
            failure = e;
            throw new Abandoned();
        }
        if (lookup == BinState.Lookup.COLD && !isRehearsal) {
            isCold = true;
            throw new Abandoned();
        }
        return lookup == BinState.Lookup.FOUND ? cells.value : null;
    }
}
