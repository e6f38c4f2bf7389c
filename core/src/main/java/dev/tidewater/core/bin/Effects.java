package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Counts;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.Guard;
import java.util.ArrayList;
import java.util.Arrays;

/// The outputs and timers that one input has caused so far. Nothing reaches the bin until the input has run to its end,
/// so an input that throws, or meets a cold cell, leaves no trace.
final class Effects {
    /// In place of where an output's key starts.
    static final int INPUTS_KEY = -1;

    private static final int WIDTH = 4;
    private static final int FIRST_FIELDS = 8 * WIDTH;

    /// A timer that was set, as an agenda entry.
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Timer(long timeMs, byte[] entry) {}

    /// The outputs' values, and the keys that are not the input's.
    final ByteWriter bytes = new ByteWriter();

    final ArrayList<Timer> timers = new ArrayList<>();
    final Counts counts = new Counts();

    private final Guard guard;
    private final Slice inputsKey;

    /// For each output: its channel, where its key and its value start, and where that ends.
    private int[] fields = new int[FIRST_FIELDS];

    private int outputs;
    /// What the input's key adds to their size.
    private long keyBytes;

    private boolean hasTimersOrCounts;

    /// @param inputsKey views each input's in turn
    Effects(Guard guard, Slice inputsKey) {
        this.guard = guard;
        this.inputsKey = inputsKey;
    }

    void addTimer(long timeMs, byte[] entry) {
        guard.checkEffects("timers", timers.size(), (long) timers.size() * entry.length);
        hasTimersOrCounts = true;
        timers.add(new Timer(timeMs, entry));
    }

    void count(String name, long amount) {
        hasTimersOrCounts = true;
        counts.add(name, amount);
    }

    boolean hasTimersOrCounts() {
        return hasTimersOrCounts;
    }

    /// Adds the output whose value runs from `valueAt` to the end of the bytes, and follows any key of its own.
    void addOutput(int channel, int keyAt, int valueAt) {
        int shared = keyAt == INPUTS_KEY ? inputsKey.length() : 0;
        checkSize(shared + bytes.length() - (keyAt == INPUTS_KEY ? valueAt : keyAt));
        keyBytes += shared;
        guard.checkEffects("outputs", outputs, outputBytes());
        int at = outputs++ * WIDTH;
        if (at == fields.length) {
            fields = Arrays.copyOf(fields, at * 2);
        }
        int[] all = fields;
        all[at + 3] = bytes.length();
        all[at] = channel;
        all[at + 1] = keyAt;
        all[at + 2] = valueAt;
    }

    int outputs() {
        return outputs;
    }

    /// The size of their keys and values.
    long outputBytes() {
        return keyBytes + bytes.length();
    }

    int channel(int output) {
        return isWhole(output) ? ~fields[output * WIDTH] : fields[output * WIDTH];
    }

    /// Whether it was added with its channel's complement, as a packed [dev.tidewater.internal.graph.Outgoing] is.
    boolean isWhole(int output) {
        return fields[output * WIDTH] < 0;
    }

    Slice key(int output, Slice into) {
        int at = output * WIDTH;
        return fields[at + 1] == INPUTS_KEY
                ? into.set(inputsKey.array(), inputsKey.offset(), inputsKey.length())
                : into.set(bytes.array(), fields[at + 1], fields[at + 2] - fields[at + 1]);
    }

    Slice value(int output, Slice into) {
        int at = output * WIDTH;
        return into.set(bytes.array(), fields[at + 2], fields[at + 3] - fields[at + 2]);
    }

    void release() {
        clear();
        bytes.release();
        timers.trimToSize();
        fields = new int[FIRST_FIELDS];
    }

    /// See [Buffers].
    void trim() {
        if (bytes.array().length > Buffers.KEPT_BYTES
                || fields.length > WIDTH * Buffers.KEPT_ITEMS
                || timers.size() > Buffers.KEPT_ITEMS) {
            release();
        }
    }

    void clear() {
        bytes.truncate(0);
        outputs = 0;
        keyBytes = 0;
        if (hasTimersOrCounts) {
            hasTimersOrCounts = false;
            timers.clear();
            counts.clear();
        }
    }

    /// Refuses an output or a cell whose key and value have so many bytes.
    static void checkSize(int size) {
        if (size > Graph.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "a key and value of " + size + " bytes pass the limit of " + Graph.MAX_RECORD_BYTES);
        }
    }
}
