package dev.tidewater.core.log;

import org.jspecify.annotations.Nullable;

/// The two limits of the brokers that decide how long a fence works, and how long it has to.
///
/// @param keptMs a fence is forgotten after so long
/// @param idleMs a silent connection is closed after so long. Until then a sleeper can send over it.
public record FenceMemory(long keptMs, long idleMs) {
    public static final FenceMemory KAFKA_DEFAULTS = new FenceMemory(86_400_000, 600_000);

    /// In place of `keptMs`, for brokers that do not tell.
    public static final long UNTOLD = -1;

    /// A broker closes idle connections one at a time.
    private static final long CLOSING_MS = 60_000;

    /// For how long after a fence the fenced writer may still have a connection.
    public long neededMs() {
        return Math.min(idleMs, Long.MAX_VALUE - CLOSING_MS) + CLOSING_MS;
    }

    /// The worse of each limit.
    public FenceMemory and(FenceMemory other) {
        return new FenceMemory(Math.min(keptMs, other.keptMs), Math.max(idleMs, other.idleMs));
    }

    /// Why no job should run on these brokers, or null. Only a broker can refuse a request that comes late, so it has
    /// to remember the producer for as long as the request's connection can be open.
    public @Nullable String fault() {
        if (keptMs == UNTOLD) {
            return "a broker does not tell its producer.id.expiration.ms, so it may forget a worker too soon and take"
                    + " its output twice; allow DescribeConfigs on the cluster, or give the brokers' value as"
                    + " kafka.tidewater.broker.producer.id.expiration.ms";
        }
        return keptMs >= neededMs()
                ? null
                : ("a broker's producer.id.expiration.ms is %d, so it may forget a worker that is still connected and"
                                + " take its output twice; set it to at least %d, which is a minute more than"
                                + " connections.max.idle.ms")
                        .formatted(keptMs, neededMs());
    }
}
