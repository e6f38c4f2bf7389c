package dev.tidewater.core.input;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.bin.LaneEvent;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A record of a lane, with what [LaneInput#classify] has found it to be. It is reused, and is valid for as long as its
/// [LogRecord].
public final class InputRecord implements LaneEvent {
    static final int NEVER = Integer.MAX_VALUE;

    /// What a record is in its lane.
    public enum Kind {
        /// An event in its key's lane, or the copy of one that names its [Origin].
        EVENT,
        /// An event whose key belongs to another lane.
        MISPLACED,
        /// A record whose key is null or empty, and which is no control record.
        KEYLESS,
        /// What an earlier stage has sent.
        EXCHANGED,
        /// A record that a resize has left to another lane.
        ELSEWHERE,
        CONTROL
    }

    Kind kind = Kind.CONTROL;
    int bin;
    boolean isAtHome;
    boolean isVoid;
    /// Whether it has an origin's header, which anyone can write.
    boolean claimsOrigin;
    /// Whether it may be a bridge's copy that is to wait for its time.
    boolean mayWait;
    /// The [Rules] from which on it is rejected as another job's copy, or [#NEVER] if it is no such copy.
    int foreignFromRules = NEVER;

    @Nullable
    Control control;
    /// Null unless this job has signed it.
    @Nullable
    Origin origin;
    /// The same, if it is a bridge's copy in a form from before the fifth format.
    @Nullable
    Origin undeclaredOrigin;

    private final Splice splice;
    private final Consumer<ByteWriter> cause = this::writeCause;
    private @Nullable LogRecord record;

    InputRecord(Splice splice) {
        this.splice = splice;
    }

    @SuppressWarnings("ReferenceEquality")
    void view(LogRecord next) {
        if (record != next) { // Storing a reference costs far more than loading one.
            record = next;
        }
    }

    public LogRecord record() {
        return requireNonNull(record);
    }

    public Kind kind() {
        return kind;
    }

    /// The bin that handles it, unless it is a control record.
    public int bin() {
        return bin;
    }

    public @Nullable Control control() {
        return control;
    }

    /// Whether it is to have no effect, since a loss has been accepted after it was derived, or since it is among the
    /// [FormerRecords].
    public boolean isVoid() {
        return isVoid;
    }

    /// Whether it is an event just as a producer sent it to its key's lane, as nearly all of a source's records are.
    public boolean isPlain() {
        return kind == Kind.EVENT && !claimsOrigin && !isVoid;
    }

    /// Whether it [#isPlain], and not too large to be run.
    public boolean isRunnable() {
        return isPlain() && !isTooLarge();
    }

    /// The time at which it would run in a lane that waits and has this stamp, or 0 if it is no event there.
    public long dueMs(long stampMs) {
        if (kind != Kind.EVENT) {
            return 0;
        }
        return origin != null ? origin.timeMs() : stampMs;
    }

    /// Whether it does nothing but move the lane's time on.
    public boolean isTick() {
        return kind == Kind.CONTROL && value().isNull();
    }

    /// Whether the job's code is to run on it here, unless it is a repeat, late or too large.
    boolean isOwnEvent() {
        return kind == Kind.EVENT && foreignFromRules == NEVER;
    }

    boolean isTooLarge() {
        return isTooLarge(record());
    }

    static boolean isTooLarge(LogRecord event) {
        return (long) event.key().length() + Math.max(event.value().length(), 0) > Graph.MAX_RECORD_BYTES;
    }

    @Override
    public Slice key() {
        return record().key();
    }

    @Override
    public int keyHash() {
        return record().keyHash();
    }

    @Override
    public Slice value() {
        return record().value();
    }

    @Override
    public long offset() {
        return record().offset();
    }

    @Override
    public Consumer<ByteWriter> cause() {
        return cause;
    }

    private void writeCause(ByteWriter out) {
        LaneId lane = splice.laneAt(offset());
        if (kind == Kind.EVENT && origin != null && origin.timing() != null) {
            Entries.writeArrivalCause(out, lane, Splice.inPartition(offset()));
        } else {
            Entries.writeEventCause(out, lane, Splice.inPartition(offset()));
        }
    }

    /// That of its original, if it is a copy.
    @Override
    public Envelope envelope() {
        return origin == null ? record().envelope() : record().copiedEnvelope();
    }
}
