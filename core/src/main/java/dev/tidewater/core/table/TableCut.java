package dev.tidewater.core.table;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.SetBack;
import java.util.List;

/// Finds in the table log what the shared tables held just before a time, which is what a savepoint keeps of them.
public final class TableCut {
    private final long timeMs;
    private final TableFold fold;
    private final Prospects prospects;

    /// Takes the times to which the job has been set back, in order.
    public TableCut(long timeMs, List<SetBack> setBacks) {
        this.timeMs = timeMs;
        this.fold = new TableFold(setBacks);
        this.prospects = new Prospects(setBacks.size());
    }

    /// Takes the log's next record.
    public boolean needsMoreAfter(long offset, Slice value) {
        TableUpdate update = fold.take(offset, value);
        if (update == null) {
            return true;
        }
        prospects.onUpdate(update);
        return !isSettled();
    }

    /// Whether the log has reached the time.
    public boolean isSettled() {
        return fold.state().untilMs() >= timeMs;
    }

    /// The tables at that time, or as far as they are settled, with the changes that had been read ahead.
    public TableUpdate whole() {
        return TableUpdate.whole(
                        TableUpdate.Made.TIMELESS,
                        0,
                        fold.state().cutAt(Math.min(timeMs, fold.state().untilMs())))
                .with(prospects.after(fold.state()));
    }
}
