package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.FileRecords.LogOffsetPosition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.OffsetIndex;
import org.apache.kafka.storage.internals.log.OffsetPosition;
import org.apache.kafka.storage.internals.log.TimeIndex;
import org.apache.kafka.storage.internals.log.TimestampOffset;

/// Has Kafka compare an entry of an `.index` or `.timeindex` with the batch that it names, at each use. Without the
/// entry it only has to read further. [Indexes] has the file rebuilt at the next start.
public final class IndexLookups {
    private static final ClassDesc SELF = ClassDesc.of(IndexLookups.class.getName());
    private static final ClassDesc INDEX = KafkaPatch.type("OffsetIndex");
    private static final ClassDesc ENTRY = KafkaPatch.type("OffsetPosition");
    private static final ClassDesc SEGMENT = KafkaPatch.type("LogSegment");
    private static final ClassDesc OPTIONAL = ClassDesc.of(Optional.class.getName());
    private static final ClassDesc TIMES = KafkaPatch.type("TimeIndex");
    private static final ClassDesc TIME = KafkaPatch.type("TimestampOffset");

    /// For `LocalLog`.
    static final KafkaPatch AT_OPENING =
            KafkaPatch.atEnd(INIT_NAME, KafkaPatch.type("LocalLog"), SELF, "readLatestTimes");

    private IndexLookups() {}

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install(
                "LogSegment",
                FollowerPlaces.PATCH,
                CutFetches.AT_READING,
                IndexAppends.OFFSETS,
                IndexAppends.TIMES,
                IndexAppends.LAST_TIME,
                IndexAppends.RECOVERED_OFFSETS,
                IndexAppends.RECOVERED_TIMES,
                new KafkaPatch(
                        "readNextOffset",
                        KafkaPatch.calls(INDEX, "lastOffset"),
                        1,
                        code -> code.aload(0)
                                .invokestatic(SELF, "lastOffset", MethodTypeDesc.of(CD_long, INDEX, SEGMENT))),
                new KafkaPatch(
                        "",
                        KafkaPatch.calls(INDEX, "lookup"),
                        3,
                        code -> code.aload(0)
                                .invokestatic(SELF, "before", MethodTypeDesc.of(ENTRY, INDEX, CD_long, SEGMENT))),
                new KafkaPatch(
                        "",
                        KafkaPatch.calls(INDEX, "fetchUpperBoundOffset"),
                        1,
                        code -> code.aload(0)
                                .invokestatic(
                                        SELF, "after", MethodTypeDesc.of(OPTIONAL, INDEX, ENTRY, CD_int, SEGMENT))),
                new KafkaPatch(
                        "",
                        KafkaPatch.calls(TIMES, "lookup"),
                        1,
                        code -> code.aload(0)
                                .invokestatic(SELF, "earlier", MethodTypeDesc.of(TIME, TIMES, CD_long, SEGMENT))),
                new KafkaPatch(
                        "readLargestTimestamp",
                        KafkaPatch.calls(TIMES, "lastEntry"),
                        1,
                        code -> code.aload(0).invokestatic(SELF, "last", MethodTypeDesc.of(TIME, TIMES, SEGMENT))));
    }

    /// Kafka searches and expires a segment by its latest time. It keeps that in memory, but would take it from the
    /// index only at its first use, which may be long after [Indexes] has checked it.
    public static void readLatestTimes(LocalLog log) throws IOException {
        for (LogSegment segment : log.segments().values()) {
            segment.readMaxTimestampAndOffsetSoFar();
        }
    }

    /// Kafka calls it in place of [TimeIndex#lookup], for where to begin a search. A bad entry may name a later batch
    /// of the same time, so the search begins one entry earlier.
    public static TimestampOffset earlier(TimeIndex index, long timeMs, LogSegment segment) throws IOException {
        TimestampOffset found = index.lookup(timeMs);
        TimestampOffset previous = index.lookup(found.timestamp() - 1);
        return checked(previous.offset() < found.offset() ? previous : found, segment);
    }

    /// Kafka calls it in place of [TimeIndex#lastEntry] when it has cut a segment, and reads on from there.
    public static TimestampOffset last(TimeIndex index, LogSegment segment) throws IOException {
        return earlier(index, Long.MAX_VALUE, segment);
    }

    /// Kafka calls it in place of [OffsetIndex#lastOffset], and reads on from there to find the segment's end.
    public static long lastOffset(OffsetIndex index, LogSegment segment) throws IOException {
        return before(index, index.lastOffset(), segment).offset();
    }

    /// Kafka calls it in place of [OffsetIndex#lookup], for where to begin a search.
    public static OffsetPosition before(OffsetIndex index, long offset, LogSegment segment) throws IOException {
        OffsetPosition entry = index.lookup(offset);
        return entry.position() == 0 || matches(entry, segment) ? entry : new OffsetPosition(segment.baseOffset(), 0);
    }

    /// Kafka calls it in place of [OffsetIndex#fetchUpperBoundOffset], for how far to look for aborted transactions.
    public static Optional<OffsetPosition> after(OffsetIndex index, OffsetPosition start, int bytes, LogSegment segment)
            throws IOException {
        Optional<OffsetPosition> entry = index.fetchUpperBoundOffset(start, bytes);
        return entry.isPresent() && matches(entry.get(), segment) ? entry : Optional.empty();
    }

    private static TimestampOffset checked(TimestampOffset entry, LogSegment segment) throws IOException {
        LogOffsetPosition place = segment.translateOffset(entry.offset());
        if (place != null) {
            RecordBatch batch =
                    segment.log().batchesFrom(place.position).iterator().next();
            if (batch.lastOffset() == entry.offset() && batch.maxTimestamp() == entry.timestamp()) {
                return entry;
            }
        }
        return new TimestampOffset(RecordBatch.NO_TIMESTAMP, segment.baseOffset());
    }

    private static boolean matches(OffsetPosition entry, LogSegment segment) throws IOException {
        if (entry.position() < 0) {
            return false;
        }
        ByteBuffer head = ByteBuffer.allocate(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET + Integer.BYTES);
        Utils.readFully(segment.log().channel(), head, entry.position());
        return !head.hasRemaining()
                && head.get(Records.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2
                && head.getLong(0) + head.getInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET) == entry.offset();
    }
}
