package dev.tidewater.core.worker.context;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.output.AckBarrier;
import org.jspecify.annotations.Nullable;

/// Appends a writer's own records to one lane and to its ledger.
public final class ControlAppender {
    private final WriterContext context;
    private final LaneId lane;
    private final Appender toLane;
    private final Appender toLedger;

    public ControlAppender(WriterContext context, LaneId lane) {
        this.context = context;
        this.lane = lane;
        this.toLane =
                context.log().appender(context.layout().stage(lane.stage()).partition(lane.index()));
        this.toLedger = context.log().appender(context.layout().ledger(lane));
        toLedger.neverRepeat();
    }

    /// Appends a record to the ledger, if there is one, and returns whether there was.
    public boolean record(@Nullable LedgerRecord record) {
        if (record != null) {
            LedgerCodec.append(toLedger, record);
        }
        return record != null;
    }

    /// Stands behind all that it has appended to the ledger.
    public AckBarrier ledgerBarrier() {
        return new AckBarrier(new Appender[] {toLedger});
    }

    public void appendToLane(Control control) {
        control.appendTo(toLane, context.signer(), lane);
    }

    public boolean isAppendingToLane() {
        return toLane.backlogBytes() > 0;
    }

    /// Opens the connections that a release would otherwise wait for.
    public void connect() {
        toLane.connect();
        toLedger.connect();
    }
}
