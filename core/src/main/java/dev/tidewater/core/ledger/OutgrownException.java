package dev.tidewater.core.ledger;

/// A ledger goes on under a later [dev.tidewater.internal.graph.Wiring] than its reader knows.
public final class OutgrownException extends IllegalStateException {
    public static final String REASON = "an upgrade has given the job more sinks or stages";

    OutgrownException() {
        super(REASON + " since this began; try again");
    }
}
