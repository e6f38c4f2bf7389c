package dev.tidewater.core.coordinator.losses;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.ledger.Kept;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.RecordPrint;
import dev.tidewater.core.wire.RollbackHeader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds the first record of a kind among some offsets, or else their end.
final class FirstRecord {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);

    /// @param originOffset that of its original if it is a copy, or else -1
    record Found(long offset, long stampMs, RecordPrint print, long originOffset) {
        /// No record, but the place where the search ended.
        static Found at(long offset) {
            return new Found(offset, Long.MAX_VALUE, RecordPrint.UNKNOWN, -1);
        }

        private static Found of(LogRecord record) {
            Origin origin = originOf(record);
            return new Found(
                    record.offset(),
                    record.timestampMs(),
                    RecordPrint.of(record, origin != null),
                    origin == null ? -1 : Origin.plainOffset(origin.offset()));
        }

        boolean mayBeCopyOf(Found original, boolean hasOtherKey) {
            return print.mayBeCopyOf(original.print, hasOtherKey);
        }
    }

    sealed interface Kind {}

    record Any() implements Kind {}

    /// One that a producer has committed.
    record Original() implements Kind {}

    /// A copy that a bridge has made since a rollback, of one of a partition's records from an offset on.
    record CopyFrom(int partition, long offset, int rollback) implements Kind {}

    /// The copy of a record that another lane of the source has had since a time.
    record CopySince(int lane, long timeMs) implements Kind {}

    /// See [Kept#isSharedTotal].
    record SharedTotal(List<Kept.Sent> sent) implements Kind {}

    record Question(Partition partition, Offsets among, Kind kind) {}

    final CompletableFuture<Found> found = new CompletableFuture<>();
    private final Question question;
    private final LogReader reader;

    FirstRecord(Log log, Question question) {
        this.question = question;
        this.reader = log.read(
                question.partition(),
                question.among().from(),
                question.kind() instanceof Original ? Log.Isolation.COMMITTED : Log.Isolation.REPLICATED);
    }

    void advance() {
        long to = question.among().to();
        try {
            while (!found.isDone()) {
                LogRecord next = reader.peek();
                if ((next == null ? reader.position() : next.offset()) >= to) {
                    finish(Found.at(to));
                } else if (next == null) {
                    return;
                } else if (isWanted(next)) {
                    finish(Found.of(next));
                } else {
                    reader.advance();
                }
            }
        } catch (LogGapException _) {
            close();
        }
    }

    private static @Nullable Origin originOf(LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        return header == null ? null : Origin.claimedBy(header);
    }

    private boolean isWanted(LogRecord record) {
        Origin origin = originOf(record);
        return switch (question.kind()) {
            case Any _ -> true;
            case SharedTotal(var sent) -> Kept.isSharedTotal(record, sent);
            case Original _ -> record.header(ORIGIN_HEADER) == null && !Control.isIn(record);
            case CopySince(int lane, long timeMs) ->
                origin != null && origin.lane().index() == lane && origin.timeMs() >= timeMs;
            case CopyFrom(int partition, long offset, int rollback) ->
                origin != null
                        && origin.lane().index() == partition
                        && Origin.plainOffset(origin.offset()) >= offset
                        && RollbackHeader.of(record) >= rollback;
        };
    }

    /// Gives up, and takes the first offset for such a record.
    void close() {
        finish(Found.at(question.among().from()));
    }

    private void finish(Found result) {
        if (found.complete(result)) {
            reader.close();
        }
    }
}
