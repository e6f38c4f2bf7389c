package dev.tidewater.core.worker.lane;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Searches;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.worker.context.ControlAppender;

/// Shares a lane's searches through its ledger.
record LedgerSearches(LaneLedger ledger, ControlAppender controls) implements Searches.Shared {
    @Override
    public Searches known() {
        return ledger.searches();
    }

    @Override
    public void tell(int rollback, Offsets stretch) {
        controls.record(new LedgerRecord.Searched(rollback, stretch));
    }
}
