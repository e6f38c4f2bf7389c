package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import java.util.HashMap;
import java.util.Map;

/// An owner reports no frontier past the end that a handoff record has given its tenure. What follows is the
/// successor's to send, and an exchange would drop it as a repeat.
public final class FrontiersStopAtHandoffs implements Invariant {
    private record Holder(Writer writer, Bin bin) {}

    private final Map<Holder, Tenure> latest = new HashMap<>();
    private final HandoffRecords handoffs;
    private final Ledgers ledgers;

    public FrontiersStopAtHandoffs(HandoffRecords handoffs, Ledgers ledgers) {
        this.handoffs = handoffs;
        this.ledgers = ledgers;
    }

    /// Takes in a message between a writer and a coordinator.
    public void onMessage(Writer writer, Object message) {
        if (message instanceof WorkerMessage.Frontiers report) {
            // Forwards have the time at which they are read, which lags their own. StraysKeepTheirTime checks those.
            report.frontiers().stream()
                    .filter(frontier -> frontier.exchange() != frontier.lane().stage())
                    .forEach(frontier -> check(writer, frontier));
        }
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        for (int index : ledgers.of(lane).all().toArray()) {
            Tenure head = ledgers.of(lane).status(index).head();
            if (head != null) {
                latest.put(new Holder(head.writer(), new Bin(lane, index)), head);
            }
        }
    }

    /// An earlier owner that has yet to hear of its eviction is held to the end of its own tenure, not its successor's.
    private void check(Writer writer, WorkerMessage.Frontier frontier) {
        for (int index : frontier.bins().toArray()) {
            Bin bin = new Bin(frontier.lane(), index);
            Tenure own = latest.get(new Holder(writer, bin));
            if (own == null) {
                throw broken(writer + " reports " + frontier + ", but has never owned " + bin);
            }
            long endMs = handoffs.endMs(bin, own.generation());
            if (frontier.timeMs() > endMs) {
                throw broken(frontier + " passes " + endMs + ", where " + own + " of " + bin + " ends");
            }
        }
    }
}
