package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Graph;
import java.time.Instant;

/// What a merged record's copy holds, and where it goes. One that cannot be an event is copied without its key to the
/// first lane, which rejects it once, however often it comes.
public final class Copies {
    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);

    private Copies() {}

    /// Cuts a record's key and value down to those of its copy, and returns the copy's lane.
    public static int shape(Slice key, Slice value, Stage home, int mostBytes) {
        if (key.length() > 0 && fits(key, value, mostBytes)) {
            return home.laneOf(KeyHash.of(key.array(), key.offset(), key.length()));
        }
        key.set(key.array(), key.offset(), key.length() == 0 ? 0 : -1);
        value.set(value.array(), value.offset(), Math.min(value.length(), Topic.MAX_FORWARD_BYTES));
        return 0;
    }

    /// Whether a record passes the limit, or its reader has left out its contents for their size.
    static boolean isTooLarge(LogRecord record, int mostBytes) {
        return isUnread(record) || !fits(record.key(), record.value(), mostBytes);
    }

    static boolean isUnread(LogRecord record) {
        return record.key().isNull() && record.header(TOO_LARGE_HEADER) != null;
    }

    /// Why a copy cannot count at its own timestamp, in a lane that has reached `laneMs`.
    public static String whyLate(Origin origin, long laneMs) {
        return origin.timeMs() == 0
                ? "the record has no timestamp, or one that is over an hour in the future"
                : "the record is late: its timestamp is " + Instant.ofEpochMilli(origin.timeMs())
                        + ", and the job had reached " + Instant.ofEpochMilli(laneMs);
    }

    /// The end of a reject's reason, which leads to the original.
    public static String whereFrom(Origin origin) {
        return "; see offset " + Origin.plainOffset(origin.offset()) + " of the bridged topic's partition "
                + origin.lane().index();
    }

    private static boolean fits(Slice key, Slice value, int mostBytes) {
        return (long) key.length() + value.length() <= mostBytes;
    }

    /// Whether a record cannot be an event.
    public static boolean isUnfit(LogRecord record, int mostBytes) {
        return record.key().length() <= 0 || isTooLarge(record, mostBytes);
    }

    /// The limit for the record at an offset. An older job's rises at recorded offsets; see [SizeLimit].
    public static int mostBytes(JobSpec spec, Partition bridged, long offset) {
        boolean isRaised = spec.format() >= Formats.FOURTH
                || (spec.migration() != null && offset >= spec.migrationOrNone().end(bridged));
        return isRaised ? Graph.MAX_RECORD_BYTES : Topic.MAX_FORWARD_BYTES;
    }

    /// Whether new records may be as large as in a source.
    public static boolean hasFullLimit(JobSpec spec) {
        return spec.format() >= Formats.FOURTH || spec.migration() != null;
    }

    /// The header of a copy whose original has passed a limit. It has a byte if that was the full limit.
    static Header tooLargeHeader(int mostBytes) {
        return new Header(Topic.TOO_LARGE_HEADER, Slice.of(new byte[mostBytes == Graph.MAX_RECORD_BYTES ? 1 : 0]));
    }

    /// Why the original of a copy with that header cannot be an event. Release 0.4.0 left the header empty.
    public static String whyTooLarge(JobSpec spec, Slice header) {
        boolean hadFullLimit = spec.format() >= Formats.FOURTH || header.length() > 0;
        return "the record has more than " + (hadFullLimit ? Graph.MAX_RECORD_BYTES : Topic.MAX_FORWARD_BYTES)
                + " bytes";
    }

    /// Whether a record is never late, since a bridge of the first format had moved time on without regard to it.
    ///
    /// @param timeMs that of its copy
    public static boolean isExcused(JobSpec spec, Partition bridged, long offset, long timeMs) {
        Migration migration = spec.migrationOrNone();
        return spec.format() == Formats.FIRST
                && (offset < migration.end(bridged) || (timeMs != 0 && timeMs <= migration.atMs()));
    }

    /// Whether a bridge of the first format has rejected the record itself, so that it gets no copy.
    public static boolean wasRejected(JobSpec spec, Partition bridged, LogRecord record) {
        return isUnfit(record, Topic.MAX_FORWARD_BYTES)
                && record.offset() < spec.migrationOrNone().cutover(bridged).rejectFrom();
    }

    /// Whether the savepoint that the job was started from covers a record, although it lies beyond the job's start.
    public static boolean wasCopied(JobSpec spec, Partition bridged, LogRecord record) {
        for (Restoration.Copied copied : spec.inheritance().copied()) {
            if (copied.topic().equals(bridged.topic())) {
                int lane = isUnfit(record, Graph.MAX_RECORD_BYTES)
                        ? 0
                        : (record.keyHash() & Integer.MAX_VALUE)
                                % copied.lanes().size();
                if (record.offset() <= copied.lanes().get(lane).getOrDefault(bridged.index(), -1L)) {
                    return true;
                }
            }
        }
        return false;
    }
}
