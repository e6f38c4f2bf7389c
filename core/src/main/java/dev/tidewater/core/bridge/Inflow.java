package dev.tidewater.core.bridge;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.wire.SourceTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One partition of a [Merge]: its next record with that one's time, and since when it is known to have had no other.
final class Inflow implements AutoCloseable {
    /// For how long after its stamp a record may still be on its way into the topic, and keep its own time.
    static final long TRANSIT_MS = 250;

    final Partition partition;

    private final LogReader records;
    private final Dating dating;
    private final Drainage drainage;

    private @Nullable LogRecord head;
    private long headMs;
    private long arrivedMs;
    private long heldFrom = Long.MAX_VALUE;
    private boolean isHeldBack;

    /// @param mayHaveBeenOut whether nobody has watched the partition lately
    Inflow(Log log, Partition partition, long offset, long timeMs, boolean mayHaveBeenOut, Consumer<Skip> onSkip) {
        this.partition = partition;
        this.records = new SkippingReader(log, partition, offset, null, onSkip);
        this.dating = new Dating(new Witnesses(log, partition), timeMs);
        this.drainage = new Drainage(log, partition, mayHaveBeenOut);
    }

    void probe(long presentMs) {
        drainage.probe(presentMs, head != null);
    }

    /// Takes the next record as its head, and returns whether one has been fetched and dated.
    boolean findHead(long presentMs) {
        LogRecord record = records.peek();
        drainage.onPosition(records.position(), record != null, presentMs);
        isHeldBack = record != null && record.offset() >= heldFrom;
        headMs = record == null || isHeldBack ? Dating.NONE : dating.next(record, presentMs, drainage.drainedMs());
        arrivedMs = Math.max(headMs, drainage.drainedMs());
        head = headMs == Dating.NONE ? null : record;
        return head != null;
    }

    /// Lets no record from this offset on become its head.
    void holdBackFrom(long offset) {
        heldFrom = offset;
    }

    boolean isHeldBack() {
        return isHeldBack;
    }

    LogRecord head() {
        return requireNonNull(head);
    }

    void passHead() {
        head = null;
        records.advance();
    }

    long headMs() {
        return headMs;
    }

    /// The earliest that the head can have been written. For history that is being written now, that is not its stamp.
    long arrivedMs(long presentMs) {
        // The clock has been set back since, and is not waited for.
        return arrivedMs > presentMs + SourceTime.SKEW_MS ? 0 : arrivedMs;
    }

    /// No record that it has yet to pass is stamped before this, unless that was slow on its way.
    long settledMs() {
        return drainage.trustedMs() - TRANSIT_MS;
    }

    boolean atEnd() {
        return records.atEnd();
    }

    /// Whether it may have a record before this offset left.
    boolean isBefore(long offset) {
        return (head == null ? records.position() : head.offset()) < offset;
    }

    long position() {
        return records.position();
    }

    @Override
    public void close() {
        records.close();
        dating.close();
    }
}
