package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Node;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The forms of agenda entries and of causes. They apply in the order of their unsigned bytes, but for [RecordOrder].
///
/// ```
/// timer cause   0, stage, key length, key, ~node, tag with its sign flipped
/// event cause   1, stage, lane, offset
/// timer entry   0, its cause
/// record entry  1, cause, key, value, any envelope, length of the cause
/// ```
/// A record sent to an exchange has its input's cause, followed by its index among what that input sent. It is the
/// same on any replay, so it also tells repeats apart.
public final class Entries {
    /// Stands for an envelope with no headers, whose timestamp is its entry's time. It takes one byte.
    public static final Envelope IMPLIED = new Envelope(Long.MIN_VALUE, Headers.NONE);

    private static final int TIMER = 0;
    private static final int RECORD = 1;
    private static final int TIMER_KEY_LENGTH_AT = 2 + Integer.BYTES;
    private static final int EVENT_CAUSE_BYTES = 1 + 2 * Integer.BYTES + Long.BYTES;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final ByteReader in = new ByteReader();
    public final Slice cause = new Slice();
    public final Slice key = new Slice();
    public final Slice value = new Slice();
    public int node;
    public long tag;

    public static void writeEventCause(ByteWriter out, LaneId lane, long offset) {
        out.putByte(RECORD);
        out.putInt(lane.stage());
        out.putInt(lane.index());
        out.putLong(offset);
    }

    /// For a bridge's copy that waits for its own timestamp. It names the original, so the order within a millisecond
    /// does not depend on that of the copying.
    public static void writeOriginalsCause(ByteWriter out, Stage home, Origin origin) {
        writeEventCause(
                out, new LaneId(home.index(), home.lanes() + origin.lane().index()), origin.offset());
    }

    /// The partition and offset that [#writeOriginalsCause] wrote.
    public static Origin originalOf(Slice cause, Stage home) {
        Origin event = eventOf(cause);
        return new Origin(new LaneId(event.lane().stage(), event.lane().index() - home.lanes()), event.offset());
    }

    /// The lane and offset that [#writeEventCause] wrote.
    public static Origin eventOf(Slice cause) {
        ByteReader fields = new ByteReader().reset(cause);
        var _ = fields.getByte();
        return new Origin(new LaneId(fields.getInt(), fields.getInt()), fields.getLong());
    }

    /// For one that counts on arrival. It follows those that waited for the same time, in later stages too.
    public static void writeArrivalCause(ByteWriter out, LaneId lane, long offset) {
        writeEventCause(out, new LaneId(lane.stage(), Integer.MIN_VALUE | lane.index()), offset);
    }

    /// Where the event lies whose cause has these fields.
    static String placeOfEvent(Stage stage, int lane, long offset, Layout layout) {
        String bridged =
                layout.graph().nodes().get(stage.root()) instanceof Node.Source source ? source.bridgedTopic() : null;
        Partition partition = bridged != null && lane >= stage.lanes()
                ? new Partition(bridged, lane - stage.lanes())
                : stage.partition(lane & Integer.MAX_VALUE);
        return "offset " + Origin.plainOffset(offset) + " of " + partition;
    }

    /// Where the event lies that a cause goes back to. Null for a timer's or a total's, and for foreign bytes.
    static @Nullable String placeOfEvent(byte[] cause, Layout layout) {
        ByteBuffer in = ByteBuffer.wrap(cause);
        if (cause.length < EVENT_CAUSE_BYTES || in.get() != RECORD) {
            return null;
        }
        int stage = in.getInt();
        int lane = in.getInt();
        return stage < 0 || stage >= layout.stages().size()
                ? null
                : placeOfEvent(layout.stage(stage), lane, in.getLong(), layout);
    }

    /// Writes what all of a key's timer entries start with.
    static void writeTimerPrefix(ByteWriter out, int stage, Slice key) {
        out.putByte(TIMER);
        writeCausePrefix(out, stage, key);
    }

    private static void writeCausePrefix(ByteWriter out, int stage, Slice key) {
        out.putByte(TIMER);
        out.putInt(stage);
        out.putInt(key.length());
        key.copyTo(out);
    }

    public static void writeTimer(ByteWriter out, int stage, Slice key, int node, long tag) {
        out.putByte(TIMER);
        writeTimerCause(out, stage, key, node, tag);
    }

    static void writeTimerCause(ByteWriter out, int stage, Slice key, int node, long tag) {
        writeCausePrefix(out, stage, key);
        out.putInt(~node);
        out.putLong(tag ^ Long.MIN_VALUE);
    }

