package dev.tidewater.core.input;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.bin.LaneEvent;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Splice;
import dev.tidewater.internal.graph.Envelope;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The next records of a lane, classified once and kept as numbers. The bytes stay where the reader has them.
///
/// A writer has one, which its cursors use in turn, each for one slice of work. As a [LaneEvent] it is the plain event
/// that it was last moved to.
public final class EventBlock implements LaneEvent {
    /// Says how far bins may run ahead of their cursor.
    public interface Dating {
        /// The lane's time at a record, or [Long#MAX_VALUE] if nothing may be run from there on.
        long timeAt(InputRecord record, long beforeMs);
    }

    private static final int WIDTH = 8;
    private static final int KEY_AT = 0;
    private static final int KEY_LENGTH = 1;
    private static final int VALUE_AT = 2;
    private static final int VALUE_LENGTH = 3;
    private static final int KEY_HASH = 4;
    private static final int BIN = 5;
    /// From that of the first record.
    private static final int OFFSET = 6;
    /// The number of its [Stretch], above a bit that says whether it [#follows]. Negative unless it is plain.
    private static final int STRETCH = 7;

    private static final int FOLLOWS = 1;
    private static final int NOT_PLAIN = -2;
    private static final long NO_STAMP = Long.MIN_VALUE;
    private static final byte[] NONE = {};

    /// Plain events that have one time and lie in the same arrays, as those of a batch do.
    private static final class Stretch {
        byte[] keys = NONE;
        byte[] values = NONE;
        long timeMs;

        @SuppressWarnings("ReferenceEquality")
        boolean has(Slice key, Slice value) {
            return keys == key.array() && values == value.array();
        }

        @SuppressWarnings("ReferenceEquality")
        boolean holdsAllIn(byte[] bytes) {
            return keys == bytes && values == bytes;
        }
    }

    public final BinOrder byBin = new BinOrder();

    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private final Consumer<ByteWriter> cause = this::writeCause;
    private final Consumer<LogRecord> adder = this::add;

    /// Where the first and the last bytes are of the events that it is loading.
    private final int[] ends = new int[128];

    private int[] fields = {};
    private Stretch[] stretches = {};
    private int stretchCount;
    private int count;
    private long firstOffset;
    private int current;

    private @Nullable LaneInput input;
    private @Nullable InputRecord classified;
    private @Nullable Dating dating;
    /// While it is filled: the stamp of the last record if that was plain, and the lane's time there.
    private long plainStampMs;

    private long timeMs;
    private int datedCount;

