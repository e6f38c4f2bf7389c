package dev.tidewater.tools.bench;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.plan.Step;
import dev.tidewater.tools.load.Latencies.Phase;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// What the plans of a run did, and when.
///
/// @param steps oldest plan first
record PlanLog(List<MoveView> steps) {
    private record Stay(int stage, int bin, String worker) {}

    /// How many bins moved, and how many of those moves led back to a worker that the bin had left.
    Map<String, Double> figures() {
        Set<Stay> left = new HashSet<>();
        double moved = 0;
        double back = 0;
        for (MoveView step : steps) {
            if (step.state() == Step.State.COMPLETED && !step.from().equals(step.to())) {
                for (int bin : step.bins().toArray()) {
                    moved++;
                    back += left.contains(new Stay(step.stage(), bin, step.to())) ? 1 : 0;
                    left.add(new Stay(step.stage(), bin, step.from()));
                }
            }
        }
        return Map.of("bins_moved", moved, "bins_moved_back", back);
    }

    /// A line for each plan, stage and pair of workers, in seconds since the phase began.
    String table(Phase phase) {
        return steps.stream()
                .filter(step -> step.startedMs() != null)
                .collect(Collectors.groupingBy(
                        step -> "plan %d, stage %d, %s to %s"
                                .formatted(step.plan(), step.stage(), step.from(), step.to()),
                        TreeMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(route -> route.getKey() + ": " + line(route.getValue(), phase.from() * 1000))
                .collect(Collectors.joining());
    }

    private static String line(List<MoveView> steps, long zeroMs) {
        LongSummaryStatistics starts = steps.stream()
                .mapToLong(step -> requireNonNullElse(step.startedMs(), zeroMs) - zeroMs)
                .summaryStatistics();
        LongSummaryStatistics ends = steps.stream()
                .mapToLong(step -> requireNonNullElse(step.endedMs(), zeroMs) - zeroMs)
                .summaryStatistics();
        return "%d bins in %d steps, begun at %.1f to %.1f s, ended at %.1f to %.1f s%n"
                .formatted(
                        steps.stream().mapToInt(step -> step.bins().size()).sum(),
                        steps.size(),
                        starts.getMin() / 1e3,
                        starts.getMax() / 1e3,
                        ends.getMin() / 1e3,
                        ends.getMax() / 1e3);
    }
}
