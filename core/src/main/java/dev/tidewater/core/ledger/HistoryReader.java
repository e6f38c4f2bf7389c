package dev.tidewater.core.ledger;

import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/// Makes a [History] of all that a lane's ledger still holds. If that has been trimmed, it begins at the oldest
/// summary whose later records are all there.
public final class HistoryReader {
    /// A blocking way to read a ledger.
    public interface Source {
        /// Gives each record from an offset on, with its own offset, and returns at the end.
        ///
        /// @throws TrimmedException if the ledger no longer holds the next one
        void read(long offset, ObjLongConsumer<LedgerRecord> records);
    }

    private final Layout layout;
    private final LaneId lane;
    private final History.Scope scope;
    private final long start;
    /// The records before the first summary, which may fold to any of them.
    private final NavigableMap<Long, LedgerRecord> waiting = new TreeMap<>();

    private @Nullable History history;

    private HistoryReader(Layout layout, LaneId lane, History.Scope scope, long start) {
        this.scope = scope;
        this.layout = layout;
        this.lane = lane;
        this.start = start;
        this.history = start == 0 ? new History(layout, lane, scope) : null;
    }

    /// Begins again whenever a trim overtakes it. Returns null if the source ends before the first summary.
    public static @Nullable History read(Layout layout, LaneId lane, Source source) {
        return read(layout, lane, History.Scope.ALL, source);
    }

    private static @Nullable History read(Layout layout, LaneId lane, History.Scope scope, Source source) {
        for (long start = 0; ; ) {
            HistoryReader reader = new HistoryReader(layout, lane, scope, start);
            try {
                source.read(start, reader::take);
                return reader.history;
            } catch (TrimmedException trimmed) {
                start = trimmed.start();
            }
        }
    }

    /// The same, for a source that reads to the present end, and so must come to a summary.
    public static History readAll(Layout layout, LaneId lane, Source source) {
        return readAll(layout, lane, History.Scope.ALL, source);
    }

    public static History readAll(Layout layout, LaneId lane, History.Scope scope, Source source) {
        History history = read(layout, lane, scope, source);
        if (history == null) {
            throw new IllegalStateException(layout.ledger(lane) + " has lost records, and holds no summary of them");
        }
        return history;
    }

    private void take(LedgerRecord record, long offset) {
        if (history != null) {
            history.apply(record);
        } else if (record instanceof LedgerRecord.Summary summary && summary.foldsTo() >= start) {
            history = new History(layout, lane, scope, summary.snapshot());
            waiting.tailMap(summary.foldsTo()).values().forEach(history::apply);
        } else {
            waiting.put(offset, record);
        }
    }
}
