package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.model.LaneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/// No input is rejected after a later one of its key, which would then have been judged on a state that is undone.
public final class KeysAreDecidedInOrder implements Invariant {
    private static final Comparator<Rejection> INPUT_ORDER = Comparator.<Rejection>comparingLong(
                    rejection -> rejection.input().timeMs())
            .thenComparingLong(Rejection::offset);

    private record Key(LaneId lane, long id) {}

    private final Map<Key, Rejection> last = new HashMap<>();

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Rejected(int _, Rejection rejection)) {
            Rejection before = last.put(new Key(lane, rejection.keyId()), rejection);
            if (before != null && INPUT_ORDER.compare(rejection, before) < 0) {
                throw broken(rejection.what() + " was rejected after " + before.what());
            }
        }
    }
}
