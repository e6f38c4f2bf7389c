package dev.tidewater.core.bin;

import static dev.tidewater.core.bin.AgendaFormat.PAGE_BYTES;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.AgendaFormat.Page;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The part of an [Agenda] that is not on the heap. It writes the pages to the bin's cells, and lists them in order.
final class AgendaPages {
    /// Shared by those that have never had any, and never changed.
    private static final TreeSet<Page> NONE = new TreeSet<>();

    /// Fills pages with entries that come in the order of their turns.
    final class Writer {
        private final ByteWriter bytes = new ByteWriter();
        /// Exact floors take heap, so only a crowd's pages have them, and those of a source's events, which are short.
        private final boolean isOfCrowd;

        private final boolean isOfSource;

        private long firstMs;
        private Floor floor = Page.UNKNOWN;

        private Writer(boolean isOfCrowd, boolean isOfSource) {
            this.isOfSource = isOfSource;
            this.isOfCrowd = isOfCrowd;
        }

        void add(long timeMs, Slice entry) {
            if (bytes.length() == 0) {
                firstMs = timeMs;
                Floor ofKind = Entries.isTimer(entry) ? Floor.OF_TIMERS : Floor.OF_RECORDS;
                floor = isOfCrowd || (isOfSource && !ofKind.isAmongTimers()) ? Floor.of(entry, order) : ofKind;
            } else if (timeMs == firstMs && floor.isExact()) {
                Floor own = Floor.of(entry, order);
                floor = own.compareTo(floor) < 0 ? own : floor;
            }
            AgendaFormat.writeEntry(bytes, timeMs, entry);
            if (bytes.length() >= PAGE_BYTES) {
                flush();
            }
        }

        void flush() {
            if (bytes.length() > 0) {
                Page page = new Page(firstMs, floor.isExact() ? floor.copy() : floor, written++);
                cells.put(page.cell(), new Slice().set(bytes));
                list(page);
                shortPage = bytes.length() < PAGE_BYTES ? page : null;
                shortPageBytes = bytes.length();
                bytes.truncate(0);
            }
        }

        /// Adds the entries of the last short page to an unfinished one, if there are too many pages.
        void absorbShortPage() {
            Page other = shortPage;
            if (other != null
                    && bytes.length() > 0
                    && shortPageBytes < Math.min(budget.leastPageBytes(), PAGE_BYTES)
                    && pages.contains(other)
                    && cells.getNow(other.cell(), bytes) == BinState.Lookup.FOUND) {
                drop(other);
                if (other.compareTo(new Page(firstMs, floor, written)) < 0) {
                    firstMs = other.firstMs();
                    floor = other.floor();
                }
            }
        }
    }

    private final BinState cells;
    private final AgendaBudget budget;
    private TreeSet<Page> pages = NONE;
    private long written;
    /// The page that was written last, unless it is full. It may have been loaded since.
    private @Nullable Page shortPage;

    private int shortPageBytes;
    /// What the floors go by.
    private @Nullable RecordOrder order;

    AgendaPages(BinState cells, AgendaBudget budget) {
        this.cells = cells;
        this.budget = budget;
    }

    Writer writer(boolean isOfCrowd, boolean isOfSource) {
        return new Writer(isOfCrowd, isOfSource);
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    int size() {
        return pages.size();
    }

    Page first() {
        return pages.first();
    }

    long firstTurn() {
        return pages.isEmpty() ? Turn.NEVER : pages.first().firstTurn();
    }

    /// The first few that start by a turn.
    List<Page> startingBy(long turn, int most) {
        return pages.stream()
                .takeWhile(each -> each.firstTurn() <= turn)
                .limit(most)
                .toList();
    }

    @Nullable
    RecordOrder order() {
        return order;
    }

    /// Forgets the floors that another order of records has given.
    void goBy(@Nullable RecordOrder wanted) {
        if (!Objects.equals(order, wanted) && (order == null || !order.agreesWith(wanted))) {
            for (Page page : List.copyOf(pages)) {
                if (page.floor().isExact() && !page.floor().isAmongTimers()) {
                    pages.remove(page);
                    pages.add(new Page(page.firstMs(), Floor.OF_RECORDS, page.number()));
                }
            }
        }
        order = wanted;
    }

    @SuppressWarnings("ReferenceEquality") // An empty set of its own is kept.
    private void list(Page page) {
        if (pages == NONE) {
            pages = new TreeSet<>();
        }
        pages.add(page);
        budget.countPages(1);
    }

    void drop(Page page) {
        cells.remove(page.cell());
        pages.remove(page);
        budget.countPages(-1);
    }

    /// Takes the list as it is now. The result writes it out, on any thread.
    Consumer<ByteWriter> capture() {
        long count = written;
        List<Page> index = List.copyOf(pages);
        return out -> AgendaFormat.writePages(out, count, index);
    }

    void restore(ByteReader in) {
        written = in.getVarint();
        AgendaFormat.readPages(in, this::list);
    }
}
