package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.wire.OutputPosition;
import java.util.Arrays;

/// What a sink holds of one bin's output from around a loss of input. No cut counts it, since some may come from
/// records that are gone. For as long as a replay gives the very same records, they need not be sent again.
///
/// It takes eight bytes for each record.
final class OutputInDoubt {
    private long firstOrdinal;
    private long[] prints = new long[8];
    private int size;

    /// In the sink's order. A record of a later generation replaces those from its ordinal on.
    void add(OutputPosition position) {
        long index = position.ordinal() - firstOrdinal;
        if (size == 0 || index < 0 || index > size) {
            firstOrdinal = position.ordinal();
            index = 0;
        }
        size = (int) index;
        if (size == prints.length) {
            prints = Arrays.copyOf(prints, 2 * size);
        }
        prints[size++] = print(position.digest(), position.timeMs());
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
