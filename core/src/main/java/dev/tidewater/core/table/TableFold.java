package dev.tidewater.core.table;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.table.TableHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Adds up the table log's records, from any offset on. It knows nothing until it has met a whole update, and from then
/// on agrees with every other fold of the log.
public final class TableFold {
    private static final int HEAD_BYTES = 2 + Long.BYTES + Integer.BYTES;

    /// What reading a record costs, as the bytes that could be read in that time.
    static final int RECORD_COST = 1 << 10;

    private final List<SetBack> setBacks;
    private final ByteWriter parts = new ByteWriter();

    /// The offsets of the first and the next part of the update in hand.
    private long firstPart;

    private long nextPart = -1;
    private TableState state = TableState.NONE;
    private long fromMs;
    private TableUpdate.@Nullable Head last;
    private long wholeOffset = -1;
    private long costSinceWhole;

    /// Takes the times to which the job has been set back, in order.
    public TableFold(List<SetBack> setBacks) {
        this.setBacks = setBacks;
    }

    /// Takes the next record, and returns whether that has completed an update which counts.
    public boolean accept(long offset, Slice value) {
        return take(offset, value) != null;
    }

    /// The same, but returns that update.
    @Nullable
    TableUpdate take(long offset, Slice value) {
        costSinceWhole += RECORD_COST + value.length();
        TableUpdate update = assemble(offset, value);
        return update != null && apply(update) ? update : null;
    }

    private boolean apply(TableUpdate update) {
        TableUpdate.Head head = update.head;
        switch (Placing.of(head, setBacks)) {
            case Placing.Span span
            when head.whole() ? span.untilMs() >= state.untilMs() : isNext(head) -> {
                fromMs = Math.max(span.fromMs(), state.untilMs());
                state = update.applyTo(state).cutAt(span.untilMs());
                if (head.whole()) {
                    wholeOffset = firstPart;
                    costSinceWhole = 0;
                }
            }
            case Placing.Unsettled _
            when head.whole() ? isNoEarlier(head) : isNext(head) -> {
                fromMs = state.untilMs();
                state = update.applyTo(state).cutAt(fromMs);
            }
            case Placing.Span _, Placing.Unsettled _, Placing.Dropped _ -> {
                return false;
            }
        }
        last = head;
        return true;
    }

    /// After a hole in the log it is not, and only a whole update counts.
    private boolean isNext(TableUpdate.Head head) {
        return head.fromMs() == (last != null && isAlike(head, last) ? last.untilMs() : state.untilMs());
    }

    /// One that has no time of its own cannot begin a fold.
    private boolean isNoEarlier(TableUpdate.Head head) {
        return last != null
                && (isAlike(head, last)
                        ? head.untilMs() >= last.untilMs()
                        : head.made().setBacks() > last.made().setBacks());
    }

    /// Whether no set-back came between them.
    private static boolean isAlike(TableUpdate.Head one, TableUpdate.Head other) {
        return one.made().setBacks() == other.made().setBacks();
    }

    private @Nullable TableUpdate assemble(long offset, Slice value) {
        if (value.length() < HEAD_BYTES) {
            return null;
        }
        ByteReader in = new ByteReader().reset(value);
        int format = in.getByte();
        if (in.getLong() != offset) {
            return null;
        }
        if (format != TableUpdate.FORMAT) {
            throw new IllegalStateException("a record of the table log needs a newer Tidewater");
        }
        int checksum = in.getInt();
        int flags = in.getByte();
        if ((flags & TableUpdate.FIRST_PART) != 0) {
            parts.release();
            firstPart = offset;
        } else if (offset != nextPart) {
            return null;
        }
        nextPart = offset + 1;
        in.getBytes(in.remaining(), new Slice()).copyTo(parts);
        if ((flags & TableUpdate.LAST_PART) == 0) {
            return null;
        }
        // In a log that has gone back, one leader's last parts may land behind another's first ones.
        Slice whole = new Slice().set(parts);
        TableUpdate update = TableUpdate.checksumOf(whole) == checksum ? TableUpdate.decode(whole) : null;
        parts.release();
        nextPart = -1;
        return update;
    }

    public TableState state() {
        return state;
    }

    /// When the span of the last update begins.
    public long fromMs() {
        return fromMs;
    }

    /// When the last update was made.
    long madeMs() {
        return last == null ? 0 : last.made().atMs();
    }

    /// Where the last whole update begins, or -1. No time from that update's on needs an earlier record.
    public long wholeOffset() {
        return wholeOffset;
    }

    long costSinceWhole() {
        return costSinceWhole;
    }

    /// Has a history take in the last update.
    public void copyTo(TableHistory history) {
        state.rows().forEach((topic, rows) -> history.set(topic, fromMs, rows));
    }
}
