package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.base.BinSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// One lane's output frontier for one exchange: the highest time that every one of its bins has been reported at.
///
/// It costs a map update for each report and a sort of the distinct bin sets for each round, and nothing per bin.
final class Coverage {
    private final BinSet all;
    /// The highest report for each set of bins, if that is above the frontier.
    private final Map<BinSet, Long> reports = new LinkedHashMap<>();

    private long frontierMs;
    private boolean changed;

    Coverage(int bins) {
        all = BinSet.range(0, bins);
    }

    void report(BinSet bins, long timeMs) {
        if (timeMs > frontierMs) {
            reports.merge(bins, timeMs, Math::max);
            changed = true;
        }
    }

    /// Forgets all reports beyond a time that it has reached.
    void goBackTo(long timeMs) {
        reports.clear();
        frontierMs = timeMs;
    }

    /// Takes in the reports since the last call, and returns whether the frontier advanced.
    boolean update() {
        if (!changed) {
            return false;
        }
        changed = false;
        List<Map.Entry<BinSet, Long>> newestFirst = new ArrayList<>(reports.entrySet());
        newestFirst.sort(Map.Entry.<BinSet, Long>comparingByValue().reversed());
        BinSet uncovered = all;
        List<BinSet> superseded = new ArrayList<>();
        long beforeMs = frontierMs;
        for (Map.Entry<BinSet, Long> report : newestFirst) {
            BinSet rest = uncovered.minus(report.getKey());
            if (rest.isEmpty()) {
                frontierMs = report.getValue();
                break;
            }
            if (rest.equals(uncovered)) {
                superseded.add(report.getKey());
            }
            uncovered = rest;
        }
        superseded.forEach(reports::remove);
        reports.values().removeIf(timeMs -> timeMs <= frontierMs);
        return frontierMs > beforeMs;
    }

    /// 0 until every bin has been reported.
    long frontierMs() {
        return frontierMs;
    }

    /// The bins that have not been reported at a time beyond the frontier.
    BinSet shortOf(long timeMs) {
        return reports.entrySet().stream()
                .filter(report -> report.getValue() >= timeMs)
                .map(Map.Entry::getKey)
                .reduce(all, BinSet::minus);
    }

    /// The bins that hold the frontier back.
    BinSet laggards() {
        return shortOf(Long.MIN_VALUE);
    }
}
