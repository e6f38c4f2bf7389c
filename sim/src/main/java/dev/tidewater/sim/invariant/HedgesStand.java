package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.Map;

/// A standby sends and reports only what the ledger has let it, and no input before that is rejected afterwards.
public final class HedgesStand implements Invariant {
    private final Layout layout;
    private final Map<Bin, Long> allowedBeforeMs = new HashMap<>();
    /// The same without the events that have passed windows.
    private final Map<Bin, Long> appliedBeforeMs = new HashMap<>();

    private long records;

    public HedgesStand(Layout layout, Brokers brokers) {
        this.layout = layout;
        layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE)
                .forEach(lane -> brokers.partition(layout.stage(lane.stage()).partition(lane.index()))
                        .observe(this::onExchanged));
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Hedged hedged) {
            for (int bin : hedged.bins().toArray()) {
                allowedBeforeMs.merge(new Bin(lane, bin), hedged.eventsBeforeMs(), Math::max);
                appliedBeforeMs.merge(new Bin(lane, bin), hedged.beforeMs(), Math::max);
            }
        } else if (record instanceof LedgerRecord.Rejected rejected) {
            Bin bin = new Bin(lane, rejected.rejection().bin());
            Map<Bin, Long> closed =
                    rejected.rejection().offset() == Rejection.NO_OFFSET ? appliedBeforeMs : allowedBeforeMs;
            if (rejected.rejection().input().timeMs() < closed.getOrDefault(bin, 0L)) {
                throw broken(rejected + " counts, although a standby has hedged for " + bin + " past that input");
            }
        }
    }

    /// Takes in a message between a writer and a coordinator.
    public void onMessage(Writer writer, Object message) {
        if (message instanceof WorkerMessage.Frontiers report && report.hedging() != null) {
            for (var span : report.hedging().spans()) {
                WorkerMessage.Frontier frontier = span.frontier();
                frontier.bins().stream()
                        .forEach(bin -> require(new Bin(frontier.lane(), bin), frontier.timeMs(), writer + " reports"));
            }
        }
    }

    private void onExchanged(Stored stored) {
        byte[] header = stored.payload().headers().get(OutputPosition.HEADER);
        if (header == null || stored.producer() == Stored.OUTSIDER) {
            return;
        }
        OutputPosition.forEachIn(Slice.of(header), at -> {
            if (at.generation() == OutputPosition.HEDGED) {
                int binsPerLane = layout.stage(at.stage()).binsPerLane();
                Bin bin = new Bin(new LaneId(at.stage(), at.bin() / binsPerLane), at.bin() % binsPerLane);
                require(bin, at.timeMs() + 1, "a standby sends");
                records++;
            }
        });
    }

    private void require(Bin bin, long beforeMs, String deed) {
        if (beforeMs > allowedBeforeMs.getOrDefault(bin, 0L)) {
            throw broken(deed + " for " + bin + " up to " + beforeMs + ", which the ledger has not let it");
        }
    }

    /// How many hedged records have reached the exchanges.
    public long records() {
        return records;
    }
}
