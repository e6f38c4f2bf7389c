package dev.tidewater.core.log;

import org.jspecify.annotations.Nullable;

/// The two limits of the brokers that decide how long a fence works, and how long it has to.
///
/// @param keptMs a fence is forgotten after so long
/// @param idleMs a silent connection is closed after so long. Until then a sleeper can send over it.
public record FenceMemory(long keptMs, long idleMs) {
    /// A [Lease] is made for brokers that keep a fence at least this long.
    public static final long LEAST_KEPT_MS = 10_000;

    public static final FenceMemory KAFKA_DEFAULTS = new FenceMemory(86_400_000, 600_000);

    /// What is assumed of brokers that do not tell.
    public static final FenceMemory UNTOLD = new FenceMemory(LEAST_KEPT_MS, KAFKA_DEFAULTS.idleMs);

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

    /// Why no job should run on these brokers, or null.
    public @Nullable String fault() {
        return keptMs >= LEAST_KEPT_MS
                ? null
                : ("a broker's producer.id.expiration.ms is %d, so it may forget that a paused worker was fenced and"
                                + " take its output twice; set it to at least %d")
                        .formatted(keptMs, LEAST_KEPT_MS);
    }
}
