package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.function.LongFunction;

/// Once a lane's ledger calls a writer fenced, it adds nothing to the exchanges that the lane feeds, even if the
/// brokers forget. Otherwise it could wake and send the records of an input that its successor has rejected.
public final class ExchangesAreFenced implements Invariant {
    private final LongFunction<Layout> layoutOfWriter;
    private final Brokers brokers;

    /// A writer can send only to the exchanges of the layout that it was started with.
    public ExchangesAreFenced(Layout layout, Brokers brokers, LongFunction<Layout> layoutOfWriter) {
        this.layoutOfWriter = layoutOfWriter;
        this.brokers = brokers;
        layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE)
                .map(lane -> brokers.partition(layout.stage(lane.stage()).partition(lane.index())))
                .forEach(exchange -> exchange.observe(stored -> onAppended(exchange, stored)));
    }

    private void onAppended(SimPartition exchange, Stored stored) {
        if (stored.payload().key() != null && exchange.wasFenced(stored.producer())) {
            throw broken("writer #" + stored.producer() + " has added to " + exchange.name() + " after its fence");
        }
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Fenced fenced && !fenced.sinksOnly()) {
            for (Partition exchange : layoutOfWriter.apply(fenced.writer()).exchangesFedBy(lane.stage())) {
                if (!brokers.partition(exchange).wasFenced(fenced.writer())) {
                    throw broken(
                            fenced + " of lane " + lane + " came while the writer could still send to " + exchange);
                }
            }
        }
    }
}
