package dev.tidewater.broker;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/// Finds out, on demand, up to which moment this broker knows of every change of leader. Whatever the controllers have
/// committed is on most of their disks, so the broker knows it once it has applied as much as the longest of those has.
final class Freshness {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    /// The controllers write a record every 500 ms, and depose a broker that they have not heard from for 2 s.
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(2);

    /// No metadata from `end` on had been committed at `askedNs`.
    private record Bound(long askedNs, long end) {}

    private final int voters;
    private final Supplier<Collection<Report>> reports;
    private final LongSupplier appliedEnd;
    private final LongSupplier clockNs;
    private final AtomicBoolean isWanted = new AtomicBoolean();
    private @Nullable Bound awaited;
    private volatile long provenNs = System.nanoTime();
    private long seenEnd;
    /// When the applied metadata was last seen to grow, and when it did so before that.
    private volatile long grownNs;

    private volatile long grownBeforeNs;

    /// @param reports asks the controllers
    Freshness(int voters, Supplier<Collection<Report>> reports, LongSupplier appliedEnd, LongSupplier clockNs) {
        this.voters = voters;
        this.reports = reports;
        this.appliedEnd = appliedEnd;
        this.clockNs = clockNs;
        this.grownNs = clockNs.getAsLong() - 2 * LONGEST_SILENCE.toNanos();
        this.grownBeforeNs = grownNs;
    }

    static Freshness start(Members members) {
        Freshness freshness = new Freshness(
                members.voters(),
                () -> Poll.each(members.voterIds(), id -> members.peer(id).report())
                        .values(),
                Freshness::kafkasAppliedEnd,
                System::nanoTime);
        Routine.start("tidewater-freshness", INTERVAL, freshness::look);
        return freshness;
    }

    /// Whether that is proven for a moment after this one. If not, it soon may be. Any thread may ask.
    boolean isAfter(long momentNs) {
        boolean isProven = provenNs - momentNs > 0;
        if (!isProven) {
            isWanted.set(true);
        }
        return isProven;
    }

    long nowNs() {
        return clockNs.getAsLong();
    }

    /// Whether metadata keeps coming, so that this broker has probably not been deposed unawares. One growth does not
    /// count, since it may have been under way when the broker was paused.
    boolean isInTouch() {
        return nowNs() - grownBeforeNs < LONGEST_SILENCE.toNanos();
    }

    void look() {
        long applied = appliedEnd.getAsLong();
        if (applied > seenEnd) {
            seenEnd = applied;
            grownBeforeNs = grownNs;
            grownNs = nowNs();
        }
        if (awaited == null && isWanted.getAndSet(false)) {
            long askedNs = System.nanoTime();
            long[] ends = reports.get().stream()
                    .filter(report -> report.running() && report.lack() == null)
                    .mapToLong(report -> report.metadata().offset())
                    .sorted()
                    .toArray();
            awaited = 2 * ends.length > voters ? new Bound(askedNs, ends[ends.length - 1]) : null;
        }
        if (awaited != null && appliedEnd.getAsLong() >= awaited.end()) {
            provenNs = awaited.askedNs();
            awaited = null;
        }
    }

    /// Kafka raises this metric only once its replicas have taken up their new roles.
    private static long kafkasAppliedEnd() {
        try {
            Object last = ManagementFactory.getPlatformMBeanServer()
                    .getAttribute(
                            new ObjectName("kafka.server:type=broker-metadata-metrics"), "last-applied-record-offset");
            return ((Number) last).longValue() + 1;
        } catch (JMException _) {
            return 0; // Kafka has yet to start, or has been told to report no metrics.
        }
    }
}
