package dev.tidewater.core.worker;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import org.jspecify.annotations.Nullable;

/// Appends a writer's own records to one lane and to its ledger.
final class Scribe {
    private final Host host;
    private final LaneId lane;
    private final Appender toLane;
    private final Appender toLedger;

    Scribe(Host host, LaneId lane) {
        this.host = host;
        this.lane = lane;
        this.toLane = host.log().appender(host.layout().stage(lane.stage()).partition(lane.index()));
        this.toLedger = host.log().appender(host.layout().ledger(lane));
        toLedger.neverRepeat();
    }

    /// Appends a record to the ledger, if there is one, and returns whether there was.
    boolean record(@Nullable LedgerRecord record) {
        if (record != null) {
            LedgerCodec.append(toLedger, record);
        }
        return record != null;
    }

    /// Stands behind all that it has appended to the ledger.
    Barrier ledgerBarrier() {
        return new Barrier(new Appender[] {toLedger});
    }

    void appendToLane(Control control) {
        control.appendTo(toLane, host.signer(), lane);
    }

    boolean isAppendingToLane() {
        return toLane.backlogBytes() > 0;
    }

    /// Opens the connections that a release would otherwise wait for.
    void connect() {
        toLane.connect();
        toLedger.connect();
    }
}
