package dev.tidewater.core.bin;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/// The heap that all of a writer's bins share for their timers, open windows and waiting records.
///
/// Keys are uneven, most of all after a re-keying, so no bin has a share of its own. Once the budget is spent, the
/// agendas take turns to move their latest entries to pages.
public final class AgendaBudget {
    /// Less than this is worth a page only where agendas are so many that they could not all keep as much.
    private static final long LEAST_SPILL_BYTES = 4 << 10;

    private static final long LARGEST_PORTION_BYTES = 64 << 10;

    /// What the heap spends on listing a page.
    private static final long LISTED_PAGE_BYTES = 80;

    /// Those that may have enough to spill, in the order of their turns.
    private final SequencedSet<Agenda> grown = new LinkedHashSet<>();

    private long limitBytes;
    private int agendas;
    private long agendaBytes;
    private long lentBytes;
    private long pages;

    public AgendaBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /// Agendas give way to a lower one as they gain entries.
    public void setLimit(long bytes) {
        limitBytes = bytes;
    }

    public long usedBytes() {
        return agendaBytes + lentBytes;
    }

    /// For what cannot be moved to pages. Agendas give way to it, down to a quarter of the budget.
    boolean lend(long bytes) {
        boolean hasEnough = lentBytes + bytes <= limitBytes - limitBytes / 4;
        lentBytes += hasEnough ? bytes : 0;
        return hasEnough;
    }

    /// Whether it would be no more than half used with so much more. What only saves time may take no more.
    boolean hasSpare(long bytes) {
        return usedBytes() + bytes <= Math.min(limitBytes, Integer.MAX_VALUE) / 2;
    }

    void takeBack(long bytes) {
        lentBytes -= bytes;
    }

    /// Counts a change in an agenda's size.
    void charge(long bytes) {
        agendaBytes += bytes;
    }

    /// About how much of too large a crowd a bin takes back from its pages at once.
    long portionBytes() {
        return Math.min(LARGEST_PORTION_BYTES, limitBytes / 4);
    }

    long leastSpillBytes() {
        return Math.min(LEAST_SPILL_BYTES, limitBytes / (2L * Math.max(agendas, 1)));
    }

    void countPages(int added) {
        pages += added;
    }

    /// A shorter page is filled up at its agenda's next spill. That makes each of its entries dearer, so this is 0
    /// until the lists of pages take a quarter as much heap as the budget, and doubles with each further sixteenth.
    long leastPageBytes() {
        long sixteenths = 16 * pages * LISTED_PAGE_BYTES / Math.max(limitBytes, LARGEST_PORTION_BYTES);
        return sixteenths < 4 ? 0 : 4L << Math.min(sixteenths, 16);
    }

    /// Whether an agenda of this size spills all that it can. Halves of many small ones would make too many pages.
    boolean takesAll(long agendaBytes) {
        return isShared() && agendaBytes < LEAST_SPILL_BYTES;
    }

    boolean isShared() {
        return agendas > 1;
    }

    void join() {
        agendas++;
    }

    void offer(Agenda agenda) {
        grown.addLast(agenda);
    }

    void withdraw(Agenda agenda) {
        agendas--;
        grown.remove(agenda);
    }

    /// A backlog keeps the budget spent, so reading ahead may overdraw it by a quarter, or a portion if that is more.
    boolean allowsLoadingAhead() {
        return usedBytes() <= limitBytes + overdraftBytes();
    }

    /// Whether even entries that are due soon have to go. Reading ahead stops well before, or the two would take turns.
    boolean isFarOverdrawn() {
        return usedBytes() > limitBytes + 2 * overdraftBytes();
    }

    private long overdraftBytes() {
        return Math.max(limitBytes / 4, LARGEST_PORTION_BYTES);
    }

    /// Has other agendas spill until at most `bytes` are used, or the budget is no longer spent.
    void makeRoomFor(Agenda loading, long bytes) {
        boolean wasOffered = grown.remove(loading);
        while (usedBytes() > Math.max(bytes, limitBytes) && !grown.isEmpty()) {
            grown.removeFirst().spill();
        }
        if (wasOffered) {
            grown.addLast(loading);
        }
    }

    /// Has one agenda spill if the budget is spent. Each entry that is added calls it, which frees far more.
    void makeRoom() {
        if (usedBytes() > limitBytes && !grown.isEmpty()) {
            grown.removeFirst().spill();
        }
    }
}
