package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/// Drains a tenth of the workers, waits for new standbys, and kills another worker just as windows close.
final class DrainAndKill {
    /// The figure that says when, in seconds since the drain began.
    static final String KILLED_AT = "killed_at_s";

    private static final int DRAINED_ONE_IN = 10;
    private static final Duration POLL = Duration.ofMillis(100);
    /// After this the run goes on, and its figures show what was not done.
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /// The fleet's windows close 2 s after their end, and their output is under way a moment later.
    private static final long INTO_CLOSING_MS = 2_100;

    private DrainAndKill() {}

    /// @param status whether the leader's status meets a condition now
    static Map<String, Double> run(
            Operator operator, Predicate<Predicate<StatusView>> status, String victim, Runnable kill) {
        long startMs = System.currentTimeMillis();
        List<WorkerView> workers = operator.status().workers();
        List<String> drained = workers.stream()
                .filter(worker -> !worker.name().equals(victim))
                .sorted(Comparator.comparingLong(WorkerView::stateBytes).reversed())
                .limit(Math.ceilDiv(workers.size(), DRAINED_ONE_IN))
                .map(WorkerView::name)
                .toList();
        drained.forEach(operator::drain);
        Map<String, Double> figures = new LinkedHashMap<>();
        if (await(() -> status.test(now -> now.running() && binsOf(drained, now) == 0))) {
            figures.put("drained_s", secondsSince(startMs));
        }
        if (await(() -> status.test(now -> now.running() && now.binsWithoutStandby() == 0))) {
            figures.put("protected_s", secondsSince(startMs));
        }
        figures.put("victim_bins", (double) binsOf(List.of(victim), operator.status()));
        Waits.sleep(Duration.ofMillis(
                Math.floorMod(INTO_CLOSING_MS - System.currentTimeMillis(), Case.WINDOW_SECONDS * 1000)));
        figures.put(KILLED_AT, secondsSince(startMs));
        kill.run();
        return figures;
    }

    private static boolean await(BooleanSupplier isDone) {
        return Waits.until(PATIENCE, POLL, isDone);
    }

    private static int binsOf(List<String> workers, StatusView status) {
        return status.workers().stream()
                .filter(worker -> workers.contains(worker.name()))
                .mapToInt(WorkerView::bins)
                .sum();
    }

    private static double secondsSince(long startMs) {
        return (System.currentTimeMillis() - startMs) / 1e3;
    }
}
