package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.message.ForwardedPlace;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.output.DoubtedSinks;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.schedule.Share;
import org.jspecify.annotations.Nullable;

/// Forwards a lane's misplaced records beside its housekeeping bin, while that is parked, loading or on a slow worker.
///
/// It is a cursor without bins, so it dates and passes over records as the bin's own does. It needs no tenure: both
/// send the same copies in the same order, each from a place before which all are acknowledged, and homes drop repeats.
public final class SpareForwarder implements AutoCloseable {
    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final LaneInput input;
    private final Outlet outlet;
    private final DoubtedSinks doubted;

    private @Nullable ForwardedPlace start;
    private @Nullable Cursor cursor;
    /// The one that the cursor follows.
    private int rollback;

    public SpareForwarder(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            LaneInput input,
            Outlet outlet,
            DoubtedSinks doubted) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.input = input;
        this.outlet = outlet;
        this.doubted = doubted;
    }

    /// Takes the furthest place that the leader knows, or null if this writer is not to forward.
    public void heed(@Nullable ForwardedPlace furthest) {
        if (furthest == null || (cursor != null && furthest.place().offset() > cursor.position())) {
            close();
        }
        start = furthest;
    }

    /// Submits its work for the next round. The ledger must have caught up.
    public void submit() {
        if (rollback != ledger.rewinds().rollbackNumber()) {
            close();
            rollback = ledger.rewinds().rollbackNumber();
        }
        if (cursor == null && start != null && start.rollback() == rollback && !input.splice.isSilent()) {
            input.setRewinds(ledger.rewinds());
            doubted.heed(ledger);
            cursor = new Cursor(context, lane, input, (_, _) -> {}, start.place());
            cursor.forwardTo(copy -> outlet.sendNow(Stage.HOUSEKEEPING_BIN, 0, copy));
        }
        Cursor reading = cursor;
        if (reading != null) {
            context.unacknowledged().share(outlet, true);
            context.scheduler()
                    .submit(Share.REPLAYS, items -> !outlet.isFull() && reading.advance(Long.MAX_VALUE, items));
        }
    }

    /// Null unless it is at work.
    public @Nullable Cursor cursor() {
        return rollback == ledger.rewinds().rollbackNumber() ? cursor : null;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
