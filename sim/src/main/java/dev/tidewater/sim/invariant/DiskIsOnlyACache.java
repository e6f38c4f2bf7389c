package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.sim.state.Store;

/// The store alone holds every checkpoint that is current, previous or pinned, so losing a disk costs only time.
public final class DiskIsOnlyACache implements Invariant {
    private final Ledgers ledgers;
    private final Store store;

    public DiskIsOnlyACache(Ledgers ledgers, Store store) {
        this.ledgers = ledgers;
        this.store = store;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Published) {
            check(lane, bins);
        }
    }

    @Override
    public void onDeletion(LaneId lane) {
        check(lane, ledgers.of(lane).all());
    }

    private void check(LaneId lane, BinSet bins) {
        for (int bin : bins.toArray()) {
            for (Checkpoint kept : ledgers.kept(lane, bin)) {
                if (!kept.id().equals(CheckpointId.ORIGIN) && !store.holds(lane, kept.id(), bin)) {
                    throw broken(new Bin(lane, bin) + " keeps " + kept + ", which the store lacks");
                }
            }
        }
    }
}
