package dev.tidewater.state.memory;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/// The pages that hold one writer's cells, all bins mixed. Cells are appended to an open page, and a large one
/// gets a page of its own size. A cell's *reference* is its page's number and its offset in 32 bits, never 0.
public final class Pages {
    /// What references can address, less a margin for going over the limit.
    public static final long MAX_BYTES = 12L << 30;

    public static final int LARGE_BYTES = Memory.PAGE_BYTES / 4;
    /// Smaller cells have pages to themselves. Strewn among larger ones, each would cost its reader a miss of the
    /// processor's address cache.
    private static final int SMALL_BYTES = 256;

    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(Memory.PAGE_BYTES / Cell.ALIGNMENT);
    private static final int MAX_PAGES = 1 << (Integer.SIZE - OFFSET_BITS);

    public static final class Page {
        final int number;
        public final int capacity;
        public int end;
        /// The last flush that may still read the page, once it is retired.
        long lastFlush;

        Page(int number, int capacity) {
            this.number = number;
            this.capacity = capacity;
        }

        public int reference(int offset) {
            return number << OFFSET_BITS | offset / Cell.ALIGNMENT;
        }
    }

    private final Memory.Account memory;
    private final Deque<Page> filled = new ArrayDeque<>();
    private final Deque<Page> retired = new ArrayDeque<>();
    private final Deque<Integer> freeNumbers = new ArrayDeque<>();
    /// For each page number its address, and then how often it has been freed. One cache line thus has both.
    private long[] addresses = new long[128];

    private int nextNumber = 1;
    /// The page for small cells, and the one for the others.
    private final @Nullable Page[] open = new Page[2];

    private long bytes;
    private long retiredBytes;

    public Pages(Memory.Account memory) {
        this.memory = memory;
    }

    public long address(int reference) {
        return address(addresses, reference);
    }

    private static long address(long[] addresses, int reference) {
        return addresses[2 * (reference >>> OFFSET_BITS)]
                + (long) (reference & ((1 << OFFSET_BITS) - 1)) * Cell.ALIGNMENT;
    }

    /// A reference that may be kept for any time. [#unstamp] tells whether it still points to the start of a cell.
    long stamp(int reference) {
        return addresses[2 * (reference >>> OFFSET_BITS) + 1] << Integer.SIZE | Integer.toUnsignedLong(reference);
    }

    /// The reference, or 0 if its page has been freed since it was stamped.
    int unstamp(long stamped) {
        return stamp((int) stamped) == stamped ? (int) stamped : 0;
    }

    /// For another thread to resolve references with. It stays right for every page that is not freed.
    public IntToLongFunction addresses() {
        long[] current = addresses;
        return reference -> address(current, reference);
    }

    public long bytes() {
        return bytes;
    }

    public long retiredBytes() {
        return retiredBytes;
    }

    public int filledCount() {
        return filled.size();
    }

    public int allocate(int size) {
        int kind = size < SMALL_BYTES ? 0 : 1;
        Page page = open[kind];
        if (size > LARGE_BYTES) {
            page = newPage(size);
            filled.addLast(page);
        } else if (page == null || size > page.capacity - page.end) {
            if (page != null) {
                filled.addLast(page);
            }
            page = newPage(Memory.PAGE_BYTES);
            open[kind] = page;
        }
        int reference = page.reference(page.end);
        page.end += size;
        return reference;
    }

    /// Takes the oldest filled page, which the caller then keeps, frees or retires.
    public @Nullable Page takeOldest() {
        return filled.pollFirst();
    }

    public void keep(Page page) {
        filled.addLast(page);
    }

    /// Makes a page the next that [#takeOldest] gives.
    public void offerFirst(Page page) {
        filled.addFirst(page);
    }

    public void free(Page page) {
        memory.give(addresses[2 * page.number], page.capacity);
        addresses[2 * page.number + 1]++;
        freeNumbers.addFirst(page.number);
        bytes -= page.capacity;
    }

    /// Frees a page once all flushes up to `lastFlush` are over. Until then another thread may be reading it.
    public void retire(Page page, long lastFlush) {
        page.lastFlush = lastFlush;
        retired.addLast(page);
        retiredBytes += page.capacity;
    }

    /// Frees some of the pages that were waiting for `flushesDone`, and returns whether there were any.
    public boolean freeRetired(long flushesDone) {
        int freed = 0;
        for (; freed < 256 && !retired.isEmpty() && retired.getFirst().lastFlush <= flushesDone; freed++) {
            Page page = retired.removeFirst();
            retiredBytes -= page.capacity;
            free(page);
        }
        return freed > 0;
    }

    public void close() {
        filled.forEach(this::free);
        retired.forEach(this::free);
        Arrays.stream(open).filter(Objects::nonNull).forEach(this::free);
    }

    /// The caller has to keep or free it in the end.
    public Page newPage(int capacity) {
        int number = freeNumbers.isEmpty() ? nextNumber++ : freeNumbers.removeFirst();
        if (number >= MAX_PAGES) {
            throw new OutOfMemoryError("one writer's state fills " + MAX_PAGES + " pages of memory");
        }
        if (2 * number == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * addresses.length);
        }
        addresses[2 * number] = memory.take(capacity);
        bytes += capacity;
        return new Page(number, capacity);
    }
}
