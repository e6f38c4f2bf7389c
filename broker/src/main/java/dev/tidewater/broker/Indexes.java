package dev.tidewater.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Compares a log's indexes, which have no checksum, with its batches. Where they differ it deletes the segment's
/// `.index`, and Kafka then rebuilds all three.
final class Indexes {
    private static final Logger LOG = LoggerFactory.getLogger(Indexes.class);
    private static final int OFFSET_BYTES = 8;
    private static final int TIME_BYTES = 12;
    private static final int ABORTED_BYTES = 34;

    /// The first offset of each producer's open transaction.
    private final Map<Long, Long> open = new HashMap<>();
    /// The offset of each producer's latest marker.
    private final Map<Long, Long> ended = new HashMap<>();
    /// The offset from which on no batch has been trimmed or compacted away, as far as the log has been read.
    private long wholeFrom;

    private long next;

    private Indexes(long start) {
        wholeFrom = start;
        next = start;
    }

    static void dropWrong(LogFiles files) throws IOException {
        Indexes indexes = new Indexes(files.start());
        List<Path> segments = files.files(LogFileUtils.LOG_FILE_SUFFIX);
        boolean stoppedCleanly = Files.exists(cleanStop(files.dir()));
        for (Path segment : segments) {
            if (!indexes.check(files, segment, stoppedCleanly || !segment.equals(segments.getLast()))) {
                return;
            }
        }
    }

    /// Returns false at a torn segment, and leaves it alone. A rebuild would cut it, but keep the segments after it.
    ///
    /// @param closed whether Kafka searches and expires the segment by its time index's last entry
    private boolean check(LogFiles files, Path segment, boolean closed) throws IOException {
        long base = LogFiles.base(segment);
        Path index = beside(segment, LogFileUtils.INDEX_FILE_SUFFIX);
        Set<ByteBuffer> offsets = entries(read(index), OFFSET_BYTES);
        ByteBuffer timeIndex = read(beside(segment, LogFileUtils.TIME_INDEX_FILE_SUFFIX));
        Set<ByteBuffer> times = entries(timeIndex, TIME_BYTES);
        long latest = RecordBatch.NO_TIMESTAMP;
        Path txnIndex = beside(segment, LogFileUtils.TXN_INDEX_FILE_SUFFIX);
        ByteBuffer aborted = read(txnIndex);
        boolean sound = true;
        int position = 0;
        try (Batches batches = LogFiles.open(segment, 0)) {
            for (MemoryRecords one = batches.next(); one != null; one = batches.next()) {
                RecordBatch batch = one.firstBatch();
                int last = (int) (batch.lastOffset() - base);
                offsets.remove(ByteBuffer.allocate(OFFSET_BYTES)
                        .putInt(last)
                        .putInt(position)
                        .flip());
                if (batch.maxTimestamp() > latest) {
                    latest = batch.maxTimestamp();
                    times.remove(ByteBuffer.allocate(TIME_BYTES)
                            .putLong(latest)
                            .putInt(last)
                            .flip());
                }
                sound &= follow(batch, aborted);
                position += one.sizeInBytes();
            }
        }
        if (position < Files.size(segment)) {
            return false;
        }
        sound &= !closed || lastTime(timeIndex) == latest;
        if (!sound || aborted.hasRemaining() || !offsets.isEmpty() || !times.isEmpty()) {
            LOG.warn("The indexes of {} do not match it, and will be rebuilt", segment);
            // A rebuild deletes the producers' snapshots, and after a clean stop Kafka would not make up for them.
            Disk.delete(cleanStop(files.dir()));
            Disk.delete(index);
        } else {
            AbortedEntries.onChecked(txnIndex, aborted.rewind());
        }
        return true;
    }

    /// Returns false if the batch aborts a transaction, and the next entry of `aborted` does not say so.
    private boolean follow(RecordBatch batch, ByteBuffer aborted) {
        if (batch.baseOffset() > next) {
            wholeFrom = batch.baseOffset();
        }
        next = batch.nextOffset();
        long producer = batch.producerId();
        if (!batch.isControlBatch()) {
            if (batch.isTransactional()) {
                open.putIfAbsent(producer, batch.baseOffset());
            }
            return true;
        }
        Long first = open.remove(producer);
        Long lastMarker = ended.put(producer, batch.lastOffset());
        if (!aborts(batch)) {
            return true;
        }
        // An entry has a version, the producer, and the first, last and stable offsets.
        int at = aborted.position();
        if (aborted.remaining() < ABORTED_BYTES || aborted.getLong(at + 18) != batch.lastOffset()) {
            return first == null;
        }
        aborted.position(at + ABORTED_BYTES);
        long notedFirst = aborted.getLong(at + 10);
        long stable = open.values().stream().reduce(batch.nextOffset(), Math::min);
        // An entry outlasts its transaction's first batches. It must cover those that are left, and no earlier ones.
        boolean beganInGap = notedFirst < wholeFrom
                && (first == null || notedFirst < first)
                && (lastMarker == null || notedFirst > lastMarker);
        return aborted.getShort(at) == 0
                && aborted.getLong(at + 2) == producer
                && ((first != null && notedFirst == first) || beganInGap)
                && aborted.getLong(at + 26) <= stable;
    }

    private static boolean aborts(RecordBatch control) {
        for (Record marker : control) {
            if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
                return true;
            }
        }
        return false;
    }

    private static long lastTime(ByteBuffer timeIndex) {
        int at = timeIndex.limit() - TIME_BYTES;
        return at < 0 ? RecordBatch.NO_TIMESTAMP : timeIndex.getLong(at);
    }

    /// Without the zeros that fill an open index.
    private static Set<ByteBuffer> entries(ByteBuffer all, int size) {
        ByteBuffer zeros = ByteBuffer.allocate(size);
        Set<ByteBuffer> entries = new HashSet<>();
        for (int at = 0; at < all.limit(); at += size) {
            ByteBuffer entry = all.slice(at, Math.min(size, all.limit() - at));
            if (!entry.equals(zeros)) {
                entries.add(entry);
            }
        }
        return entries;
    }

    private static ByteBuffer read(Path file) throws IOException {
        return ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    }

    private static Path cleanStop(Path log) {
        return log.resolveSibling(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME);
    }

    private static Path beside(Path segment, String suffix) {
        return segment.resolveSibling(LogFileUtils.filenamePrefixFromOffset(LogFiles.base(segment)) + suffix);
    }
}
