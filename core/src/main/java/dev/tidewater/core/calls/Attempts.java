package dev.tidewater.core.calls;

import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import java.util.function.Consumer;

/// Runs a job's client, away from the thread of the [Callers].
public interface Attempts {
    /// Begins an attempt, and returns what interrupts it.
    ///
    /// @param onEnd is called once the client has returned, interrupted or not. That happens on the thread of the
    ///     [Callers], between two of their steps.
    Runnable start(Callee callee, Request request, int number, Consumer<Callee.Result> onEnd);
}
