package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Writer;

/// An owner reports no frontier past the end that a handoff record has given its tenure. What follows is the
/// successor's to send, and an exchange would drop it as a repeat.
public final class FrontiersStopAtHandoffs implements Invariant {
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

    /// An earlier owner that has yet to hear of its eviction still sends all that it reports.
    private void check(Writer writer, WorkerMessage.Frontier frontier) {
        for (int index : frontier.bins().toArray()) {
            Bin bin = new Bin(frontier.lane(), index);
            Tenure head = ledgers.of(bin.lane()).status(index).head();
            long endMs = head == null || !head.writer().equals(writer)
                    ? Long.MAX_VALUE
                    : handoffs.endMs(bin, head.generation());
            if (frontier.timeMs() > endMs) {
                throw broken(frontier + " passes " + endMs + ", where " + head + " of " + bin + " ends");
            }
        }
    }
}
