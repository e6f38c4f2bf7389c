package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CellSearch;
import dev.tidewater.core.wire.ByteReader;
import java.util.function.Predicate;

/// Takes some keys' cells, timers and open windows out of a bin. Cells are found by the hash of their whole names, so
/// that needs a search through all of them, which begins when this is made.
///
/// Records that wait in the agenda stay. They are input of a later time.
final class KeyRemoval implements AutoCloseable {
    private static final int ITEMS_PER_PAGE = 64;

    private final Bin bin;
    private final Predicate<Slice> keys;
    private final CellSearch search;

    private boolean isDone;

    /// @param keys may be asked on any thread
    KeyRemoval(Bin bin, Predicate<Slice> keys) {
        this.bin = bin;
        this.keys = keys;
        this.search = bin.cells.search(this::mayHoldKey);
    }

    private boolean mayHoldKey(Slice name, Slice value) {
        ByteReader in = new ByteReader().reset(name);
        if (in.getInt() != CellNames.AGENDA_STATE) {
            return keys.test(in.getSized(new Slice()));
        }
        boolean isPage = in.getLong() >= 0;
        return isPage && (value.isNull() || withoutTimers(value).length() < value.length());
    }

    private boolean isTimerOfKey(Slice entry) {
        return Entries.isTimer(entry) && keys.test(Entries.keyOf(entry));
    }

    private Slice withoutTimers(Slice page) {
        ByteWriter rest = new ByteWriter();
        AgendaFormat.readEntries(new ByteReader().reset(page), (timeMs, entry) -> {
            if (!isTimerOfKey(entry)) {
                AgendaFormat.writeEntry(rest, timeMs, entry);
            }
        });
        return new Slice().set(rest);
    }

    /// See [Erasing#advance].
    int advance(int limit) {
        int items = 0;
        for (Slice name; items < limit && (name = search.peek()) != null; search.advance()) {
            if (new ByteReader().reset(name).getInt() != CellNames.AGENDA_STATE) {
                bin.cells.remove(name);
                items++;
            } else if (rewritePage(name)) {
                items += ITEMS_PER_PAGE;
            } else {
                return items;
            }
        }
        if (search.isOver()) {
            // These come last and at once, since timers may move between the heap and pages at any time.
            items += 1 + bin.agenda.removeIf(this::isTimerOfKey) + bin.windows.removeIf(keys);
            isDone = true;
        }
        return items;
    }

    /// Returns false if it is cold. The agenda's list stays true, as it has only a bound for each page's entries.
    private boolean rewritePage(Slice name) {
        ByteWriter page = new ByteWriter();
        BinState.Lookup lookup = bin.cells.get(name, page);
        Slice rest = withoutTimers(new Slice().set(page));
        if (rest.length() < page.length()) {
            bin.cells.put(name, rest);
        }
        return lookup != BinState.Lookup.COLD;
    }

    boolean isDone() {
        return isDone;
    }

    @Override
    public void close() {
        search.close();
    }
}
