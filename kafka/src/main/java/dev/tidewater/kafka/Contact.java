package dev.tidewater.kafka;

import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// A span of unbroken touch with one partition's leader. A log goes back only when its leader is replaced or
/// restarted. The first changes the leader's epoch, unless the controllers have gone back too, and the second ends
/// every connection to it. So nothing is lost within one contact.
///
/// @param connectionChanges how many of the connections that count have been opened or closed
record Contact(@Nullable Broker leader, int leaderEpoch, int connectionChanges) {
    /// @param source the leader, or its [StandIn]
    static Contact ofFetches(Route route, @Nullable Broker source) {
        return of(route, source, broker -> broker.fetch.changes());
    }

    /// An idle appender has no connection of its own, but every broker is asked for metadata in turn.
    static Contact ofAppends(Route route) {
        return of(
                route,
                route.leader,
                broker -> broker.produce.changes() + broker.express.changes() + broker.metadata.changes());
    }

    private static Contact of(Route route, @Nullable Broker leader, ToIntFunction<Broker> changes) {
        return new Contact(leader, route.leaderEpoch, leader == null ? 0 : changes.applyAsInt(leader));
    }
}
