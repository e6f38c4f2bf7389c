package dev.tidewater.core.table;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.internal.table.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/// Finds in the table log what an offline savepoint keeps. Its lanes go on from different times, so that is every
/// change which the tables have taken in, at its own time. Those from a leap of the clocks count before its input.
public final class OfflineTables {
    /// The times of an offline savepoint.
    ///
    /// @param earliestMs that of its earliest lane
    /// @param nextMs no lane has anything left to do before this one, unless new input comes
    /// @param latestMs that of its latest lane, which is no later than the present
    public record Times(long earliestMs, long nextMs, long latestMs, long presentMs) {}

    private final Times times;
    private final List<SetBack> setBacks;
    private final Consumer<ObjLongConsumer<Slice>> log;
    private final List<TableUpdate> later = new ArrayList<>();
    private TableState first = TableState.NONE;

    /// When the last update was made, and when the last one ends that was made before a leap.
    private long madeMs;

    private long unleaptMs;

    private OfflineTables(Times times, List<SetBack> setBacks, Consumer<ObjLongConsumer<Slice>> log) {
        this.times = times;
        this.setBacks = setBacks;
        this.log = log;
    }

    /// Reads the table log twice.
    ///
    /// @param log shows all of its values with their offsets, each time that it is called
    public static SavedTables find(Times times, List<SetBack> setBacks, Consumer<ObjLongConsumer<Slice>> log) {
        OfflineTables search = new OfflineTables(times, setBacks, log);
        search.survey();
        return search.gather();
    }

    private void survey() {
        TableFold fold = new TableFold(setBacks);
        log.accept((value, offset) -> {
            if (fold.accept(offset, value)) {
                madeMs = fold.madeMs();
                unleaptMs = hasLeapt() ? unleaptMs : fold.state().untilMs();
            }
        });
    }

    private boolean hasLeapt() {
        return madeMs > times.presentMs + AgreedClock.TOLERANCE_MS;
    }

    private SavedTables gather() {
        long lastMs = hasLeapt() ? Math.min(unleaptMs, times.latestMs - 1) : Long.MAX_VALUE;
        // An idle lane's time may be days old, but no new input is older than the job's stop.
        long neededMs = Math.max(times.earliestMs, Math.min(times.nextMs, madeMs));
        TableFold fold = new TableFold(setBacks);
        Prospects prospects = new Prospects(setBacks.size());
        log.accept((value, offset) -> {
            TableState before = fold.state();
            TableUpdate update = fold.take(offset, value);
            if (update == null) {
                return;
            }
            prospects.onUpdate(update);
            long fromMs = Math.min(fold.fromMs(), lastMs);
            if (fromMs < neededMs || before.equals(TableState.NONE)) {
                first = fold.state();
            } else if (!idsOf(before).equals(idsOf(fold.state()))) {
                later.add(update.leadingTo(fromMs, fold.state().cutAt(fromMs)));
            }
        });
        TableState cut = first.cutAt(Math.min(times.earliestMs, first.untilMs()));
        List<Prospect> ahead = prospects.after(fold.state()).stream()
                .map(each -> new Prospect(each.topic(), Math.min(each.atMs(), lastMs), each.changes(), each.progress()))
                .toList();
        return new SavedTables(
                TableUpdate.whole(TableUpdate.Made.TIMELESS, 0, cut).with(ahead), List.copyOf(later));
    }

    private static List<String> idsOf(TableState state) {
        return state.rows().values().stream().map(Rows::id).toList();
    }
}
