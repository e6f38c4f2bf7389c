package dev.tidewater.node.http;

import java.util.Set;
import java.util.function.Function;

/// One endpoint.
///
/// @param arguments any other is refused, since a misspelt `dryRun` must not start a real move
public record Route(
        String method, String path, Access access, Set<String> arguments, Function<Request, Reply> handler) {
    /// Who may call an endpoint, and who answers.
    public enum Access {
        /// Needs no token.
        OPEN,
        /// Needs the token, and is answered by the coordinator that was asked.
        LOCAL,
        /// Needs the token, and is answered by the leader.
        LEADER
    }
}