    @SuppressWarnings("ReferenceEquality")
    public static void writeRecord(ByteWriter out, Slice cause, Slice key, Slice value, Envelope envelope) {
        out.putByte(RECORD);
        cause.copyTo(out);
        ByteReader.putSized(out, key);
        ByteReader.putSized(out, value);
        if (envelope == IMPLIED) {
            out.putByte(0);
        } else {
            envelope.writeTo(out);
        }
        out.putInt(cause.length());
    }

    public static boolean isTimer(Slice entry) {
        return entry.array()[entry.offset()] == TIMER;
    }

    /// Whether it is a record whose whole cause [#writeEventCause] wrote. Those of one lane apply by their offsets.
    static boolean isEvent(Slice entry) {
        return !isTimer(entry)
                && causeLength(entry) == EVENT_CAUSE_BYTES
                && entry.array()[entry.offset() + 1] == RECORD;
    }

    /// The stage and lane in such a cause, as one number.
    static long laneOfEvent(Slice entry) {
        return (long) LONG.get(entry.array(), entry.offset() + 2);
    }

    static long offsetOfEvent(Slice entry) {
        return (long) LONG.get(entry.array(), entry.offset() + 2 + Long.BYTES);
    }

    public static int compare(Slice one, Slice other) {
        return Arrays.compareUnsigned(
                one.array(), one.offset(), endOf(one), other.array(), other.offset(), endOf(other));
    }

    /// Whether two entries for one time are the same timer, or copies of one record.
    static boolean isRepeat(Slice one, Slice other) {
        int differsAt = mismatch(one, other);
        return differsAt < 0 || (!isTimer(one) && differsAt > causeLength(one));
    }

    /// The [KeyHash] of the key in a timer, or in a timer's prefix.
    static int keyHashOf(Slice timer) {
        int lengthAt = timer.offset() + TIMER_KEY_LENGTH_AT;
        return KeyHash.of(
                timer.array(),
                lengthAt + Integer.BYTES,
                ByteBuffer.wrap(timer.array()).getInt(lengthAt));
    }

    static Slice keyOf(Slice timer) {
        int lengthAt = timer.offset() + TIMER_KEY_LENGTH_AT;
        return new Slice().set(timer.array(), lengthAt + Integer.BYTES, (int) INT.get(timer.array(), lengthAt));
    }

    static boolean startsWith(Slice timer, Slice prefix) {
        return mismatch(prefix, timer) == prefix.length();
    }

    public static Slice causeOf(Slice record) {
        return new Slice().set(record.array(), record.offset() + 1, causeLength(record));
    }

    /// The first bytes of an entry, which its repeats share.
    static Slice identityOf(Slice entry) {
        return new Slice().set(entry.array(), entry.offset(), isTimer(entry) ? entry.length() : 1 + causeLength(entry));
    }

    private static int causeLength(Slice record) {
        return (int) INT.get(record.array(), endOf(record) - Integer.BYTES);
    }

    private static int mismatch(Slice one, Slice other) {
        return Arrays.mismatch(one.array(), one.offset(), endOf(one), other.array(), other.offset(), endOf(other));
    }

    private static int endOf(Slice bytes) {
        return bytes.offset() + bytes.length();
    }

    /// That of the record entry which was read last, and is due at this time.
    public Envelope envelope(long timeMs) {
        int length = in.remaining() - Integer.BYTES;
        return length == 1
                ? new Envelope(timeMs, Headers.NONE)
                : Envelope.read(value.array(), value.offset() + Math.max(value.length(), 0), length);
    }

    /// The [KeyHash] of the entry that was read last.
    int keyHash() {
        return KeyHash.of(key.array(), key.offset(), key.length());
    }

    /// Points this object's fields at an entry's parts.
    public void read(Slice entry) {
        byte[] bytes = entry.array();
        if (isTimer(entry)) {
            cause.set(bytes, entry.offset() + 1, entry.length() - 1);
            in.reset(bytes, entry.offset() + TIMER_KEY_LENGTH_AT, entry.length() - TIMER_KEY_LENGTH_AT);
            in.getBytes(in.getInt(), key);
            value.set(bytes, 0, -1);
            node = ~in.getInt();
            tag = in.getLong() ^ Long.MIN_VALUE;
        } else {
            in.reset(bytes, entry.offset() + 1, entry.length() - 1);
            in.getBytes(causeLength(entry), cause);
            in.getSized(key);
            in.getSized(value);
        }
    }
}