    /// Replaces its records by up to `most` that the reader has fetched. Call [LogReader#peek] afterwards.
    public void fill(LaneInput lane, LogReader records, int most) {
        fill(lane, records, most, (_, _) -> Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /// The same, and finds the lane's time at each record, for as many as may be run ahead of their cursor.
    public void fill(LaneInput lane, LogReader records, int most, Dating times, long laneMs) {
        clear();
        input = lane;
        classified = lane.newRecord();
        dating = times;
        timeMs = laneMs;
        plainStampMs = NO_STAMP;
        records.preview(most, adder);
    }

    /// Lets go of the reader's memory.
    public void clear() {
        for (int i = 0; i < stretchCount; i++) {
            stretches[i].keys = NONE;
            stretches[i].values = NONE;
        }
        key.set(NONE, 0, -1);
        value.set(NONE, 0, -1);
        input = null;
        classified = null;
        dating = null;
        stretchCount = 0;
        count = 0;
        datedCount = 0;
    }

    private void add(LogRecord next) {
        LaneInput lane = requireNonNull(input);
        Slice nextKey = next.key();
        Slice nextValue = next.value();
        long offset = next.offset();
        boolean isLikeLast = plainStampMs != NO_STAMP
                && next.timestampMs() == plainStampMs
                && offset - firstOffset <= Integer.MAX_VALUE
                && isRunnable(next)
                && stretches[stretchCount - 1].has(nextKey, nextValue)
                && lane.isSurelyPlain(next);
        int stretch = isLikeLast ? (stretchCount - 1) << 1 | FOLLOWS : beginStretch(lane, next);
        if (offset - firstOffset > Integer.MAX_VALUE) {
            return;
        }
        int at = count++ * WIDTH;
        datedCount = timeMs == Long.MAX_VALUE ? datedCount : count;
        if (at == fields.length) {
            fields = Arrays.copyOf(fields, Math.max(16 * WIDTH, 2 * at));
        }
        int[] all = fields;
        all[at + STRETCH] = stretch;
        all[at + KEY_AT] = nextKey.offset();
        all[at + KEY_LENGTH] = nextKey.length();
        all[at + VALUE_AT] = nextValue.offset();
        all[at + VALUE_LENGTH] = nextValue.length();
        all[at + KEY_HASH] = next.keyHash();
        all[at + BIN] = isLikeLast
                ? lane.binOf(next.keyHash())
                : requireNonNull(classified).bin();
        all[at + OFFSET] = (int) (offset - firstOffset);
    }

    private static boolean isRunnable(LogRecord event) {
        return event.isStampedByBroker() && !InputRecord.isTooLarge(event);
    }

    /// Classifies a record in full, and returns what [#STRETCH] has for it.
    private int beginStretch(LaneInput lane, LogRecord next) {
        InputRecord record = lane.classify(next, requireNonNull(classified));
        firstOffset = count == 0 ? next.offset() : firstOffset;
        boolean isPlain = record.isPlain() && isRunnable(next);
        boolean follows = isPlain
                && plainStampMs != NO_STAMP
                && next.timestampMs() == plainStampMs
                && lane.treatsLikeNeighbour(next.offset(), offset(count - 1));
        if (!follows && timeMs != Long.MAX_VALUE) {
            boolean mayBePassed = isPlain || record.kind == InputRecord.Kind.CONTROL;
            timeMs = mayBePassed ? requireNonNull(dating).timeAt(record, timeMs) : Long.MAX_VALUE;
        }
        plainStampMs = isPlain ? next.timestampMs() : NO_STAMP;
        if (!isPlain) {
            return NOT_PLAIN;
        }
        if (!follows || !stretches[stretchCount - 1].has(next.key(), next.value())) {
            addStretch(next.key().array(), next.value().array());
        }
        return (stretchCount - 1) << 1 | (follows ? FOLLOWS : 0);
    }

    private void addStretch(byte[] keys, byte[] values) {
        if (stretchCount == stretches.length) {
            stretches = Arrays.copyOf(stretches, Math.max(4, 2 * stretchCount));
            Arrays.setAll(stretches, i -> i < stretchCount ? stretches[i] : new Stretch());
        }
        Stretch stretch = stretches[stretchCount];
        stretch.keys = keys;
        stretch.values = values;
        stretch.timeMs = timeMs;
        stretchCount++;
    }

    public int count() {
        return count;
    }

    /// How many of the first records have a [#timeMs]. Each of those is a plain event, a tick or a frontier.
    public int datedCount() {
        return datedCount;
    }

    public long offset(int index) {
        return firstOffset + fields[index * WIDTH + OFFSET];
    }

    public int keyHash(int index) {
        return fields[index * WIDTH + KEY_HASH];
    }

    public int bin(int index) {
        return fields[index * WIDTH + BIN];
    }

    /// Whether a record [InputRecord#isPlain], has a broker's stamp, and is not too large to be run.
    public boolean isPlain(int index) {
        return fields[index * WIDTH + STRETCH] >= 0;
    }

    /// Whether it is plain and has the stamp of a plain event just before it, so that it changes nothing but its bin.
    public boolean follows(int index) {
        return (fields[index * WIDTH + STRETCH] & FOLLOWS) != 0;
    }

    /// The lane's time at a plain event.
    public long timeMs(int index) {
        return stretchOf(index).timeMs;
    }

    /// Loads the events between two places of [#byBin] into the processor's cache. The result means nothing.
    ///
    /// Each step from an index to the bytes has a short loop of its own, so that many misses overlap.
    public int touch(int from, int to) {
        int[] all = fields;
        int sum = 0;
        for (int place = from; place < to; place++) {
            sum += all[byBin.index(place) * WIDTH] + all[byBin.index(place) * WIDTH + WIDTH - 1];
        }
        for (int place = from; place < to; ) {
            byte[] bytes = stretchOf(byBin.index(place)).values;
            int found = 0;
            for (;
                    place < to
                            && found < ends.length
                            && stretchOf(byBin.index(place)).holdsAllIn(bytes);
                    place++) {
                int at = byBin.index(place) * WIDTH;
                ends[found++] = all[at + KEY_AT];
                ends[found++] =
                        all[at + VALUE_LENGTH] > 0 ? all[at + VALUE_AT] + all[at + VALUE_LENGTH] - 1 : all[at + KEY_AT];
            }
            for (int i = 0; i < found; i++) {
                sum += bytes[ends[i]];
            }
            place += found == 0 ? 1 : 0;
        }
        return sum;
    }

    private Stretch stretchOf(int index) {
        return stretches[fields[index * WIDTH + STRETCH] >> 1];
    }

    /// Makes it stand for a plain event.
    public LaneEvent moveTo(int index) {
        int[] all = fields;
        int at = index * WIDTH;
        Stretch stretch = stretches[all[at + STRETCH] >> 1];
        key.set(stretch.keys, all[at + KEY_AT], all[at + KEY_LENGTH]);
        value.set(stretch.values, all[at + VALUE_AT], all[at + VALUE_LENGTH]);
        current = index;
        return this;
    }

    @Override
    public Slice key() {
        return key;
    }

    @Override
    public int keyHash() {
        return keyHash(current);
    }

    @Override
    public Slice value() {
        return value;
    }

    @Override
    public long offset() {
        return offset(current);
    }

    @Override
    public Consumer<ByteWriter> cause() {
        return cause;
    }

    private void writeCause(ByteWriter out) {
        Entries.writeEventCause(out, requireNonNull(input).splice.laneAt(offset()), Splice.inPartition(offset()));
    }

    @Override
    public Envelope envelope() {
        throw new IllegalStateException("a block has no envelopes; see Intake.takesBlocksAt");
    }
}
