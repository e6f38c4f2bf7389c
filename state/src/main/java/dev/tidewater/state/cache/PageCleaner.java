package dev.tidewater.state.cache;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.state.memory.Cell;
import dev.tidewater.state.memory.Memory;
import dev.tidewater.state.memory.Pages;

/// Wins back memory a page at a time, oldest page first, by moving the cells worth keeping to the open page.
///
/// Under pressure it *evicts*: clean cells that nobody has used since its last visit are dropped, and changed ones go
/// to the [Spill]. Otherwise, when enough has gone stale, it *sweeps* all pages once, and empties only those that are
/// largely dead.
final class PageCleaner {
    /// How long a fetched cell waits for its reader, who may have been a dry run that guessed wrong.
    static final int PIN_MS = 30_000;

    /// One slice's work: a visit to a cell counts 1, and so does each 256 bytes moved.
    private static final int SLICE_WORK = 2048;
    /// While memory is not short, as after bins have moved away, events come first.
    private static final int SWEEP_SLICE_WORK = 256;

    private final CellTable table;
    private final WriteBack writeBack;
    private final Pages pages;
    private final Clock clock;
    private int pagesToSweep;
    private long lastSweepMs;
    private int work;

    PageCleaner(CellTable table, WriteBack writeBack, Clock clock) {
        this.writeBack = writeBack;
        this.table = table;
        this.clock = clock;
        pages = table.pages;
        lastSweepMs = clock.nowMs();
    }

    boolean isSweeping() {
        return pagesToSweep > 0;
    }

    boolean doWork() {
        boolean freed = pages.freeRetired(writeBack.flushesDone());
        long limit = table.limit();
        if (pagesToSweep == 0 && isSweepDue(limit)) {
            pagesToSweep = pages.filledCount();
            table.onSweepBegun();
            lastSweepMs = clock.nowMs();
        }
        // Retired pages are not free yet, so moving more cells out of such pages would only add to the pressure.
        int slice = table.memory.used() > limit - limit / 4 ? SLICE_WORK : SWEEP_SLICE_WORK;
        for (work = 0; work < slice && pages.retiredBytes() <= limit / 16; ) {
            boolean evict = mustEvict(limit);
            Pages.Page page = evict || pagesToSweep > 0 ? pages.takeOldest() : null;
            if (page == null) {
                pagesToSweep = 0;
                break;
            }
            pagesToSweep = Math.max(pagesToSweep - 1, 0);
            clean(page, evict);
        }
        return freed || work > 0;
    }

    private boolean isSweepDue(long limit) {
        return table.staleBytes() > pages.bytes() / 4 + 2L * Memory.PAGE_BYTES
                || (table.pinnedBytes() > limit / 16 && clock.nowMs() - lastSweepMs > PIN_MS);
    }

    private boolean mustEvict(long limit) {
        long leaving = pages.retiredBytes() + table.spill.bytes();
        long held = leaving + writeBack.frozenBytes() + table.pinnedBytes();
        return table.memory.used() - leaving > limit - limit / 8
                && pages.bytes() - held > limit / 16 + Memory.PAGE_BYTES;
    }

    private void clean(Pages.Page page, boolean evict) {
        int nowMs = (int) clock.nowMs();
        boolean mayBeRead = false;
        int liveBytes = 0;
        for (int offset = 0, size; offset < page.end; offset += size, work++) {
            int reference = page.reference(offset);
            long cell = pages.address(reference);
            size = Cell.size(cell);
            CachedBin bin = table.bin(Cell.bin(cell));
            mayBeRead |= bin == null || bin.isFrozen(cell);
            if (Cell.flags(cell) == Cell.DEAD) {
                continue;
            }
            if (bin == null) {
                table.drop(null, reference);
            } else if (evict && Cell.flags(cell) == 0 && bin.isChanged(cell)) {
                if (size > Pages.LARGE_BYTES) {
                    table.spill.adopt(page);
                    bin.spill(reference);
                    return;
                }
                table.moveOut(bin, reference);
                work += size / 256;
            } else if (stays(bin, cell, evict, nowMs)) {
                liveBytes += size;
            } else {
                bin.onEvicted(cell);
                table.drop(bin, reference);
            }
        }
        if (liveBytes > page.end - page.end / (evict ? 16 : 4)) {
            pages.keep(page);
            return;
        }
        if (liveBytes > 0) {
            moveCells(page);
            work += liveBytes / 256;
        }
        if (mayBeRead && writeBack.flushesDone() < writeBack.flushesStarted()) {
            pages.retire(page, writeBack.flushesStarted());
        } else {
            pages.free(page);
        }
    }

    private boolean stays(CachedBin bin, long cell, boolean evict, int nowMs) {
        int flags = Cell.flags(cell);
        if (flags == Cell.PENDING || flags == Cell.PINNED) {
            if (flags == Cell.PINNED && nowMs - Cell.note(cell) > PIN_MS) {
                table.mark(cell, 0);
            }
            return true;
        }
        boolean uselessTombstone = Cell.valueLength(cell) == Cell.ABSENT && !bin.isWarming();
        if (!evict && !uselessTombstone) {
            return true;
        }
        table.mark(cell, 0);
        return flags == Cell.USED || !bin.isClean(cell);
    }

    private void moveCells(Pages.Page page) {
        for (int offset = 0, size; offset < page.end; offset += size, work++) {
            int reference = page.reference(offset);
            long cell = pages.address(reference);
            size = Cell.size(cell);
            if (Cell.flags(cell) != Cell.DEAD) {
                table.move(requireNonNull(table.bin(Cell.bin(cell))), reference);
            }
        }
    }
}
