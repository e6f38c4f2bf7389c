package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.WindowTable.Window;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.state.BinState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Closes the rows of sealed [WindowTable]s. Each is an input of its own, with the cause and the turn that its timer
/// would have, so no result shows whether a window had a row or a cell.
final class WindowCloser {
    private static final Slice NO_VALUE = new Slice();

    private final int stage;
    private final Programs programs;
    private final Step step;
    private final Committer committer;
    private final Slice key = new Slice();
    private final Slice total = new Slice();
    private final ByteWriter timer = new ByteWriter();
    private final Consumer<ByteWriter> cause = this::writeCause;
    private Window window = new Window(0, 0, 0, 0);

    WindowCloser(int stage, Programs programs, Committer committer) {
        this.stage = stage;
        this.programs = programs;
        this.step = programs.step;
        this.committer = committer;
    }

    /// Closes up to `limit` of the sorted rows, as far as they come before a timer of their time. Returns how many.
    int close(Bin bin, @Nullable Slice nextTimer, int limit, BooleanSupplier hasTime) {
        int done = 0;
        for (WindowTable table; done < limit && (table = bin.windows.first()) != null; done++) {
            if ((nextTimer != null && !hasRowBefore(bin, nextTimer)) || (done > 0 && !hasTime.getAsBoolean())) {
                break;
            }
            String rejection = run(bin, table, table.head());
            if ((rejection != null && !keepTotal(bin)) || !committer.finishTimer(bin, rejection, NO_VALUE, null)) {
                break;
            }
            bin.windows.removeFirst();
        }
        return done;
    }

    /// A rejected result's total is the only copy, so it stays in its cell, unless a later window has that. Returns
    /// false if the cell is cold.
    private boolean keepTotal(Bin bin) {
        Slice name = window.cellName(key);
        BinState.Lookup lookup = bin.cells.get(name, new ByteWriter());
        if (lookup == BinState.Lookup.ABSENT) {
            bin.cells.put(name, window.cellValue(total));
        }
        return lookup != BinState.Lookup.COLD;
    }

    /// Whether a sorted row comes before a timer of its time.
    boolean hasRowBefore(Bin bin, Slice other) {
        WindowTable table = bin.windows.first();
        if (table == null) {
            return false;
        }
        timer.truncate(0);
        Entries.writeTimer(timer, stage, table.key(table.head(), key), table.window.node(), table.window.startMs());
        return Entries.compare(new Slice().set(timer), other) < 0;
    }

    /// Runs each key's first row to no effect, among up to `limit` of those that close next.
    void runAhead(Bin bin, int limit, BooleanSupplier mayRun) {
        Set<Integer> keys = new HashSet<>();
        int left = limit;
        for (WindowTable table : bin.windows.next()) {
            for (int row = table.firstRow(); row >= 0 && left > 0 && mayRun.getAsBoolean(); row = table.rowAfter(row)) {
                table.key(row, key);
                if (keys.add(KeyHash.of(key.array(), key.offset(), key.length()))) {
                    run(bin, table, row);
                }
                left--;
            }
        }
    }

    /// Returns why the row is rejected, or null. Nothing reaches the bin yet.
    private @Nullable String run(Bin bin, WindowTable table, int row) {
        window = table.window;
        step.begin(bin, window.closingMs(), table.key(row, key));
        step.cause = cause;
        return programs.at(window.closingMs()).runClosing(window, table.total(row, total));
    }

    private void writeCause(ByteWriter out) {
        Entries.writeTimerCause(out, stage, step.keyBytes, window.node(), window.startMs());
    }
}
