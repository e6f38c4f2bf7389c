package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Use;
import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Ticket;
import java.util.function.Consumer;

/// A call that a job under test has made. The test ends it with its final outcome, as if that were the first attempt's.
/// Ending it again changes nothing, as on a cluster.
public final class TestedCall<V> {
    private final Ticket ticket;
    private final V value;
    private final Consumer<Ending> log;

    TestedCall(Ticket ticket, V value, Consumer<Ending> log) {
        this.ticket = ticket;
        this.value = value;
        this.log = log;
    }

    /// What the client would be given.
    public V value() {
        return value;
    }

    /// The id that it would be given.
    public String id() {
        return ticket.id().toString();
    }

    /// Ends it with an answer.
    ///
    /// @param codec that of the service
    public <R> void answer(Codec<R> codec, R answer) {
        byte[] bytes = FixedDefaults.during(() -> Codecs.encode(codec.forUse(Use.STORED), answer));
        log.accept(new Ending(ticket, Ending.Kind.ANSWERED, 1, bytes));
    }

    public void fail(String reason) {
        log.accept(Ending.failed(ticket, 1, reason));
    }

    public void timeOut() {
        log.accept(Ending.timedOut(ticket, 1));
    }
}
