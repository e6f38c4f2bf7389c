package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.ledger.Searches;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.worker.schedule.Quantum;
import org.jspecify.annotations.Nullable;

/// Spares [Stamps] the reading of a backlog that some writer has searched before.
final class KnownSearches implements AutoCloseable {
    /// A shorter search costs less than its record.
    private static final int LONG_SEARCH = 1_000;

    private final Searches.Shared shared;
    private final int rollback;
    private final ReadAhead reader;

    KnownSearches(Searches.Shared shared, int rollback, Log log, Partition partition, Quantum quantum) {
        this.shared = shared;
        this.rollback = rollback;
        this.reader = new ReadAhead(log, partition, Log.Isolation.REPLICATED, quantum);
    }

    /// The offset of the first record after another that can settle a stamp, or -1 if that is not known.
    long endOfSearchFrom(long offset) {
        return shared.known().endOf(offset + 1);
    }

    /// The first record from such an offset on, or null if it has to wait for that. [#close] has to follow.
    @Nullable
    LogRecord peekAt(long offset) {
        return reader.peekAfter(offset - 1);
    }

    boolean isAtEnd() {
        return reader.isAtEnd();
    }

    /// Tells of the first record after another that can settle a stamp. A former layout's offsets are negative.
    void onFound(long offset, long settlerOffset) {
        if (offset >= 0 && settlerOffset - offset > LONG_SEARCH && endOfSearchFrom(offset) < 0) {
            shared.tell(rollback, new Offsets(offset + 1, settlerOffset));
        }
    }

    @Override
    public void close() {
        reader.close();
    }
}
