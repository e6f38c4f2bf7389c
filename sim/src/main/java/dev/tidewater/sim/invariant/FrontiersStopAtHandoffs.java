package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.Map;

/// An owner reports no frontier past the end that a handoff record has given its tenure. What follows is the
/// successor's to send, and an exchange would drop it as a repeat.
public final class FrontiersStopAtHandoffs implements Invariant {
    private record Term(Bin bin, int generation) {}

    private final Layout layout;
    private final Ledgers ledgers;
    private final Signer signer;
    /// For each lane, the first time of which nothing is due yet.
    private final Map<LaneId, Long> untouchedMs = new HashMap<>();

    private final Map<Term, Long> endsMs = new HashMap<>();

    public FrontiersStopAtHandoffs(Layout layout, Brokers brokers, Ledgers ledgers) {
        this.layout = layout;
        this.ledgers = ledgers;
        this.signer = new Signer(layout.spec());
        for (LaneId lane : layout.lanes()) {
            brokers.partition(layout.stage(lane.stage()).partition(lane.index()))
                    .observe(stored -> onInput(lane, stored));
        }
    }

    private void onInput(LaneId lane, Stored stored) {
        Control control = stored.payload().control(signer, lane);
        long byRecordMs = layout.stage(lane.stage()).kind() != Stage.Kind.EXCHANGE
                ? stored.timeMs(layout, signer, lane) + 1
                : control instanceof Control.Frontier(long timeMs) ? timeMs : 0;
        long nowMs = untouchedMs.merge(lane, byRecordMs, Math::max);
        if (control instanceof Control.Handoff(var bins, int generation, long timeMs)) {
            // A time that has passed ends nothing. The owner then releases where it stands.
            long endMs = timeMs == Tenure.AT_ONCE ? nowMs : timeMs >= nowMs ? timeMs : Long.MAX_VALUE;
            bins.stream().forEach(bin -> endsMs.putIfAbsent(new Term(new Bin(lane, bin), generation), endMs));
        }
    }

    /// Takes in a message between a writer and a coordinator.
    public void onMessage(Writer writer, Object message) {
        if (message instanceof WorkerMessage.Frontiers report) {
            report.frontiers().forEach(frontier -> check(writer, frontier));
        }
    }

    /// An earlier owner that has yet to hear of its eviction still sends all that it reports.
    private void check(Writer writer, WorkerMessage.Frontier frontier) {
        for (int index : frontier.bins().toArray()) {
            Bin bin = new Bin(frontier.lane(), index);
            Tenure head = ledgers.of(bin.lane()).status(index).head();
            long endMs = head == null || !head.writer().equals(writer)
                    ? Long.MAX_VALUE
                    : endsMs.getOrDefault(new Term(bin, head.generation()), Long.MAX_VALUE);
            if (frontier.timeMs() > endMs) {
                throw broken(frontier + " passes " + endMs + ", where " + head + " of " + bin + " ends");
            }
        }
    }
}
