package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.RelayHeader;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;

/// Once a lane's ledger calls a writer fenced, it adds nothing to the exchanges that the lane feeds, even if the
/// brokers forget. Otherwise it could wake and send the records of an input that its successor has rejected.
/// Nor does a leader relay any of its records there, unless the lane has heard of a later leader.
public final class ExchangesAreFenced implements Invariant {
    private record Sender(Bin bin, int generation) {}

    private record Fence(LaneId lane, long writer) {}

    private final Map<Sender, Long> writers = new HashMap<>();
    private final Set<Fence> fences = new HashSet<>();
    private final Map<LaneId, Long> terms = new HashMap<>();
    private final Layout layout;
    private final Signer signer;
    private final LongFunction<Layout> layoutOfWriter;
    private final Brokers brokers;

    /// A writer can send only to the exchanges of the layout that it was started with.
    public ExchangesAreFenced(Layout layout, Brokers brokers, LongFunction<Layout> layoutOfWriter) {
        this.layoutOfWriter = layoutOfWriter;
        this.brokers = brokers;
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE)
                .forEach(lane -> partitionOf(lane).observe(stored -> onAppended(lane, stored)));
    }

    private SimPartition partitionOf(LaneId lane) {
        return brokers.partition(layout.stage(lane.stage()).partition(lane.index()));
    }

    private void onAppended(LaneId lane, Stored stored) {
        SimPartition exchange = partitionOf(lane);
        if (stored.payload().key() != null && exchange.wasFenced(stored.producer())) {
            throw broken("writer #" + stored.producer() + " has added to " + exchange.name() + " after its fence");
        }
        if (stored.payload().control(signer, lane) instanceof Control.TermFrontier frontier) {
            terms.merge(lane, frontier.term(), Math::max);
        }
        var headers = stored.payload().headers();
        byte[] term = headers.get(RelayHeader.NAME);
        if (term != null
                && stored.producer() != Stored.OUTSIDER
                && new ByteReader().reset(Slice.of(term)).getVarint() >= terms.getOrDefault(lane, 0L)) {
            onRelayed(exchange, OutputPosition.read(Slice.of(headers.get(OutputPosition.HEADER))));
        }
    }

    private void onRelayed(SimPartition exchange, OutputPosition at) {
        int binsPerLane = layout.stage(at.stage()).binsPerLane();
        Bin bin = new Bin(new LaneId(at.stage(), at.bin() / binsPerLane), at.bin() % binsPerLane);
        Long writer = writers.get(new Sender(bin, at.generation()));
        if (writer != null && fences.contains(new Fence(bin.lane(), writer))) {
            throw broken("a record of writer #" + writer + " is relayed to " + exchange.name() + " after its fence");
        }
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Assign assign) {
            Tenure tenure = assign.tenure();
            bins.stream()
                    .forEach(bin -> writers.put(
                            new Sender(new Bin(lane, bin), tenure.generation()),
                            tenure.writer().id()));
        }
        if (record instanceof LedgerRecord.Fenced fenced && !fenced.sinksOnly()) {
            fences.add(new Fence(lane, fenced.writer()));
            for (Partition exchange : layoutOfWriter.apply(fenced.writer()).exchangesFedBy(lane.stage())) {
                if (!brokers.partition(exchange).wasFenced(fenced.writer())) {
                    throw broken(
                            fenced + " of lane " + lane + " came while the writer could still send to " + exchange);
                }
            }
        }
    }
}
