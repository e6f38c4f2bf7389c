package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.internal.table.TableHistory;
import dev.tidewater.internal.table.TableVersion;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/// The shared tables that the table log gives each time. It reads as far as it is asked. Threads may share it.
final class RecordedTables implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);

    private final Scope scope;
    private final TableHistory history = new TableHistory();
    private final TableFold fold;
    private Logs.@Nullable Cursor records;
    private long firstMs = Long.MAX_VALUE;

    /// Whether it has waited in vain. No worker can have read the tables of a later time either.
    private boolean hasEnded;

    RecordedTables(Scope scope) {
        this.scope = scope;
        this.fold = new TableFold(Logbook.setBacks(scope.accepted()));
    }

    synchronized TableVersion at(long timeMs) {
        for (long heardNs = System.nanoTime(); timeMs >= fold.state().untilMs() && !hasEnded; ) {
            heardNs = readMore() || !scope.ends().isDone() ? System.nanoTime() : heardNs;
            hasEnded = System.nanoTime() - heardNs > scope.patience().plus(POLL).toNanos();
        }
        if (timeMs < firstMs && firstMs != Long.MAX_VALUE && firstMs > 0) {
            throw new UserError("%s no longer has the shared tables of %s. Check from a later savepoint."
                    .formatted(scope.layout().tableLog(), Instant.ofEpochMilli(timeMs)));
        }
        return history.at(timeMs);
    }

    private boolean readMore() {
        records = records != null ? records : scope.logs().open(scope.layout().tableLog(), 0);
        long before = records.position();
        try {
            for (var record : records.poll(POLL)) {
                if (fold.accept(record.offset(), Slice.of(record.value()))) {
                    firstMs = Math.min(firstMs, fold.fromMs());
                    fold.copyTo(history);
                }
            }
        } catch (TrimmedException e) {
            records.close();
            records = scope.logs().open(scope.layout().tableLog(), e.start());
        }
        return records.position() > before;
    }

    @Override
    public synchronized void close() {
        if (records != null) {
            records.close();
        }
    }
}
