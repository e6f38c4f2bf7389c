package dev.tidewater.core.control;

import dev.tidewater.core.message.Effort;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;

/// How the writers that are not known to be slow are doing at one moment. Figures are worked out only on demand.
final class Peers {
    /// A writer that has not reported for so long may be held up itself.
    private static final long FRESH_MS = 2 * Heartbeat.USUAL_INTERVAL_MS;

    enum Figure {
        PAUSE_MS((seen, reports) -> seen.gauge.mean(0, reports, Vitals::pauseMs)),
        LONGEST_PAUSE_MS((seen, reports) -> seen.gauge.most(reports, Vitals::pauseMs)),
        LATE_MS((seen, reports) -> seen.gauge.mean(0, reports, Vitals::lateMs)),
        /// Of the bins that it follows too.
        WORST_MS((seen, reports) -> seen.gauge.mean(0, reports, Vitals::worstMs)),
        /// The share of its time in which it waited for a core or a disk.
        WAITING((seen, reports) -> seen.gauge.waiting(reports)),
        DENIED((seen, reports) -> seen.gauge.share(reports, Effort::deniedUs)),
        STANDBYS_BEHIND_MS((seen, _) -> seen.seat.standbysBehindMs()),
        /// A standby does without small batches and waits for the disk, so its own bins may show more of the cost.
        COST_US((seen, reports) -> Math.max(seen.gauge.ownCostUs(reports), seen.gauge.standbyCostUs(reports)));

        @SuppressWarnings("ImmutableEnumChecker") // None of them captures anything.
        private final ToDoubleBiFunction<WriterHistory, Integer> of;

        Figure(ToDoubleBiFunction<WriterHistory, Integer> of) {
            this.of = of;
        }
    }

    private final List<WriterHistory> owners;
    private final long nowMs;
    private final double demotedShare;
    private final long usualP99Ms;
    private final Map<Figure, Double> medians = new EnumMap<>(Figure.class);
    private double meanWork = Double.NaN;

    /// @param demoted how many writers are known to be slow
    Peers(List<WriterHistory> owners, long demoted, long usualP99Ms, long nowMs) {
        this.usualP99Ms = usualP99Ms;
        this.demotedShare = Math.max(0, demoted - 1) / (double) Math.max(1, owners.size() + demoted);
        this.owners = owners;
        this.nowMs = nowMs;
    }

    /// See [Fleet#usualP99Ms].
    long usualP99Ms() {
        return usualP99Ms;
    }

    /// The share of all writers that are known to be slow, besides the first.
    double demotedShare() {
        return demotedShare;
    }

    /// The worse of its last two reports and its last two seconds, so that a fault that all have just met shows.
    double of(WriterHistory peer, Figure figure) {
        boolean isFresh = peer.gauge.has(1) && nowMs - peer.gauge.report(0).heardMs() <= FRESH_MS;
        return isFresh
                ? Math.max(figure.of.applyAsDouble(peer, 2), figure.of.applyAsDouble(peer, 2 * Gauge.SECOND))
                : Double.POSITIVE_INFINITY;
    }

    /// The lower one, which for a writer in the upper half is about that of the others.
    double median(Figure figure) {
        return medians.computeIfAbsent(
                figure,
                _ -> owners.stream()
                        .mapToDouble(peer -> of(peer, figure))
                        .sorted()
                        .skip(Math.max(0, owners.size() - 1) / 2)
                        .findFirst()
                        .orElse(Double.POSITIVE_INFINITY));
    }

    double worst(List<WriterHistory> some, Figure figure) {
        return some.stream().mapToDouble(peer -> of(peer, figure)).max().orElse(Double.POSITIVE_INFINITY);
    }

    /// See [Gauge#work].
    double meanWork() {
        if (Double.isNaN(meanWork)) {
            meanWork = owners.stream()
                    .mapToDouble(peer -> peer.gauge.work())
                    .average()
                    .orElse(0);
        }
        return meanWork;
    }

    /// The load that each would have if so many fewer shared it all.
    double meanLoad(int fewer) {
        return owners.stream().mapToDouble(peer -> peer.gauge.load()).sum() / Math.max(1, owners.size() - fewer);
    }
}
