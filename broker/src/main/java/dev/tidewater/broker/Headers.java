package dev.tidewater.broker;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/// Checks the two fields of a batch that its checksum leaves out, each against something that is stored apart from it.
///
/// The epoch must be the one that Kafka noted for that offset, which it syncs before it appends. The base offset must
/// fit between the batch's neighbours, where a segment's name counts as one. So a batch is passed on only once what
/// follows it has been seen. Only compaction leaves gaps, and nothing bounds the last batch, so that one may follow a
/// gap only if Kafka noted its end.
final class Headers {
    /// As opposed to a failure to read.
    static final class Damage extends IOException {
        private static final long serialVersionUID = 1;

        private Damage(String message) {
            super(message);
        }
    }

    private final LogFiles files;
    private final LogFiles.Visitor visitor;
    private NavigableMap<Long, Integer> epochs;
    private @Nullable MemoryRecords held;
    private boolean heldFollowsGap;
    private long next;
    /// Whether batches before the coming one went unread.
    private boolean skipped;

    Headers(LogFiles files, LogFiles.Visitor visitor) throws IOException {
        this.files = files;
        this.visitor = visitor;
        epochs = files.epochs();
    }

    void enterSegment(long base, boolean atItsStart) throws IOException {
        advanceTo(base);
        skipped = !atItsStart;
    }

    void accept(MemoryRecords one) throws IOException {
        RecordBatch batch = one.firstBatch();
        heldFollowsGap = !skipped && batch.baseOffset() > next;
        advanceTo(batch.baseOffset());
        if (!hasNotedEpoch(batch)) {
            epochs = files.epochs(); // Kafka may be running, and have begun another since.
            if (!hasNotedEpoch(batch)) {
                throw damage("the batch at offset %d has epoch %d, which Kafka did not note for it"
                        .formatted(batch.baseOffset(), batch.partitionLeaderEpoch()));
            }
        }
        held = one;
        next = batch.nextOffset();
        skipped = false;
    }

    void finish() throws IOException {
        if (held != null && heldFollowsGap && files.highWatermark() != next) {
            throw damage("the last batch, which ends at offset " + next + ", does not follow the one before it");
        }
        advanceTo(next);
    }

    private void advanceTo(long offset) throws IOException {
        if (offset < next) {
            throw damage("offset %d comes after %d".formatted(offset, next - 1));
        }
        if (held != null) {
            visitor.accept(held);
        }
        held = null;
        next = offset;
    }

    /// Kafka forgets the epochs of trimmed records, which stay until their whole segment goes.
    private boolean hasNotedEpoch(RecordBatch batch) {
        Map.Entry<Long, Integer> noted = epochs.floorEntry(batch.lastOffset());
        return noted != null
                ? batch.partitionLeaderEpoch() == noted.getValue()
                : epochs.isEmpty()
                        || batch.partitionLeaderEpoch() <= epochs.firstEntry().getValue();
    }

    private Damage damage(String what) {
        return new Damage("in " + files.dir() + ", " + what);
    }
}
