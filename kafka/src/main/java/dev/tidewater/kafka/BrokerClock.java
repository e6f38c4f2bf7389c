package dev.tidewater.kafka;

import dev.tidewater.core.log.AgreedClock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// How far the brokers' clocks are ahead of this machine's, going by the times that they give to its appends.
///
/// An append is stamped between its start and its answer. The estimate moves only as far as it must to agree with
/// that, so it stays 0 where clocks agree, and is otherwise wrong by less than a round trip.
///
/// A step of this machine's clock shows against the monotonic one, and is taken out until the next append.
final class BrokerClock {
    /// A smaller step is left to the next append.
    private static final long LEAST_STEP_MS = 50;

    /// A broker that has stamped nothing for this long, while another has, may have had its clock set since.
    private static final long STAMP_LIFE_MS = 10_000;

    /// What one broker's latest stamp showed.
    private static final class Seen {
        long offsetMs;
        long atMs;
    }

    private final Map<Integer, Seen> brokers = new HashMap<>();
    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    /// The wall clock less the monotonic one, as the offset has it.
    private long apartMs;

    private long offsetMs;
    private long stampedMs;
    private boolean isKnown;

    BrokerClock() {
        this(System::currentTimeMillis, () -> System.nanoTime() / LoopTime.MS);
    }

    BrokerClock(LongSupplier wallMs, LongSupplier monotonicMs) {
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
        this.apartMs = wallMs.getAsLong() - monotonicMs.getAsLong();
    }

    /// @param stampMs by the broker's clock, or negative if it gave none
    /// @param answeredMs by this machine's
    void onStamped(int broker, long stampMs, long answeredMs, long tookMs) {
        if (stampMs >= 0) {
            noteStep();
            isKnown = true;
            // Both times are rounded down.
            long leastMs = stampMs - answeredMs - 1;
            offsetMs = Math.clamp(offsetMs, leastMs, leastMs + tookMs + 3);
            stampedMs = monotonicMs.getAsLong();
            Seen seen = brokers.computeIfAbsent(broker, _ -> new Seen());
            seen.offsetMs = offsetMs;
            seen.atMs = stampedMs;
        }
    }

    long offsetMs() {
        noteStep();
        return offsetMs;
    }

    /// The median of the brokers' times. This machine's clock only breaks a tie, so it is empty until a broker has
    /// stamped an append.
    OptionalLong presentMs() {
        Collection<Long> heard = offsetsMs().values();
        if (heard.isEmpty()) {
            return OptionalLong.empty();
        }
        LongStream own = heard.size() % 2 == 0 ? LongStream.of(0) : LongStream.empty();
        return OptionalLong.of(wallMs.getAsLong()
                + AgreedClock.median(LongStream.concat(own, heard.stream().mapToLong(Long::longValue))));
    }

    /// By the brokers' ids.
    Map<Integer, Long> offsetsMs() {
        noteStep();
        return brokers.entrySet().stream()
                .filter(each -> stampedMs - each.getValue().atMs <= STAMP_LIFE_MS)
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().offsetMs));
    }

    /// Whether an append has been stamped since the start and since the last step.
    boolean isKnown() {
        noteStep();
        return isKnown;
    }

    /// The thread may be paused between two readings, which must not look like a step.
    private void noteStep() {
        long beforeMs = monotonicMs.getAsLong();
        long nowMs = wallMs.getAsLong();
        long afterMs = Math.max(beforeMs, monotonicMs.getAsLong());
        long stepMs = Math.clamp(apartMs, nowMs - afterMs, nowMs - beforeMs) - apartMs;
        if (Math.abs(stepMs) >= LEAST_STEP_MS) {
            apartMs += stepMs;
            offsetMs -= stepMs;
            brokers.values().forEach(seen -> seen.offsetMs -= stepMs);
            isKnown = false;
        }
    }
}
