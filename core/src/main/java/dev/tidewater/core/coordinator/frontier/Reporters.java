package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The writers whose reports the [Aggregator] builds on. Thread-safe.
///
/// An evicted writer's report is no fact: its successor may reject an input that it got through, and then send other
/// records before that time. The successor can see only frontiers that are in the exchanges. So the aggregator forgets
/// the rest before the fence is recorded, and has the exchanges ignore what earlier leaders have yet to append.
/// See `journal/fenced-exchanges.md`.
public final class Reporters {
    record Reporter(LaneId lane, long writer) {}

    private final Map<LaneId, Set<Long>> evicted = new HashMap<>();
    private final Set<Reporter> heeded = new LinkedHashSet<>();
    /// Those of them that have been evicted.
    private volatile List<Reporter> outdated = List.of();

    private volatile long term;
    /// The latest that every lane of the exchanges has been told of.
    private volatile long toldTerm;

    private volatile long takenTerm;
    private volatile long spentTerm = -1;

    /// Has frontiers name a term. A lane's reports count again once its evictions have been set.
    public synchronized void beginTerm(long newTerm) {
        evicted.clear();
        term = newTerm;
        findOutdated();
    }

    /// 0 while frontiers name none.
    public long term() {
        return term;
    }

    /// Whether an earlier leader's frontier, or an earlier aggregator's, would still count in an exchange.
    public boolean isTermUntold() {
        return isToBeTold() || spentTerm == term;
    }

    boolean isToBeTold() {
        return toldTerm != term;
    }

    /// The latest term in which an aggregator has been replaced. What that one appended may land at any time, so the
    /// leader needs a new term.
    public long spentTerm() {
        return spentTerm;
    }

    /// An aggregator begins to append under a term.
    void onTaken(long taken) {
        spentTerm = taken == takenTerm ? taken : spentTerm;
        takenTerm = taken;
    }

    void onTold(long told) {
        toldTerm = told;
    }

    /// Takes all that a lane's ledger has evicted.
    public synchronized void setEvicted(LaneId lane, Set<Long> writers) {
        evicted.put(lane, Set.copyOf(writers));
        findOutdated();
    }

    /// Whether a frontier that counts on an evicted writer's reports may still reach an exchange.
    public boolean isOutdated(LaneId lane) {
        return outdated.stream().anyMatch(reporter -> reporter.lane().equals(lane));
    }

    /// Returns whether a report may count.
    synchronized boolean heed(Reporter reporter) {
        if (isEvicted(reporter) || (term != 0 && !evicted.containsKey(reporter.lane()))) {
            return false;
        }
        heeded.add(reporter);
        return true;
    }

    List<Reporter> outdated() {
        return outdated;
    }

    synchronized void onForgotten(List<Reporter> reporters) {
        reporters.forEach(heeded::remove);
        findOutdated();
    }

    private void findOutdated() {
        outdated = heeded.stream().filter(this::isEvicted).toList();
    }

    private boolean isEvicted(Reporter reporter) {
        return evicted.getOrDefault(reporter.lane(), Set.of()).contains(reporter.writer());
    }
}
