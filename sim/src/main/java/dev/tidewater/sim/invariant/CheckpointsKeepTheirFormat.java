package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.state.Store;

/// Until a lane's ledger has the third format, its checkpoints hold only what older releases can open.
public final class CheckpointsKeepTheirFormat implements Invariant {
    private final Ledgers ledgers;
    private final Store store;

    public CheckpointsKeepTheirFormat(Ledgers ledgers, Store store) {
        this.ledgers = ledgers;
        this.store = store;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Published published
                && ledgers.of(lane).format() < Formats.THIRD) {
            for (int bin : bins.toArray()) {
                int version = store.extraVersion(lane, published.checkpoint().id(), bin)
                        .orElse(1);
                if (version != 1) {
                    throw broken(new Bin(lane, bin) + " has an extra of version " + version + " too early");
                }
            }
        }
    }
}
