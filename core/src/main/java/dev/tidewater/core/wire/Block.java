package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/// Some bins of a stage, by their [Stage#binNumber]s: a whole lane, or a half of a block. So any two blocks are either
/// apart or one within the other, whoever owns the bins.
///
/// A [Total] names one as its cause, and stands for all the records that those bins' timers sent to its key at its
/// time. That cause begins like one of a timer with an empty key, so totals sort before other records, and wide ones
/// first.
///
/// @param end the first number after it
public record Block(int stage, int first, int end) {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int TIMER_KEY_AT = 1 + 2 * Integer.BYTES;
    /// After a timer's key come its node and tag, and the index of the record that it sent.
    private static final int AFTER_TIMER_KEY = 2 * Integer.BYTES + Long.BYTES;

    private static final int CAUSE_KEY_AT = TIMER_KEY_AT + 4 * Integer.BYTES;

    public static Block ofLane(Stage stage, int lane) {
        return new Block(stage.index(), stage.binNumber(lane, 0), stage.binNumber(lane + 1, 0));
    }

    public int width() {
        return end - first;
    }

    public Block halfWith(int bin) {
        int middle = first + width() / 2;
        return bin < middle ? new Block(stage, first, middle) : new Block(stage, middle, end);
    }

    public boolean includes(int bin) {
        return first <= bin && bin < end;
    }

    public boolean contains(Block other) {
        return stage == other.stage && first <= other.first && other.end <= end;
    }

    /// Appends the cause of its total for a key. Equal causes are repeats, so the key is a part of it.
    public void writeCause(ByteWriter out, Slice key) {
        out.putByte(0);
        out.putLong(0);
        out.putInt(stage);
        out.putInt(first);
        out.putInt(~end);
        out.putInt(key.length());
        key.copyTo(out);
    }

    /// Whether a cause is a total's.
    public static boolean isIn(Slice cause) {
        return cause.length() > CAUSE_KEY_AT && cause.array()[cause.offset()] == 0 && intAt(cause, 5) == 0;
    }

    /// Reads a cause that it [#isIn].
    public static Block read(Slice cause) {
        return new Block(
                intAt(cause, TIMER_KEY_AT),
                intAt(cause, TIMER_KEY_AT + Integer.BYTES),
                ~intAt(cause, TIMER_KEY_AT + 2 * Integer.BYTES));
    }

    /// Whether a record with this cause was sent by a timer itself, and so may be part of a total.
    public static boolean isOfTimer(Slice cause) {
        return cause.length() > TIMER_KEY_AT + AFTER_TIMER_KEY
                && cause.array()[cause.offset()] == 0
                && intAt(cause, 5) == cause.length() - TIMER_KEY_AT - AFTER_TIMER_KEY;
    }

    /// The bins whose timers sent what a record with this cause stands for, or null if it does not come from timers.
    public static @Nullable Block of(Slice cause, Layout layout) {
        if (isIn(cause)) {
            return read(cause);
        }
        int index = isOfTimer(cause) ? intAt(cause, 1) : -1;
        if (index < 0 || index >= layout.stages().size()) {
            return null;
        }
        Stage sender = layout.stage(index);
        int hash = KeyHash.of(cause.array(), cause.offset() + TIMER_KEY_AT, intAt(cause, 5));
        int bin = sender.binNumber(sender.laneOf(hash), sender.binOf(hash));
        return new Block(index, bin, bin + 1);
    }

    private static int intAt(Slice bytes, int at) {
        return (int) INT.get(bytes.array(), bytes.offset() + at);
    }
}
