package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.SECOND;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.RewoundException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.TrimmedException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds out why a leader called an offset out of range. Either the records were removed, or the log ends too early,
/// or the leader has been replaced and does not know it.
///
/// The reader must not fetch meanwhile: a log that lost its end could grow past the offset, and hide the loss.
final class RangeCheck {
    /// Ample time for news of an election to reach the brokers that are not cut off.
    private static final long ELECTION_NEWS_NS = SECOND;

    private final Route route;
    private final long offset;
    private final Landmark seen;
    private final int leaderEpoch;
    private final Routes routes;
    private final long settledNs;
    private final CompletableFuture<Long> start;

    RangeCheck(
            Route route,
            long offset,
            Landmark seen,
            int leaderEpoch,
            Routes routes,
            OffsetQueries offsets,
            long nowNs) {
        this.route = route;
        this.offset = offset;
        this.seen = seen;
        this.leaderEpoch = leaderEpoch;
        this.routes = routes;
        this.settledNs = nowNs + ELECTION_NEWS_NS;
        this.start = offsets.start(route);
    }

    /// If so, or if the check itself was refused, the fetch is to be tried again.
    boolean wasStaleLeader() {
        return route.leaderEpoch != leaderEpoch || start.isCompletedExceptionally();
    }

    /// What is missing, or null while that is not certain.
    @Nullable
    LogGapException gap() {
        routes.refreshSoon();
        if (start.isDone() && offset < start.join()) {
            return new TrimmedException(
                    "%s: offsets %d to %d are needed, but have been removed by retention or deletion"
                            .formatted(route.partition, offset, start.join() - 1),
                    start.join());
        }
        if (start.isDone() && routes.confirmedSince(settledNs)) {
            return new RewoundException(new Sighting(route.partition, seen));
        }
        return null;
    }
}
