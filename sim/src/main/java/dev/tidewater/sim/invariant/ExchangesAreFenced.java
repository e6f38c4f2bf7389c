package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.log.Brokers;

/// Once a lane's ledger calls a writer fenced, the brokers refuse it on every exchange that the lane feeds. Otherwise
/// it could wake and send the records of an input that its successor has rejected.
public final class ExchangesAreFenced implements Invariant {
    private final Layout layout;
    private final Brokers brokers;

    public ExchangesAreFenced(Layout layout, Brokers brokers) {
        this.layout = layout;
        this.brokers = brokers;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Fenced fenced) {
            for (Partition exchange : layout.exchangesFedBy(lane.stage())) {
                if (!brokers.partition(exchange).wasFenced(fenced.writer())) {
                    throw broken(
                            fenced + " of lane " + lane + " came while the writer could still send to " + exchange);
                }
            }
        }
    }
}
