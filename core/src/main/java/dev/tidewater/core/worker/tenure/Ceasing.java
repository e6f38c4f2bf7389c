package dev.tidewater.core.worker.tenure;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Records where a stopping writer's output ends in one lane, when nobody can take its bins. Their next owner then
/// needs nothing from the sinks, which may have expired by then.
public final class Ceasing {
    private final ControlAppender controls;
    /// By generation and bin.
    private final Map<Integer, SortedMap<Integer, Cut>> cuts = new TreeMap<>();

    private final LedgerRecord.Stopped stopped;
    private final AckBarrier sent;
    private @Nullable AckBarrier recorded;

    /// Stops the holdings' tenures from sending.
    ///
    /// @param stopped covers the tenures that have not started
    public Ceasing(
            Collection<Holding> holdings, Outlet outlet, ControlAppender controls, LedgerRecord.Stopped stopped) {
        this.stopped = stopped;
        this.controls = controls;
        for (Holding holding : holdings) {
            Ownership ownership = holding.ownership();
            if (ownership != null) {
                cuts.computeIfAbsent(ownership.generation, _ -> new TreeMap<>()).put(holding.number, ownership.stop(0));
            }
        }
        this.sent = outlet.urgentBarrier(BinSet.range(0, BinSet.MAX_BINS));
    }

    /// Writes the cuts once all output before them is acknowledged. Returns whether they are in the ledger.
    public boolean advance() {
        if (recorded == null && sent.hasPassed()) {
            cuts.forEach((generation, byBin) -> controls.record(new LedgerRecord.Ceased(
                    generation,
                    BinSet.of(byBin.keySet().stream().mapToInt(Integer::intValue)),
                    List.copyOf(byBin.values()))));
            controls.record(stopped);
            recorded = controls.ledgerBarrier();
        }
        return recorded != null && recorded.hasPassed();
    }
}
