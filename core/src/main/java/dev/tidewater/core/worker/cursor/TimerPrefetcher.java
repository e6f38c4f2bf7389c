package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.worker.holding.Holding;
import org.jspecify.annotations.Nullable;

/// Brings each key's window close before its event, as well as its cells, and its timer too while events pass a crowd.
///
/// Each link of the chain is followed for several keys in a loop of its own, so that the processor overlaps the misses.
final class TimerPrefetcher implements Prefetcher {
    /// In a lane with more bins than this, a bin's objects have left the processor's cache by its next event.
    private static final int CACHED_BINS = 4_096;

    private final BinRunner runner;
    private final Stage stage;
    private final CursorMembers members;
    private final Timetable timetable;
    private final @Nullable Holding[] holdings = new Holding[MAX_EXPECTED];
    private final @Nullable Bin[] bins = new Bin[MAX_EXPECTED];

    @SuppressWarnings("unused") // Without a place for their results, the compiler would drop the loads.
    private long loaded;

    TimerPrefetcher(BinRunner runner, Stage stage, CursorMembers members, Timetable timetable) {
        this.runner = runner;
        this.stage = stage;
        this.members = members;
        this.timetable = timetable;
    }

    @Override
    public void expect(int[] keyHashes, int from, int count) {
        if (runner.looksForTimers() && timetable.frontierMs() < timetable.timeMs()) {
            for (int i = from; i < from + count; i++) {
                Holding holding = members.get(stage.binOf(keyHashes[i]));
                if (holding != null && timetable.hasDue(holding)) {
                    loaded += CursorMembers.binOf(holding).touchTimerSlot(keyHashes[i]);
                }
            }
            for (int i = from; i < from + count; i++) {
                Holding holding = members.get(stage.binOf(keyHashes[i]));
                if (holding != null && timetable.hasDue(holding)) {
                    loaded += CursorMembers.binOf(holding).touchTimer(keyHashes[i]);
                }
            }
        }
        for (int i = 0; i < count; i++) {
            holdings[i] = members.get(stage.binOf(keyHashes[from + i]));
        }
        if (stage.binsPerLane() > CACHED_BINS) {
            touchBins(count);
        }
        for (int i = 0; i < count; i++) {
            Holding holding = holdings[i];
            bins[i] = holding == null ? null : CursorMembers.binOf(holding);
        }
        runner.expect(bins, keyHashes, from, count);
    }

    private void touchBins(int count) {
        long sum = 0;
        for (int depth = 0; depth < Holding.DEPTHS; depth++) {
            for (int i = 0; i < count; i++) {
                Holding holding = holdings[i];
                sum += holding == null ? 0 : holding.touch(depth);
            }
        }
        loaded += sum;
    }
}
