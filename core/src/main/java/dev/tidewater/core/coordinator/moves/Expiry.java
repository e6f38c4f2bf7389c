package dev.tidewater.core.coordinator.moves;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Tells when a rebalance no longer does what it was made for.
final class Expiry {
    private final ClusterState cluster;
    private final Roster roster;
    /// The most bins that the plan ever gives each destination, with those that it had.
    private final Map<String, Integer> mostBins = new HashMap<>();

    Expiry(Plan plan, ClusterState cluster, Roster roster) {
        this.cluster = cluster;
        this.roster = roster;
        Map<String, Integer> given = plan.steps().stream()
                .filter(step -> !step.from().worker().equals(step.to().worker()))
                .collect(groupingBy(
                        step -> step.to().worker(),
                        summingInt(step -> step.bins().size())));
        for (Plan.LoadChange change : plan.loads()) {
            mostBins.put(change.worker(), change.before().bins() + given.getOrDefault(change.worker(), 0));
        }
    }

    /// Why so many bins of a step are not to be committed now, or null.
    @Nullable
    String of(StoredPlan stored, Step step, int bins, long wallMs) {
        if (stored.plan().kind() == Plan.Kind.DAILY
                && wallMs > stored.startAtMs() + Daily.GRACE_MS
                && stored.outcomes().values().stream()
                        .noneMatch(ended ->
                                ended.state() == Step.State.COMPLETED && wallMs - ended.endedMs() < Daily.GRACE_MS)) {
            return "its time passed over an hour ago";
        }
        String worker = step.to().worker();
        if (step.from().worker().equals(worker)) {
            return null;
        }
        int owned = roster.members().stream()
                .filter(member -> member.worker().equals(worker) && !member.isDoomed())
                .mapToInt(member -> member.count(LaneShare::newest))
                .sum();
        // As the plan did, this counts on the steps of earlier ones.
        owned -= cluster.plans().stream()
                .filter(earlier -> earlier.id() < stored.id() && earlier.isApplied() && earlier.pendingSteps() > 0)
                .flatMap(StoredPlan::pending)
                .filter(other -> other.from().worker().equals(worker))
                .mapToInt(other -> other.bins().size())
                .sum();
        // The step must bring the worker nearer to that.
        return owned + bins / 2.0 > mostBins.getOrDefault(worker, Integer.MAX_VALUE)
                ? worker + " has been given other bins since the plan was made"
                : null;
    }
}
