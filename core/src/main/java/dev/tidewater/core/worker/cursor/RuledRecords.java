package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/// Looks for a stamp among the committed records that a ruling covers. Under one ruling, the test has to stay the same.
final class RuledRecords implements AutoCloseable {
    static final long UNKNOWN = Long.MIN_VALUE;
    static final long NONE = Long.MAX_VALUE;

    private final ReadAhead records;
    private Control.@Nullable Ruling searchedUnder;

    RuledRecords(Log log, Partition partition, Quantum quantum) {
        this.records = new ReadAhead(log, partition, Log.Isolation.COMMITTED, quantum);
    }

    /// The earliest time by which an overruled record is known to have arrived. If the job was down then, the ruling's
    /// own time would be far too late.
    long nextSoundMs(long offset, Control.Ruling ruling) {
        return Math.min(ruling.timeMs(), firstMs(offset, ruling, stampMs -> stampMs <= ruling.timeMs()));
    }

    /// The first broker's stamp after an offset that passes a test, or [#NONE], or [#UNKNOWN] while it has to wait.
    long firstMs(long offset, Control.Ruling ruling, LongPredicate test) {
        if (!ruling.equals(searchedUnder)) {
            searchedUnder = ruling;
            records.close();
        }
        for (LogRecord later; (later = records.peekAfter(offset)) != null; records.advance()) {
            if (later.offset() >= ruling.beforeOffset()) {
                return NONE;
            }
            if (later.isStampedByBroker() && test.test(later.timestampMs())) {
                return later.timestampMs();
            }
        }
        return records.position() >= ruling.beforeOffset() ? NONE : UNKNOWN;
    }

    @Override
    public void close() {
        records.close();
    }
}
