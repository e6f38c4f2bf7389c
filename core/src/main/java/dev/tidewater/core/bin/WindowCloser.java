package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.WindowTable.Window;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Closes the rows of sealed [WindowTable]s. Each is an input of its own, with the cause and the turn that its timer
/// would have, so no result shows whether a window had a row or a cell.
///
/// A table's rows close as a block, as far as no timer and no other table's row comes between them.
/// Rows that feed no keyed function touch no state. So a block's rows share one frame, and only their outputs are
/// committed, until one fails. Each is still a call of its own to the guard, which can so name a row that hangs.
/// Such rows can also be rehearsed before their time, and then close from their [Draft].
final class WindowCloser {
    private static final Slice NO_VALUE = new Slice();

    private final int stage;
    private final Programs programs;
    private final Frame frame;
    private final Committer committer;
    private final Slice key = new Slice();
    private final Slice total = new Slice();
    private final ByteWriter drafted = new ByteWriter();
    private final ByteReader outputs = new ByteReader();
    private final ByteWriter timer = new ByteWriter();
    private final Consumer<ByteWriter> cause = this::writeCause;
    private Window window = new Window(0, 0, 0, 0);
    private Program program;
    private boolean isApart;

    WindowCloser(int stage, Programs programs, Committer committer) {
        this.stage = stage;
        this.programs = programs;
        this.program = programs.at(Long.MAX_VALUE);
        this.frame = programs.frame;
        this.committer = committer;
    }

    /// Closes up to `limit` of the sorted rows, as far as they come before a timer of their time. Returns how many.
    int close(Bin bin, @Nullable Slice nextTimer, int limit, BooleanSupplier hasTime) {
        int done = 0;
        for (WindowTable table; done < limit && (table = bin.windows.first()) != null; ) {
            int wanted = blockRows(bin, table, nextTimer, limit - done);
            int closed =
                    wanted > 0 && (done == 0 || hasTime.getAsBoolean()) ? closeBlock(bin, table, wanted, hasTime) : 0;
            bin.windows.onClosed(closed);
            done += closed;
            if (closed == 0 || closed < wanted) {
                break;
            }
        }
        return done;
    }

    /// How many of the first table's rows close next, up to `most`.
    private int blockRows(Bin bin, WindowTable table, @Nullable Slice nextTimer, int most) {
        int rows = 0;
        while (rows < most
                && bin.windows.isLeading(rows)
                && (nextTimer == null || isBefore(table, table.afterHead(rows), nextTimer))) {
            rows++;
        }
        return rows;
    }

    /// Closes up to so many of a table's next rows, and returns how many.
    private int closeBlock(Bin bin, WindowTable table, int rows, BooleanSupplier hasTime) {
        long timeMs = table.window.closingMs();
        Draft draft = table.draft;
        boolean isDraftValid = draft != null
                && draft.program.equals(programs.at(timeMs))
                && !programs.suspects.mayIncludeAnyAt(timeMs);
        boolean hasFrame = false;
        for (int done = 0; done < rows; done++) {
            int row = table.head();
            if (draft != null && isDraftValid && draft.findHead(table, table.total(row, total), outputs)) {
                committer.commitKept(bin, timeMs, outputs);
            } else if (done > 0 && !hasTime.getAsBoolean()) {
                return done;
            } else {
                String rejection = hasFrame ? runNext(table, row) : run(bin, table, row);
                hasFrame = isApart && rejection == null && !frame.isCold;
                if (hasFrame) {
                    commitOutputs(bin);
                } else if ((rejection != null && !keepTotal(bin))
                        || !committer.finishTimer(bin, rejection, NO_VALUE, null)) {
                    return done;
                }
            }
            table.removeHead();
        }
        return rows;
    }

    private void commitOutputs(Bin bin) {
        frame.profiler.onCommit();
        committer.commitOutputs(bin, null);
        frame.profiler.end(frame.keyHash);
    }

    /// Adds up to `limit` rows to a table's draft, and returns the items done. The draft ends at a row that fails.
    int draft(Bin bin, WindowTable table, int limit, BooleanSupplier hasTime) {
        Draft draft = table.draft != null ? table.draft : beginDraft(table);
        draft.isEnded |= !draft.program.equals(programs.at(table.window.closingMs()));
        int done = 0;
        frame.isRehearsal = true;
        while (!draft.isEnded && done < limit && (done == 0 || hasTime.getAsBoolean())) {
            int row = table.sortedRow(draft.next++);
            draft.isEnded = row < 0 || (!table.isRemoved(row) && !addRow(bin, table, draft, row, done++ == 0));
        }
        frame.isRehearsal = false;
        Buffers.trim(drafted);
        return Math.max(done, 1);
    }

    /// What shared tables will hold at the closing time is not known yet.
    private Draft beginDraft(WindowTable table) {
        Draft draft = new Draft(programs.at(table.window.closingMs()));
        draft.isEnded = !draft.program.closesApart(table.window.node())
                || !draft.program.layout.tableLogs().isEmpty();
        table.draft = draft;
        table.sort();
        return draft;
    }

    /// Returns false if the row fails, or the draft has no room for it.
    private boolean addRow(Bin bin, WindowTable table, Draft draft, int row, boolean isFirstOfFrame) {
        if (isFirstOfFrame) {
            begin(bin, table, row);
        } else {
            goOnWith(table, row);
        }
        if (!program.rehearseClosing(window, total)) {
            return false;
        }
        drafted.truncate(0);
        committer.produceOutputs(bin, drafted);
        if (draft.heapBytes() == 0) {
            bin.windows.lend(draft, (long) table.size() * (Draft.entryBytes(total, drafted) + Long.BYTES));
        }
        return draft.add(row, total, drafted);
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
        return table != null && isBefore(table, table.head(), other);
    }

    private boolean isBefore(WindowTable table, int row, Slice other) {
        timer.truncate(0);
        Entries.writeTimer(timer, stage, table.key(row, key), table.window.node(), table.window.startMs());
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
        begin(bin, table, row);
        return program.runClosing(window, total);
    }

    private void begin(Bin bin, WindowTable table, int row) {
        window = table.window;
        frame.begin(bin, window.closingMs(), table.key(row, key));
        frame.cause = cause;
        program = programs.at(window.closingMs());
        table.total(row, total);
        isApart = program.closesApart(window.node());
    }

    /// The same within the frame of an earlier row of the table, which had no effects but outputs.
    private @Nullable String runNext(WindowTable table, int row) {
        goOnWith(table, row);
        return program.runClosing(window, total);
    }

    private void goOnWith(WindowTable table, int row) {
        frame.goOnWith(table.key(row, key));
        table.total(row, total);
    }

    private void writeCause(ByteWriter out) {
        Entries.writeTimerCause(out, stage, frame.keyBytes, window.node(), window.startMs());
    }
}
