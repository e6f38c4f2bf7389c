package dev.tidewater.core.coordinator.load;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.LaneLoad;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.BinLoad;
import dev.tidewater.core.plan.Host;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// What the writers have measured: each one's last second, and smoothed figures for each bin.
///
/// A bin's work is kept in events of average cost, so that the figure holds when the bin moves to another machine.
public final class Loads {
    private static final float SMOOTHING = 0.4f;
    /// A report older than this says nothing about now.
    private static final long FRESH_MS = 3_000;

    private static final long LAGGING_MS = 500;
    /// A writer's speed shows only when it is this busy. With less to do, it just works in smaller batches.
    private static final double TELLING_BUSY = 0.5;
    /// How much more its events must cost than others' for a writer to count as slow.
    private static final double SLOW = 1.5;

    private static final class Meter {
        WorkerMessage.Load last;
        long timeMs;
        /// What it is asked to do over what it does. Above 1 while its lag grows.
        double demand = 1;

        double slowness = 1;
        final double[] events;
        final double[] busyMicros;

        Meter(WorkerMessage.Load last, int stages) {
            this.last = last;
            this.events = new double[stages];
            this.busyMicros = new double[stages];
        }
    }

    private static final class Bins {
        /// Negative until first reported.
        final float[] work;

        final long[] bytes;
        /// How far the lane's time was ahead of the clock when it was last reported.
        long aheadMs;

        Bins(int count) {
            work = new float[count];
            bytes = new long[count];
            Arrays.fill(work, -1);
        }
    }

    /// A copy of one lane's figures, which any thread may read.
    public static final class Figures {
        private final LaneId lane;
        private final float[] work;
        private final long[] bytes;
        private final double eventMicros;

        private Figures(LaneId lane, float[] work, long[] bytes, double eventMicros) {
            this.lane = lane;
            this.work = work;
            this.bytes = bytes;
            this.eventMicros = eventMicros;
        }

        public int bins() {
            return work.length;
        }

        public BinLoad of(int bin, int host, BinLoad.Freedom freedom) {
            return new BinLoad(lane, bin, host, Math.max(0, work[bin]) * eventMicros / 1e6, bytes[bin], freedom);
        }
    }

    private final Clock clock;
    private final SortedMap<Long, Meter> meters = new TreeMap<>();
    private final SortedMap<LaneId, Bins> lanes = new TreeMap<>();
    /// For each stage, what an event costs on the faster writers.
    private final double[] eventMicros;

    public Loads(Layout layout, Clock clock) {
        this.clock = clock;
        this.eventMicros = new double[layout.stages().size()];
        layout.lanes()
                .forEach(lane ->
                        lanes.put(lane, new Bins(layout.stage(lane.stage()).binsPerLane())));
    }

    public void onLoad(WorkerMessage.Load load) {
        long nowMs = clock.nowMs();
        Meter meter = meters.computeIfAbsent(load.writer(), _ -> new Meter(load, eventMicros.length));
        double growth = (load.lagMs() - meter.last.lagMs()) / (double) Math.max(1_000, nowMs - meter.timeMs);
        double demand = load.lagMs() > LAGGING_MS ? 1 / (1 - Math.clamp(growth, 0, 0.9)) : 1;
        meter.demand += (demand - meter.demand) * SMOOTHING;
        meter.last = load;
        meter.timeMs = nowMs;
        if (load.bins() != null) {
            onBins(meter, load.bins());
        }
    }

    private void onBins(Meter meter, List<LaneLoad> reports) {
        Arrays.fill(meter.events, 0);
        Arrays.fill(meter.busyMicros, 0);
        for (LaneLoad report : reports) {
            report.eventsPerSecond()
                    .forEach(events -> meter.events[report.lane().stage()] += events);
            report.busyMicros().forEach(micros -> meter.busyMicros[report.lane().stage()] += micros);
        }
        for (LaneLoad report : reports) {
            Bins bins = bins(report.lane());
            int stage = report.lane().stage();
            bins.aheadMs = report.timeMs() - clock.wallMs();
            int[] numbers = report.bins().toArray();
            for (int i = 0; i < numbers.length; i++) {
                double events = meter.busyMicros[stage] > 0
                        ? meter.events[stage] * report.busyMicros().get(i) / meter.busyMicros[stage]
                        : report.eventsPerSecond().get(i);
                float work = (float) (events * meter.demand);
                float before = bins.work[numbers[i]];
                bins.work[numbers[i]] = before < 0 ? work : before + (work - before) * SMOOTHING;
                bins.bytes[numbers[i]] = report.stateBytes().get(i);
            }
        }
    }

    /// Compares the writers' costs. To be called about once a second.
    public void calibrate(Roster roster) {
        meters.keySet().removeIf(writer -> {
            Member member = roster.find(writer);
            return member == null || member.isDoomed();
        });
        Arrays.setAll(eventMicros, stage -> {
            double[] costs = meters.values().stream()
                    .filter(meter -> meter.events[stage] > 0)
                    .mapToDouble(meter -> meter.busyMicros[stage] / meter.events[stage])
                    .sorted()
                    .toArray();
            return costs.length == 0 ? eventMicros[stage] : costs[costs.length / 4];
        });
        for (Meter meter : meters.values()) {
            double usual = IntStream.range(0, eventMicros.length)
                    .mapToDouble(stage -> meter.events[stage] * eventMicros[stage])
                    .sum();
            if (usual > 0) {
                double measured = Math.clamp(Arrays.stream(meter.busyMicros).sum() / usual, 1, 100);
                if (meter.last.busy() >= TELLING_BUSY || measured < meter.slowness) {
                    meter.slowness += (measured - meter.slowness) * SMOOTHING;
                }
            }
        }
    }

    /// The writer's last second, if it has reported lately.
    public Optional<WorkerMessage.Load> last(Member member) {
        Meter meter = meters.get(member.id());
        return meter == null || clock.nowMs() - meter.timeMs > FRESH_MS ? Optional.empty() : Optional.of(meter.last);
    }

    public boolean isLagging(Member member) {
        return last(member).filter(load -> load.lagMs() > LAGGING_MS).isPresent();
    }

    /// See [dev.tidewater.core.plan.Host#speed].
    public double speed(Member member) {
        Meter meter = meters.get(member.id());
        return meter == null || meter.slowness < SLOW ? 1 : 1 / meter.slowness;
    }

    /// See [Host#diskBytes].
    public long diskBytes(Member member) {
        Meter meter = meters.get(member.id());
        return meter == null || meter.last.diskBytes() == 0 ? Host.UNKNOWN_DISK : meter.last.diskBytes();
    }

    public Figures figures(LaneId lane) {
        return new Figures(lane, bins(lane).work.clone(), bins(lane).bytes.clone(), eventMicros[lane.stage()]);
    }

    public long bytes(LaneId lane, BinSet which) {
        long[] bytes = bins(lane).bytes;
        return which.stream().mapToLong(bin -> bytes[bin]).sum();
    }

    public long aheadMs(LaneId lane) {
        return bins(lane).aheadMs;
    }

    private Bins bins(LaneId lane) {
        return requireNonNull(lanes.get(lane));
    }
}
