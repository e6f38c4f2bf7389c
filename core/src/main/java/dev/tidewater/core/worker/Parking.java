package dev.tidewater.core.worker;

import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.BinSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Records where a stopping writer's output ends in one lane, when nobody can take its bins. Their next owner then
/// needs nothing from the sinks, which may have expired by then.
final class Parking {
    private final Scribe scribe;
    /// By generation and bin.
    private final Map<Integer, SortedMap<Integer, Cut>> cuts = new TreeMap<>();

    private final Barrier sent;
    private @Nullable Barrier recorded;

    /// Stops the holdings' tenures from sending.
    Parking(Collection<Holding> holdings, Outlet outlet, Scribe scribe) {
        this.scribe = scribe;
        for (Holding holding : holdings) {
            Ownership ownership = holding.ownership;
            if (ownership != null) {
                cuts.computeIfAbsent(ownership.generation, _ -> new TreeMap<>()).put(holding.number, ownership.stop(0));
            }
        }
        this.sent = outlet.urgentBarrier();
    }

    /// Writes the cuts once all output before them is acknowledged. Returns whether they are in the ledger.
    boolean advance() {
        if (recorded == null && sent.hasPassed()) {
            cuts.forEach((generation, byBin) -> scribe.record(new LedgerRecord.Parked(
                    generation,
                    BinSet.of(byBin.keySet().stream().mapToInt(Integer::intValue)),
                    List.copyOf(byBin.values()))));
            recorded = scribe.ledgerBarrier();
        }
        return recorded != null && recorded.hasPassed();
    }
}
