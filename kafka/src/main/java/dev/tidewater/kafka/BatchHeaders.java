package dev.tidewater.kafka;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Partition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads the headers of the batches of a fetch, without looking at their records.
final class BatchHeaders {
    /// Compaction sets this when it first passes a tombstone or a marker, which changes the batch's checksum.
    private static final int DELETE_HORIZON_BIT = 0x40;

    private BatchHeaders() {}

    /// Where the first batch begins in the log. There has to be a [#first].
    static long baseOffset(ByteBuffer fetched) {
        return fetched.getLong(fetched.position());
    }

    /// Null unless the fetch begins with a batch that is complete and sound.
    static @Nullable Landmark first(ByteBuffer fetched) {
        int at = fetched.position();
        int end = endOf(fetched, at);
        int base = fetched.arrayOffset();
        boolean isSound = end > 0
                && fetched.getInt(at + BatchFormat.CRC) == BatchFormat.checksum(fetched.array(), base + at, base + end);
        return isSound ? landmark(fetched, at) : null;
    }

    /// Where the batch after the [#first] begins in the log, even if it is cut short, or -1.
    static long secondOffset(ByteBuffer fetched) {
        int at = endOf(fetched, fetched.position());
        return fetched.limit() - at >= Long.BYTES ? fetched.getLong(at) : -1;
    }

    /// The last complete batch of a fetch whose checksums have been checked, if it has any.
    static @Nullable Landmark last(ByteBuffer fetched) {
        int last = -1;
        for (int at = fetched.position(), end; (end = endOf(fetched, at)) > 0; at = end) {
            last = at;
        }
        return last < 0 ? null : landmark(fetched, last);
    }

    /// The checksum leaves out a batch's offset. If it overlaps the next batch, either of the two may have gone bad.
    static boolean overlapsNext(ByteBuffer fetched, int at, int end, int limit) {
        return limit - end >= Long.BYTES && fetched.getLong(end) < nextOffset(fetched, at);
    }

    /// Where the last batch that follows a gap ends, or -1 if a fetch from that offset has no gap. If that is beyond
    /// the high watermark, its offset has risen. Others may lie there, since a broker notes the watermark first.
    static long endAfterGap(ByteBuffer fetched, long from) {
        long found = -1;
        long next = from;
        for (int at = fetched.position(), end; (end = endOf(fetched, at)) > 0; at = end) {
            boolean followsGap = fetched.getLong(at) > next;
            next = nextOffset(fetched, at);
            found = followsGap ? next : found;
        }
        return found;
    }

    /// Whether the first batch of a fetch from that offset is complete, and shows any sign of damage.
    static boolean beginsDamaged(ByteBuffer fetched, long from, long highWatermark) {
        int end = endOf(fetched, fetched.position());
        return end > 0
                && (first(fetched) == null
                        || overlapsNext(fetched, fetched.position(), end, fetched.limit())
                        || endAfterGap(fetched.duplicate().limit(end), from) > highWatermark);
    }

    /// The batches of a fetch up to the first one that ends at that offset. There has to be one.
    static ByteBuffer upTo(ByteBuffer fetched, long offset) {
        int at = fetched.position();
        while (nextOffset(fetched, at) != offset) {
            at = endOf(fetched, at);
        }
        return fetched.duplicate().limit(endOf(fetched, at));
    }

    private static long nextOffset(ByteBuffer fetched, int at) {
        return fetched.getLong(at) + fetched.getInt(at + BatchFormat.LAST_OFFSET_DELTA) + 1;
    }

    /// The ranges between two offsets that the batches of a fetch leave out.
    static List<Hole> holes(ByteBuffer fetched, Partition partition, long from, long to) {
        List<Hole> holes = new ArrayList<>();
        long next = from;
        for (int at = fetched.position(), end; next < to && (end = endOf(fetched, at)) > 0; at = end) {
            long base = fetched.getLong(at);
            if (base > next) {
                holes.add(new Hole(partition, next, base));
            }
            next = Math.max(next, nextOffset(fetched, at));
        }
        return holes;
    }

    /// The offset after the last batch from an offset on that is gone or lacks records, or 0.
    static long compactedTo(ByteBuffer fetched, long from) {
        long compactedTo = 0;
        long next = from;
        for (int at = fetched.position(), end; (end = endOf(fetched, at)) > 0; at = end) {
            long base = fetched.getLong(at);
            int offsets = fetched.getInt(at + BatchFormat.LAST_OFFSET_DELTA) + 1;
            if (fetched.getInt(at + BatchFormat.COUNT) < offsets) {
                compactedTo = base + offsets;
            } else if (base > next) {
                compactedTo = base;
            }
            next = Math.max(next, base + offsets);
        }
        return compactedTo;
    }

    /// The part of a fetch before its first batch with a transaction's records, or null if it has no such batch.
    static @Nullable ByteBuffer beforeTransaction(ByteBuffer fetched) {
        for (int at = fetched.position(), end; (end = endOf(fetched, at)) > 0; at = end) {
            int kind = fetched.getShort(at + BatchFormat.ATTRIBUTES)
                    & (BatchFormat.TRANSACTIONAL_BIT | BatchFormat.CONTROL_BIT);
            if (kind == BatchFormat.TRANSACTIONAL_BIT) {
                return fetched.duplicate().limit(at);
            }
        }
        return null;
    }

    /// Marks a batch as compaction does, so that its landmark's checksum does not count.
    static void markRewritten(byte[] batch) {
        ByteBuffer header = ByteBuffer.wrap(batch);
        header.putShort(BatchFormat.ATTRIBUTES, (short) (header.getShort(BatchFormat.ATTRIBUTES) | DELETE_HORIZON_BIT));
        header.putInt(BatchFormat.CRC, BatchFormat.checksum(batch, 0, batch.length));
    }

    /// Where the batch ends in the buffer, or -1 if it is cut short.
    private static int endOf(ByteBuffer fetched, int at) {
        int left = fetched.limit() - at;
        if (left < BatchFormat.RECORDS) {
            return -1;
        }
        long size = (long) BatchFormat.LEADER_EPOCH + fetched.getInt(at + BatchFormat.LENGTH);
        return size < BatchFormat.RECORDS || size > left ? -1 : at + (int) size;
    }

    /// Compaction keeps a batch's range of offsets and its leader epoch, and may change all else.
    private static Landmark landmark(ByteBuffer fetched, int at) {
        int lastDelta = fetched.getInt(at + BatchFormat.LAST_OFFSET_DELTA);
        return new Landmark(
                fetched.getLong(at) + lastDelta,
                fetched.getInt(at + BatchFormat.LEADER_EPOCH),
                fetched.getLong(at + BatchFormat.MAX_TIME),
                Integer.toUnsignedLong(fetched.getInt(at + BatchFormat.CRC)),
                fetched.getInt(at + BatchFormat.COUNT) == lastDelta + 1
                        && (fetched.getShort(at + BatchFormat.ATTRIBUTES) & DELETE_HORIZON_BIT) == 0);
    }
}
