package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/// Sums up the writers' reports each second, for the pace of moves and for the latency chart.
public final class LatencyHistory {
    private static final int KEPT_SECONDS = 600;

    private final Roster roster;
    private final Loads loads;
    private final Clock clock;
    private final Deque<LatencySample> samples = new ArrayDeque<>();
    private int evictions;

    public LatencyHistory(Roster roster, Loads loads, Clock clock) {
        this.roster = roster;
        this.loads = loads;
        this.clock = clock;
    }

    public void onEviction() {
        evictions++;
    }

    /// Adds the second that has just passed to the history, and returns each worker's part in it.
    public Map<String, Reading> sample(int movingSteps) {
        Map<String, List<WorkerMessage.Load>> byWorker = new TreeMap<>();
        for (Member member : roster.latest()) {
            loads.last(member)
                    .ifPresent(load -> byWorker.computeIfAbsent(member.worker(), _ -> new ArrayList<>())
                            .add(load));
        }
        List<WorkerMessage.Load> all =
                byWorker.values().stream().flatMap(List::stream).toList();
        Map<String, Reading> readings = new TreeMap<>();
        byWorker.forEach((worker, threads) -> readings.put(worker, Reading.of(threads)));
        samples.addLast(new LatencySample(
                clock.wallMs(),
                events(all),
                mean(all, WorkerMessage.Load::p50Us),
                mean(all, WorkerMessage.Load::p99Us),
                highest(all, WorkerMessage.Load::p99Us),
                highest(all, WorkerMessage.Load::wholeLagMs),
                movingSteps,
                evictions));
        evictions = 0;
        if (samples.size() > KEPT_SECONDS) {
            samples.removeFirst();
        }
        return readings;
    }

    /// Forgets the seconds so far, whose figures were not those of the job's output.
    public void clear() {
        samples.clear();
    }

    public List<LatencySample> samples() {
        return List.copyOf(samples);
    }

    public static double events(List<WorkerMessage.Load> loads) {
        return loads.stream().mapToDouble(WorkerMessage.Load::eventsPerSecond).sum();
    }

    public static long highest(List<WorkerMessage.Load> loads, ToLongFunction<WorkerMessage.Load> figure) {
        return loads.stream().mapToLong(figure).max().orElse(0);
    }

    private static long mean(List<WorkerMessage.Load> loads, ToLongFunction<WorkerMessage.Load> figure) {
        double weighted = loads.stream()
                .mapToDouble(load -> load.eventsPerSecond() * figure.applyAsLong(load))
                .sum();
        return weighted == 0 ? 0 : Math.round(weighted / events(loads));
    }
}
