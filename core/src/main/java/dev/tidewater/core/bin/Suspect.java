package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.internal.guard.Limits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// An input that has failed here, and might not elsewhere. Its bin waits until it is rejected by a decision that all
/// share, or succeeds when it is tried again.
public final class Suspect {
    private static final int MAX_KEY_BYTES = 100;
    private static final int TIMER = 0;
    private static final int TIMER_KEY_AT = 1 + 2 * Integer.BYTES;

    public final int bin;
    public final InputId id;
    /// A hash of its key.
    public final long keyId;

    private final int stage;
    private final byte[] cause;
    private final byte[] key;
    private final boolean isOfAgenda;

    Failure failure;
    /// The cells of the copy that met it last, once all that comes before it for its key had run.
    @Nullable
    BinState metBy;

    boolean isRetryDue;
    Duration retryTime = Limits.GENEROUS.time();
    /// The [Suspects.Stuck#attempt] that it was last allowed, or 0.
    int attempt;

    Suspect(int stage, int bin, InputId id, byte[] cause, byte[] key, boolean isOfAgenda, Failure failure) {
        this.stage = stage;
        this.bin = bin;
        this.id = id;
        this.cause = cause;
        this.key = key;
        this.isOfAgenda = isOfAgenda;
        this.failure = failure;
        this.keyId = keyIdOf(key);
    }

    static long keyIdOf(byte[] key) {
        return UUID.nameUUIDFromBytes(key).getMostSignificantBits();
    }

    public int keyHash() {
        return KeyHash.of(key, 0, key.length);
    }

    public Failure failure() {
        return failure;
    }

    /// Whether this copy of the bin has come to it, and so has not applied it.
    public boolean holdsUp(Bin copy) {
        return copy.cells.equals(metBy);
    }

    /// Has it run within generous limits when its bin next comes to it.
    public void retry() {
        isRetryDue = true;
    }

    /// The same for a stuck input's present attempt, unless it has had that already.
    public void allow(int allowed, long limitMs) {
        isRetryDue |= attempt != allowed;
        attempt = allowed;
        retryTime = Duration.ofMillis(limitMs);
    }

    /// Takes back a try that has not begun.
    public void forbid() {
        if (isRetryDue) {
            isRetryDue = false;
            attempt = 0;
        }
    }

    public boolean isStuck() {
        return failure.kind() == Failure.Kind.STUCK;
    }

    /// Whether it is an event whose record, or whose original, lies in its key's lane.
    public boolean isInOwnLane(Layout layout) {
        return cause[0] != TIMER
                && causeStage() == stage
                && ByteBuffer.wrap(cause).getInt(1 + Integer.BYTES)
                        == layout.stage(stage).laneOf(KeyHash.of(key, 0, key.length));
    }

    public boolean isRetryDue() {
        return isRetryDue;
    }

    public boolean isTimer() {
        return cause[0] == TIMER && causeStage() == stage;
    }

    /// Whether it is an event that applies where it lies in the lane.
    public boolean isEvent() {
        return cause[0] != TIMER && causeStage() == stage && !isOfAgenda;
    }

    /// The operator whose timer it is.
    int node() {
        return ~ByteBuffer.wrap(cause).getInt(TIMER_KEY_AT + key.length);
    }

    private int causeStage() {
        return ByteBuffer.wrap(cause).getInt(1);
    }

    /// The offset of the event that it is, or that it comes from.
    public long offset() {
        return ByteBuffer.wrap(cause).getLong(1 + 2 * Integer.BYTES);
    }

    /// Whether an exchange's record with this time and cause shows that a worker got past it: the record comes from it,
    /// or from a later timer of its key.
    public boolean isPassedBy(long timeMs, Slice recordCause) {
        if (timeMs == id.timeMs()) {
            return startsWith(recordCause, cause);
        }
        return timeMs > id.timeMs() && startsWith(recordCause, keysTimers());
    }

    /// What the causes of its key's timers start with.
    private byte[] keysTimers() {
        return ByteBuffer.allocate(TIMER_KEY_AT + key.length)
                .put((byte) TIMER)
                .putInt(stage)
                .putInt(key.length)
                .put(key)
                .array();
    }

    /// A hash of an exchange's record. If a suspect [#isPassedBy] the record, it is among that one's [#marks].
    public static int markOf(long timeMs, Slice recordCause, int stage) {
        ByteReader in = new ByteReader().reset(recordCause);
        boolean isOfTimer = in.getByte() == TIMER && in.getInt() == stage;
        int length = isOfTimer ? TIMER_KEY_AT + in.getInt() : recordCause.length() - Integer.BYTES;
        Objects.checkIndex(length, recordCause.length());
        return KeyHash.of(recordCause.array(), recordCause.offset(), length) + (isOfTimer ? 0 : Long.hashCode(timeMs));
    }

    public IntStream marks() {
        byte[] timers = keysTimers();
        return IntStream.of(
                KeyHash.of(timers, 0, timers.length), KeyHash.of(cause, 0, cause.length) + Long.hashCode(id.timeMs()));
    }

    private static boolean startsWith(Slice bytes, byte[] prefix) {
        int at = bytes.offset();
        return bytes.length() >= prefix.length
                && Arrays.equals(bytes.array(), at, at + prefix.length, prefix, 0, prefix.length);
    }

    /// Says which input it is, so that an operator can find it.
    public String describe(Layout layout) {
        Instant time = Instant.ofEpochMilli(id.timeMs());
        if (Block.isIn(Slice.of(cause))) {
            Block from = Block.read(Slice.of(cause));
            return "the total that bins %d to %d of stage %d sent to %s for %s"
                    .formatted(
                            from.first(),
                            from.end() - 1,
                            from.stage(),
                            layout.stage(stage).topic(),
                            time);
        }
        ByteReader in = new ByteReader().reset(cause, 1, cause.length - 1);
        int from = in.getInt();
        String origin;
        if (cause[0] == TIMER) {
            in.getBytes(in.getInt() + Integer.BYTES, new Slice());
            origin = "the timer with tag %d for %s in stage %d".formatted(in.getLong() ^ Long.MIN_VALUE, time, from);
        } else {
            int lane = in.getInt();
            origin = Entries.placeOfEvent(layout.stage(from), lane, offset(), layout);
        }
        return from == stage ? origin : "a record of " + layout.stage(stage).topic() + " that comes from " + origin;
    }

    /// The start of its key: as it is if that is plain text, and otherwise in hexadecimal.
    public String keyText() {
        String text = new String(key, UTF_8);
        boolean isText = text.chars().noneMatch(c -> Character.isISOControl(c) || c == '\uFFFD');
        String whole = isText ? text : "0x" + HexFormat.of().formatHex(key, 0, Math.min(key.length, MAX_KEY_BYTES));
        return whole.length() > MAX_KEY_BYTES ? whole.substring(0, MAX_KEY_BYTES) + "..." : whole;
    }
}
