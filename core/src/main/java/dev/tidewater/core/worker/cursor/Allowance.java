package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.worker.holding.Holding;

/// The work that a cursor may still do before others get their turn. An item is one event or timer.
final class Allowance {
    /// Passing over a record costs about this much less than applying one.
    private static final int SKIPS_PER_ITEM = 16;

    private static final int BYTES_PER_SKIP = 128;

    private int grantedSkips;
    private int skips;
    private boolean isLoad = true;

    /// Says whether the items count towards their bins' load. What is done in spare time does not.
    void countAsLoad(boolean isLoad) {
        this.isLoad = isLoad;
    }

    /// Replaces whatever is left.
    void grant(int items) {
        grantedSkips = items * SKIPS_PER_ITEM;
        skips = grantedSkips;
    }

    boolean remains() {
        return skips > 0;
    }

    int items() {
        return Math.ceilDiv(skips, SKIPS_PER_ITEM);
    }

    boolean isUsed() {
        return skips < grantedSkips;
    }

    /// Counts the items towards the bin's load too.
    void spend(Holding holding, int items) {
        holding.countItems(isLoad ? items : 0);
        skips -= items * SKIPS_PER_ITEM;
    }

    /// For a record that has only been put in the bin's agenda.
    void spendOnBuffering(Holding holding) {
        holding.countItems(isLoad ? 1 : 0);
        skips -= SKIPS_PER_ITEM / 4;
    }

    void spendOnPassing(LogRecord record) {
        skips -= 1 + Math.max(record.value().length(), 0) / BYTES_PER_SKIP;
    }

    void spendOnGlance() {
        skips--;
    }
}
