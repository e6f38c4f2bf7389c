package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.wire.OutputPosition;
import java.util.Arrays;

/// What a sink holds of one bin's output from around a loss. No cut counts it, since some may come from input that
/// is gone, or follow a gap. A replay need not send again those records that it gives exactly.
///
/// It takes eight bytes for each record.
final class OutputInDoubt {
    /// Beyond so many ordinals it keeps only the later records, and the others are sent again.
    private static final int MOST_RECORDS = 1 << 21;

    private long firstOrdinal;
    private long[] prints = {};
    private int size;

    /// In the sink's order. A record replaces an earlier one of its ordinal.
    void add(OutputPosition position) {
        if (size == 0 || position.ordinal() < firstOrdinal || position.ordinal() - firstOrdinal >= MOST_RECORDS) {
            firstOrdinal = position.ordinal();
            prints = new long[1];
            size = 0;
        }
        int index = (int) (position.ordinal() - firstOrdinal);
        if (index >= prints.length) {
            prints = Arrays.copyOf(prints, 2 * index);
        }
        prints[index] = print(position.digest(), position.timeMs());
        size = Math.max(size, index + 1);
    }

    /// Whether it has nothing after this output.
    boolean endsBy(Output output) {
        return output.ordinal + 1 >= firstOrdinal + size;
    }

    /// Whether the sink has this output, with the same time and after the same earlier ones.
    boolean holds(Output output) {
        long index = output.ordinal - firstOrdinal;
        return index >= 0 && index < size && prints[(int) index] == print(output.digest, output.timeMs);
    }

    private static long print(int digest, long timeMs) {
        return timeMs << Integer.SIZE | Integer.toUnsignedLong(digest);
    }
}
