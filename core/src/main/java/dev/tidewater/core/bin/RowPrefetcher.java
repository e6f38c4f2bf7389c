package dev.tidewater.core.bin;

import dev.tidewater.core.state.Prefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Learns which windows most of a lane's events fall in, and loads the next keys' rows of those into the processor's
/// cache. This is advice, which changes no result.
final class RowPrefetcher {
    /// The first so many windows that an event looks for are foreseen.
    private static final int WINDOWS = 4;
    /// A window stays the likely one until so many more events have missed it than found it. A late event thus leaves
    /// it in place.
    private static final int MOST_VOTES = 8;

    private static final int LINE_BYTES = 64;

    /// For an event's first window, its second and so on: the likely one's [WindowIndex#seed], and its lead.
    private final long[] seeds = new long[WINDOWS];

    private final int[] votes = new int[WINDOWS];

    /// What is about to be loaded: arrays, and the first and last index in each.
    private final long[][] slots = new long[Prefetcher.MAX_EXPECTED][];

    private final byte[][] rows = new byte[Prefetcher.MAX_EXPECTED][];
    private final int[] firsts = new int[Prefetcher.MAX_EXPECTED];
    private final int[] lasts = new int[Prefetcher.MAX_EXPECTED];
    private int added;
    private boolean holdsArrays;

    @SuppressWarnings("unused") // Without a place for their results, the compiler would drop the loads.
    private long loaded;

    /// @param earlier how many other windows the input has looked for
    void onSought(int earlier, long seed) {
        if (earlier >= WINDOWS) {
            return;
        }
        if (foresees(earlier, seed)) {
            votes[earlier] = Math.min(votes[earlier] + 1, MOST_VOTES);
        } else if (--votes[earlier] <= 0) {
            seeds[earlier] = seed;
            votes[earlier] = 1;
        }
    }

    boolean foresees(int earlier, long seed) {
        return seeds[earlier] == seed;
    }

    /// Says that events for `count` keys come next, starting at `from`. `bins` has their bins, from its start.
    ///
    /// Addresses are gathered before they are loaded, since only a short loop overlaps many misses.
    void expect(@Nullable Bin[] bins, int[] keyHashes, int from, int count) {
        for (int window = 0; window < WINDOWS && votes[window] > 0; window++) {
            holdsArrays = true;
            for (int i = 0; i < count; i++) {
                Bin bin = bins[i];
                if (bin != null) {
                    bin.windows.index.showSlot(WindowIndex.hash(keyHashes[from + i], seeds[window]), this);
                }
            }
            loadSlots();
            for (int i = 0; i < count; i++) {
                Bin bin = bins[i];
                if (bin != null) {
                    bin.windows.index.showRow(WindowIndex.hash(keyHashes[from + i], seeds[window]), this);
                }
            }
            loadRows();
        }
    }

    void addSlot(long[] array, int slot) {
        slots[added] = array;
        firsts[added++] = slot;
    }

    /// @param end where the array's last row ends
    void addRow(byte[] array, int row, int end) {
        rows[added] = array;
        firsts[added] = row;
        lasts[added++] = Math.min(row + LINE_BYTES, end) - 1;
    }

    private void loadSlots() {
        long sum = 0;
        for (int i = 0; i < added; i++) {
            sum += slots[i][firsts[i]];
        }
        loaded += sum;
        added = 0;
    }

    private void loadRows() {
        long sum = 0;
        for (int i = 0; i < added; i++) {
            sum += rows[i][firsts[i]] + rows[i][lasts[i]];
        }
        loaded += sum;
        added = 0;
    }

    /// Lets go of the arrays, which their bins may have given up.
    void trim() {
        if (holdsArrays) {
            holdsArrays = false;
            Arrays.fill(slots, null);
            Arrays.fill(rows, null);
        }
    }
}
