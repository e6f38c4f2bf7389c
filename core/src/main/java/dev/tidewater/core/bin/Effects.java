package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.guard.Guard;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Counts;
import java.util.ArrayList;
import java.util.Arrays;

/// The outputs and timers that one input has caused so far. Nothing reaches the bin until the input has run to its end,
/// so an input that throws, or meets a cold cell, leaves no trace.
final class Effects {

    /// A timer that was set, as an agenda entry.
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Timer(long timeMs, byte[] entry) {}

    /// Keys and values, one after the other, of the outputs.
    final ByteWriter bytes = new ByteWriter();

    final Pairs outputs = new Pairs();
    final ArrayList<Timer> timers = new ArrayList<>();
    final Counts counts = new Counts();
    private final Guard guard;

    Effects(Guard guard) {
        this.guard = guard;
    }

    void addTimer(long timeMs, byte[] entry) {
        guard.checkEffects("timers", timers.size(), (long) timers.size() * entry.length);
        timers.add(new Timer(timeMs, entry));
    }

    void release() {
        clear();
        bytes.release();
        timers.trimToSize();
        outputs.fields = new int[Pairs.FIRST_FIELDS];
    }

    /// See [Buffers].
    void trim() {
        if (bytes.array().length > Buffers.KEPT_BYTES
                || outputs.fields.length > Pairs.WIDTH * Buffers.KEPT_ITEMS
                || timers.size() > Buffers.KEPT_ITEMS) {
            release();
        }
    }

    void clear() {
        bytes.truncate(0);
        outputs.size = 0;
        timers.clear();
        counts.clear();
    }

    /// Refuses an output or a cell whose key and value have so many bytes.
    static void checkSize(int size) {
        if (size > Graph.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "a key and value of " + size + " bytes pass the limit of " + Graph.MAX_RECORD_BYTES);
        }
    }

    /// A list of keys with values, each with a number.
    final class Pairs {
        private static final int WIDTH = 4;
        private static final int FIRST_FIELDS = 8 * WIDTH;

        private int[] fields = new int[FIRST_FIELDS];
        private int size;

        /// Adds the key that starts at `keyAt` in the bytes, and the value that runs from `valueAt` to their end.
        void add(int number, int keyAt, int valueAt) {
            checkSize(bytes.length() - keyAt);
            guard.checkEffects("outputs", size, bytes.length());
            int at = size++ * WIDTH;
            if (at == fields.length) {
                fields = Arrays.copyOf(fields, at * 2);
            }
            fields[at] = number;
            fields[at + 1] = keyAt;
            fields[at + 2] = valueAt;
            fields[at + 3] = bytes.length();
        }

        int size() {
            return size;
        }

        int number(int index) {
            return isWhole(index) ? ~fields[index * WIDTH] : fields[index * WIDTH];
        }

        /// Whether it was added with its number's complement, as a packed [dev.tidewater.api.graph.Outgoing] is.
        boolean isWhole(int index) {
            return fields[index * WIDTH] < 0;
        }

        Slice key(int index, Slice into) {
            int at = index * WIDTH;
            return into.set(bytes.array(), fields[at + 1], fields[at + 2] - fields[at + 1]);
        }

        Slice value(int index, Slice into) {
            int at = index * WIDTH;
            return into.set(bytes.array(), fields[at + 2], fields[at + 3] - fields[at + 2]);
        }
    }
}
