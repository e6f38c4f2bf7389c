package dev.tidewater.core.worker;

import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/// Measures a writer's load and latency, for the planner and the pacing of moves.
final class LoadMeter {
    private static final long REPORT_MS = 1_000;
    private static final int REPORTS_PER_DETAIL = 3;
    private static final long SAMPLE_MS = 4;
    private static final int MAX_SAMPLES = 1024;
    private static final long LONGEST_LATENCY_MS = 3_600_000;

    /// Output caused by an event that the log stamped at `timeMs`.
    private record Sample(long timeMs, Barrier sent) {}

    private final Host host;
    private final Histogram latencyMs = new Histogram(LONGEST_LATENCY_MS, 2);
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final Map<LaneId, Long> sampledThrough = new HashMap<>();
    private long sampledMs = Long.MIN_VALUE / 2;
    private long reportedMs;
    private long detailedMs;
    private long busyNs;
    private long busyNsSinceDetail;
    private long eventsReported;
    private int reports;
    private List<BinSet> detailedBins = List.of();

    LoadMeter(Host host) {
        this.host = host;
        this.reportedMs = host.clock().nowMs();
        this.detailedMs = reportedMs;
    }

    void addBusy(long ns) {
        busyNs += ns;
    }

    /// Follows the latest record of each source lane until its output is acknowledged.
    void sample(Collection<LaneWorker> lanes, long nowMs) {
        while (!samples.isEmpty() && samples.getFirst().sent().hasPassed()) {
            latencyMs.recordValue(
                    Math.clamp(host.clock().wallMs() - samples.removeFirst().timeMs(), 0, LONGEST_LATENCY_MS));
        }
        if (nowMs - sampledMs < SAMPLE_MS || samples.size() >= MAX_SAMPLES) {
            return;
        }
        for (LaneWorker lane : lanes) {
            Cursor slowest = lane.stage.kind() == Stage.Kind.SOURCE ? slowest(lane) : null;
            if (slowest != null
                    && slowest.timeMs() > 0
                    && !Objects.equals(sampledThrough.put(lane.id, slowest.position()), slowest.position())) {
                samples.add(new Sample(slowest.timeMs(), lane.outlet.barrier()));
                sampledMs = nowMs;
            }
        }
    }

    private static @Nullable Cursor slowest(LaneWorker lane) {
        Cursor slowest = null;
        for (Cursor cursor : lane.cursors.all()) {
            if (!cursor.sending().isEmpty() && (slowest == null || cursor.position() < slowest.position())) {
                slowest = cursor;
            }
        }
        return slowest;
    }

    /// The last second's figures, once a second, and otherwise null.
    WorkerMessage.@Nullable Load report(Collection<LaneWorker> lanes, long nowMs) {
        long elapsedMs = nowMs - reportedMs;
        if (elapsedMs < REPORT_MS) {
            return null;
        }
        long events = 0;
        long stateBytes = 0;
        for (LaneWorker lane : lanes) {
            for (Holding holding : owned(lane)) {
                events += lane.stage.kind() == Stage.Kind.SOURCE ? holding.events : 0;
                stateBytes += sizeOf(holding);
            }
        }
        double eventsPerSecond = Math.max(0, events - eventsReported) * 1e3 / elapsedMs;
        double busy = Math.min(1, busyNs / 1e6 / elapsedMs);
        eventsReported = events;
        busyNsSinceDetail += busyNs;
        busyNs = 0;
        reportedMs = nowMs;
        List<BinSet> bins = lanes.stream().map(lane -> numbers(owned(lane))).toList();
        boolean detailed = ++reports % REPORTS_PER_DETAIL == 0 || !bins.equals(detailedBins);
        detailedBins = bins;
        WorkerMessage.Load load = new WorkerMessage.Load(
                host.writer().id(),
                busy,
                eventsPerSecond,
                stateBytes,
                latencyMs.getValueAtPercentile(50) * 1000,
                latencyMs.getValueAtPercentile(99) * 1000,
                lanes.stream().mapToLong(this::lagMs).max().orElse(0),
                detailed ? detail(lanes, nowMs) : null);
        latencyMs.reset();
        return load;
    }

    private long lagMs(LaneWorker lane) {
        Cursor slowest = lane.stage.kind() == Stage.Kind.EXCHANGE ? null : slowest(lane);
        return slowest == null || slowest.isAtEnd() || slowest.timeMs() == 0
                ? 0
                : Math.max(0, host.clock().wallMs() - slowest.timeMs());
    }

    /// Shares the thread's time out among all bins, followed ones too, by their events and timers.
    private List<WorkerMessage.LaneLoad> detail(Collection<LaneWorker> lanes, long nowMs) {
        float seconds = (nowMs - detailedMs) / 1e3f;
        long items = lanes.stream()
                .flatMap(lane -> lane.holdings().stream())
                .mapToLong(holding -> holding.items)
                .sum();
        float microsPerItem = busyNsSinceDetail / 1e3f / Math.max(items, 1);
        List<WorkerMessage.LaneLoad> loads = new ArrayList<>();
        for (LaneWorker lane : lanes) {
            List<Holding> owned = owned(lane);
            if (!owned.isEmpty()) {
                loads.add(new WorkerMessage.LaneLoad(
                        lane.id,
                        owned.stream().mapToLong(Holding::frontierMs).max().orElseThrow(),
                        numbers(owned),
                        owned.stream().map(holding -> holding.events / seconds).toList(),
                        owned.stream()
                                .map(holding -> holding.items * microsPerItem / seconds)
                                .toList(),
                        owned.stream().map(LoadMeter::sizeOf).toList()));
            }
            for (Holding holding : lane.holdings()) {
                holding.events = 0;
                holding.items = 0;
            }
        }
        eventsReported = 0;
        busyNsSinceDetail = 0;
        detailedMs = nowMs;
        return loads;
    }

    private static List<Holding> owned(LaneWorker lane) {
        return lane.holdings().stream()
                .filter(holding -> holding.ownership != null)
                .toList();
    }

    private static BinSet numbers(List<Holding> holdings) {
        return BinSet.of(holdings.stream().mapToInt(holding -> holding.number));
    }

    private static long sizeOf(Holding holding) {
        return holding.copy == null ? 0 : holding.copy.bin.cells().sizeBytes();
    }
}
