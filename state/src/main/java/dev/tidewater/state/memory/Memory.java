package dev.tidewater.state.memory;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/// A process's native memory, handed out in pages and counted against one budget. Thread-safe.
///
/// It comes straight from the C library: an `Arena` zeroes what it hands out, and closing a shared one stops every
/// thread. Free pages are kept for reuse, as far as the budget allows.
public final class Memory {
    public static final int PAGE_BYTES = 64 << 10;
    /// Being a constant, this lets the compiler drop the checks on each access.
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final long SMALL_PAGE_BYTES = 4 << 10;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final long CHUNK_BYTES = 4 * HUGE_PAGE_BYTES;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final boolean LINUX = System.getProperty("os.name", "").equals("Linux");
    private static final ValueLayout WORD = ValueLayout.JAVA_LONG;
    private static final MethodHandle ALLOCATE = function("aligned_alloc", FunctionDescriptor.of(WORD, WORD, WORD));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(WORD));
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.ofVoid(WORD, WORD, ValueLayout.JAVA_INT));

    private volatile long budget;
    private final AtomicLong used = new AtomicLong();
    private final AtomicInteger writers = new AtomicInteger();
    private final List<Long> chunks = new ArrayList<>();
    private final Deque<Long> freePages = new ArrayDeque<>();
    /// Free pages that the system has taken back.
    private final Deque<Long> returnedPages = new ArrayDeque<>();

    private final AtomicLong largeBytes = new AtomicLong();
    private final AtomicLong asideBytes = new AtomicLong();

    public Memory(long budget) {
        this.budget = budget;
    }

    public long used() {
        return used.get();
    }

    /// Counts native memory that is no writer's against the budget, for good.
    public void setAside(long bytes) {
        asideBytes.addAndGet(bytes);
        largeBytes.addAndGet(bytes);
        used.addAndGet(bytes);
    }

    public synchronized long residentBytes() {
        return chunks.size() * CHUNK_BYTES - (long) returnedPages.size() * PAGE_BYTES + largeBytes.get();
    }

    /// Only one thread may call it.
    public void resize(long newBudget) {
        budget = newBudget;
        for (long page; LINUX && (page = takeSurplus()) != 0; ) {
            // The system would otherwise fill the hole again, to make a huge page.
            advise(page & -HUGE_PAGE_BYTES, HUGE_PAGE_BYTES, MADV_NOHUGEPAGE);
            advise(page, PAGE_BYTES, MADV_DONTNEED);
            synchronized (this) {
                returnedPages.add(page);
            }
        }
    }

    private synchronized long takeSurplus() {
        return residentBytes() > budget && !freePages.isEmpty() ? freePages.removeLast() : 0;
    }

    /// Opens one writer's share of the budget.
    public Account open() {
        writers.incrementAndGet();
        return new Account();
    }

    /// Returns everything to the system, unless a writer could still touch it.
    public synchronized void close() {
        if (writers.get() == 0) {
            chunks.forEach(Memory::free);
            chunks.clear();
            freePages.clear();
            returnedPages.clear();
        }
    }

    private synchronized long takePage() {
        if (freePages.isEmpty()) {
            if (!returnedPages.isEmpty()) {
                return returnedPages.removeLast();
            }
            addChunk(allocate(HUGE_PAGE_BYTES, CHUNK_BYTES));
        }
        return freePages.removeFirst();
    }

    private synchronized void addChunk(long chunk) {
        chunks.add(chunk);
        for (long at = 0; at < CHUNK_BYTES; at += PAGE_BYTES) {
            freePages.addLast(chunk + at);
        }
    }

    private synchronized boolean isShortOfPages() {
        return returnedPages.isEmpty()
                && freePages.size() < HUGE_PAGE_BYTES / PAGE_BYTES
                && used.get() + CHUNK_BYTES < budget;
    }

    private synchronized void givePage(long address) {
        freePages.addFirst(address);
    }

    public static long allocate(long alignment, long bytes) {
        long address;
        try {
            address = (long) ALLOCATE.invokeExact(alignment, bytes);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
        if (address == 0) {
            throw new OutOfMemoryError("the system refused " + bytes + " more bytes of memory for state");
        }
        if (LINUX && alignment == HUGE_PAGE_BYTES) {
            advise(address, bytes, MADV_HUGEPAGE);
        }
        return address;
    }

    private static void advise(long address, long bytes, int advice) {
        try {
            ADVISE.invokeExact(address, bytes, advice);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }

    public static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    /// What one writer holds.
    public final class Account {
        private final AtomicLong own = new AtomicLong();

        public long used() {
            return own.get();
        }

        /// An equal share of the budget, or whatever the other writers leave if that is more. While they hold part of
        /// its share and the budget is spent, it has to make do with less, or the process would outgrow its
        /// memory.
        public long limit() {
            long all = used.get();
            long share = Math.max(budget - asideBytes.get(), budget / 4) / Math.max(writers.get(), 1);
            return Math.max(all > budget ? share / 2 : share, budget - (all - own.get()));
        }

        /// Takes a multiple of 16 bytes. It never refuses: the caller has to slow down instead.
        long take(int bytes) {
            charge(bytes);
            return bytes == PAGE_BYTES ? takePage() : allocate(Cell.ALIGNMENT, bytes);
        }

        /// Has free pages at hand that the system has backed, so that the event thread does not wait for it to.
        public void prepare() {
            if (isShortOfPages()) {
                long chunk = allocate(HUGE_PAGE_BYTES, CHUNK_BYTES);
                for (long at = 0; at < CHUNK_BYTES; at += SMALL_PAGE_BYTES) {
                    ALL.set(ValueLayout.JAVA_BYTE, chunk + at, (byte) 0);
                }
                addChunk(chunk);
            }
        }

        void give(long address, int bytes) {
            charge(-bytes);
            if (bytes == PAGE_BYTES) {
                givePage(address);
            } else {
                free(address);
            }
        }

        private void charge(long bytes) {
            if (Math.abs(bytes) != PAGE_BYTES) {
                largeBytes.addAndGet(bytes);
            }
            own.addAndGet(bytes);
            used.addAndGet(bytes);
        }

        public void close() {
            writers.decrementAndGet();
        }
    }
}
