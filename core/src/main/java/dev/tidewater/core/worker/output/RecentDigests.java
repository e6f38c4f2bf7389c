package dev.tidewater.core.worker.output;

import dev.tidewater.core.bin.Output;

/// The digests of the last records that a lane's own bins have sent to the exchanges, to compare a standby's with.
public final class RecentDigests {
    /// They take 1.5 MiB.
    private static final int KEPT = 1 << 16;

    /// Hears of one record.
    public interface Visitor {
        /// It gets only the lower half of the ordinal.
        void visit(int bin, int channel, int ordinal, int digest, long timeMs);
    }

    /// Four numbers for each record, in the order of the visitor's first parameters.
    private int[] ring = {};

    private long[] timesMs = {};
    private long count;

    /// It keeps none before.
    public void start() {
        if (ring.length == 0) {
            ring = new int[4 * KEPT];
            timesMs = new long[KEPT];
        }
    }

    void add(int bin, Output output) {
        if (ring.length > 0) {
            int at = slotOf(count++);
            ring[at] = bin;
            ring[at + 1] = output.channel;
            ring[at + 2] = (int) output.ordinal;
            ring[at + 3] = output.digest;
            timesMs[at / 4] = output.timeMs;
        }
    }

    /// Shows those that it still has, from the one with this number on. Returns the number of the next.
    public long showFrom(long first, Visitor visitor) {
        for (long number = Math.max(first, count - KEPT); number < count; number++) {
            int at = slotOf(number);
            visitor.visit(ring[at], ring[at + 1], ring[at + 2], ring[at + 3], timesMs[at / 4]);
        }
        return count;
    }

    private static int slotOf(long number) {
        return 4 * (int) (number & (KEPT - 1));
    }
}
