package dev.tidewater.core.worker.checkpoint;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/// Takes a last checkpoint of the bins that have applied copies which their lane has lost.
///
/// The originals survive, and the copies' effects have been sent. But no second copy need get the time, order or
/// cause of the first. Bins that go on from here need none: they drop it as a repeat.
public final class Salvage {
    /// A bin may be stuck at a lost record, or its output at another lost partition.
    private static final long PATIENCE_MS = 10_000;

    private final WriterContext context;
    private final Checkpointer checkpointer;
    private final ControlAppender controls;
    /// A cursor whose landmark holds may have read on in what has grown since, which would hide the lost copies.
    private final Map<Cursor, CompletableFuture<Boolean>> haveLost = new LinkedHashMap<>();

    private long movedMs;
    private boolean isOver;

    /// @param cursors they read no more
    public Salvage(
            WriterContext context,
            LaneId lane,
            List<Cursor> cursors,
            Checkpointer checkpointer,
            ControlAppender controls) {
        this.context = context;
        this.checkpointer = checkpointer;
        this.controls = controls;
        this.movedMs = context.clock().nowMs();
        Stage stage = context.layout().stage(lane.stage());
        for (Cursor cursor : cursors) {
            Landmark seen = cursor.landmark();
            if (seen != null && !cursor.sending().isEmpty() && getsCopies(stage, cursor)) {
                haveLost.put(
                        cursor, context.log().landmarks().isLost(new Sighting(stage.partition(lane.index()), seen)));
            }
        }
    }

    private boolean getsCopies(Stage stage, Cursor cursor) {
        return stage.kind() == Stage.Kind.EXCHANGE
                || cursor.order().mode() == SourceOrder.Mode.WAITING
                || context.layout().stages().stream()
                        .anyMatch(other -> other.kind() == Stage.Kind.BRIDGE && other.root() == stage.root());
    }

    /// Returns whether it got anywhere.
    ///
    /// @param mayApply whether there is room for the state and output of what is due
    public boolean advance(boolean mayApply) {
        long nowMs = context.clock().nowMs();
        List<Cursor> lost = haveLost.entrySet().stream()
                .filter(each -> each.getValue().state() == Future.State.SUCCESS
                        && each.getValue().resultNow())
                .map(Map.Entry::getKey)
                .toList();
        boolean worked = false;
        for (Cursor cursor : lost) {
            worked |= mayApply && cursor.finishDue(context.settings().sliceItems());
        }
        LedgerRecord.Published published = checkpointer.advanceLast(lost, nowMs);
        controls.record(published);
        boolean isAsking = !haveLost.values().stream().allMatch(CompletableFuture::isDone);
        if (worked || isAsking || published != null || checkpointer.awaitsStore()) {
            movedMs = nowMs;
        }
        isOver = nowMs - movedMs > PATIENCE_MS
                || (!isAsking && checkpointer.isIdle() && lost.stream().noneMatch(checkpointer::hasUnsaved));
        return worked;
    }

    /// Whether nothing more can be saved.
    public boolean isOver() {
        return isOver;
    }
}
