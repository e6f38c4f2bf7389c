package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.progress.Salvage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.internal.graph.Envelope;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A bridged record, as far as a copy from before a rollback shows it.
///
/// @param rollback the last one that the copy's ferry knew of
record StaleCopy(
        Origin origin, int rollback, long timestampMs, Slice key, Slice value, Envelope copied, boolean isTooLarge)
        implements LogRecord {
    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);

    /// @param delayMs what the ferry adds to a timestamp
    static StaleCopy of(LogRecord copy, Origin origin, long delayMs) {
        return new StaleCopy(
                origin,
                RollbackHeader.of(copy),
                Math.max(0, origin.timeMs() - delayMs),
                kept(copy.key()),
                kept(copy.value()),
                copy.copiedEnvelope(),
                copy.header(TOO_LARGE_HEADER) != null);
    }

    private static Slice kept(Slice bytes) {
        return bytes.isNull() ? new Slice() : Slice.of(bytes.toArray());
    }

    /// The copy of a lost record must not count, since its producer may send it again.
    boolean isTrustedBy(Salvage salvage) {
        return salvage.doubts().stream()
                .noneMatch(doubt -> doubt.partition() == origin.lane().index()
                        && doubt.from() <= offset()
                        && rollback < doubt.rollback());
    }

    boolean isCopyOf(LogRecord original, boolean hasOtherKey) {
        return (hasOtherKey || Arrays.equals(key.toArray(), original.key().toArray()))
                && Arrays.equals(value.toArray(), original.value().toArray());
    }

    @Override
    public long offset() {
        return Origin.plainOffset(origin.offset());
    }

    /// Its time has been judged already.
    @Override
    public boolean isStampedByBroker() {
        return false;
    }

    @Override
    public @Nullable Slice header(byte[] name) {
        return isTooLarge && Arrays.equals(name, TOO_LARGE_HEADER) ? Slice.of(new byte[0]) : null;
    }

    /// Only the [#envelope] has them.
    @Override
    public Headers headers() {
        return Headers.NONE;
    }

    @Override
    public Envelope envelope() {
        return copied.equals(Envelope.NONE) ? LogRecord.super.envelope() : copied;
    }
}
