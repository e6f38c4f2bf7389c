package dev.tidewater.internal.graph;

import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Request;
import java.util.Optional;

/// The keyed function of a [call][dev.tidewater.api.KeyedStream#call], as its callers see it.
public interface Callee {
    /// What one attempt has come to.
    sealed interface Result {}

    /// The client has returned or thrown.
    ///
    /// @param isFinal whether a retry is of no use
    record Ended(Ending ending, boolean isFinal) implements Result {}

    /// This version cannot read the request, which a later one must have written. A probe will have it made again.
    record Unreadable() implements Result {}

    /// The job's client, which is opened by the first attempt. Any threads may share it.
    interface Session extends AutoCloseable {
        /// Blocks for as long as the client does. It throws nothing.
        ///
        /// @param number counts from 1
        Result attempt(Request request, int number);

        /// No attempt may be under way.
        @Override
        void close();
    }

    CallLimits limits();

    Session newSession();

    /// Empty if this version has no such call.
    static Optional<Callee> in(Graph version, String name) {
        return version.operators().stream()
                .filter(operator -> operator.name().equals(name))
                .map(Node.Keyed::function)
                .filter(Callee.class::isInstance)
                .map(Callee.class::cast)
                .findAny();
    }
}
