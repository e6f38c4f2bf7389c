package dev.tidewater.core.coordinator.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.LaneLoad;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.BinLoad;
import dev.tidewater.core.plan.Host;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// What the writers have measured: each one's last second, and smoothed figures for each bin.
///
/// A bin's work is kept in events of average cost, so that the figure holds when the bin moves to another machine.
public final class Loads {
    /// A report older than this says nothing about now.
    private static final long FRESH_MS = 3_000;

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

        /// The same with other loads, which are shares of a thread.
        public Figures expecting(Map<LaneId, float[]> loads) {
            return new Figures(lane, requireNonNull(loads.get(lane)), bytes, 1e6);
        }

        public BinLoad of(int bin, int host, BinLoad.Freedom freedom, List<Integer> standbys) {
            return new BinLoad(lane, bin, host, work[bin] * eventMicros / 1e6, bytes[bin], freedom, standbys);
        }
    }

    public final CountTotals counts;

    private final Clock clock;
    private final SortedMap<Long, WriterMeter> meters = new TreeMap<>();
    private final SortedMap<LaneId, LaneFigures> lanes = new TreeMap<>();
    /// For each stage, what an event costs on the faster writers.
    private final double[] eventMicros;

    public Loads(Layout layout, Clock clock) {
        this.clock = clock;
        this.counts = new CountTotals(layout);
        this.eventMicros = new double[layout.stages().size()];
        layout.lanes().forEach(lane -> lanes.put(lane, new LaneFigures(layout.stage(lane.stage()))));
    }

    public void onLoad(WorkerMessage.Load load) {
        long nowMs = clock.nowMs();
        WriterMeter meter =
                meters.computeIfAbsent(load.writer(), _ -> new WriterMeter(load, eventMicros.length, nowMs));
        meter.onLoad(load, nowMs);
        load.usage().counts().forEach(report -> counts.onReport(load.writer(), report));
        if (load.bins() != null) {
            onBins(load.writer(), meter, load.bins());
        }
    }

    private void onBins(long writer, WriterMeter meter, List<LaneLoad> reports) {
        double[] events = new double[eventMicros.length];
        double[] busyMicros = new double[eventMicros.length];
        for (LaneLoad report : reports) {
            report.eventsPerSecond().forEach(some -> events[report.lane().stage()] += some);
            report.busyMicros().forEach(micros -> busyMicros[report.lane().stage()] += micros);
        }
        meter.onCosts(events, busyMicros);
        double demand = meter.demand();
        boolean isOverloaded = meter.isOverloaded();
        for (LaneLoad report : reports) {
            LaneFigures bins = bins(report.lane());
            int stage = report.lane().stage();
            bins.aheadMs = report.timeMs() - clock.wallMs();
            int[] numbers = report.bins().toArray();
            for (int i = 0; i < numbers.length; i++) {
                double work = busyMicros[stage] > 0
                        ? events[stage] * report.busyMicros().get(i) / busyMicros[stage]
                        : report.eventsPerSecond().get(i);
                bins.eventsPerSecond[numbers[i]] = report.eventsPerSecond().get(i);
                bins.onReport(
                        numbers[i], writer, work * demand, report.stateBytes().get(i), isOverloaded, meter.timeMs());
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
                    .mapToDouble(meter -> meter.eventMicros(stage))
                    .filter(Double::isFinite)
                    .sorted()
                    .toArray();
            return costs.length == 0 ? eventMicros[stage] : costs[costs.length / 4];
        });
        meters.values().forEach(meter -> meter.calibrate(eventMicros));
    }

    Optional<WriterMeter> fresh(Member member) {
        return Optional.ofNullable(meters.get(member.id())).filter(meter -> clock.nowMs() - meter.timeMs() <= FRESH_MS);
    }

    public boolean hasReported(Member member) {
        return meters.containsKey(member.id());
    }

    /// The writer's last second, if it has reported lately.
    public Optional<WorkerMessage.Load> last(Member member) {
        return fresh(member).map(WriterMeter::last);
    }

    /// How far it lags at most, leaving out its waits for others.
    /// One whose reports are overdue may have stood still since its last.
    public long worstLagMs(Member member) {
        return worstLagMs(member, WorkerMessage.Load::lagMs);
    }

    /// The time that the writer's bins of a stage have reached, or [Long#MAX_VALUE] if they do not lag.
    public long reachedMs(Member member, int stage) {
        long lagMs = worstLagMs(member, load -> load.stageLagsMs().getOrDefault(stage, Long.MIN_VALUE));
        return lagMs > WorkerMessage.Load.LAGGING_MS ? clock.wallMs() - lagMs : Long.MAX_VALUE;
    }

    private long worstLagMs(Member member, ToLongFunction<WorkerMessage.Load> lagMs) {
        WriterMeter meter = meters.get(member.id());
        if (meter == null) {
            return 0;
        }
        return lagMs.applyAsLong(meter.last()) + (fresh(member).isPresent() ? 0 : clock.nowMs() - meter.timeMs());
    }

    /// Whether it does not keep up. One whose bins only wait for other writers does.
    public boolean isLagging(Member member) {
        return last(member)
                .filter(load -> load.lagMs() > WorkerMessage.Load.LAGGING_MS)
                .isPresent();
    }

    /// Whether it lags, and is not known to be catching up.
    public boolean isLosingGround(Member member) {
        return isLagging(member)
                && fresh(member).filter(meter -> meter.demand() >= 1).isPresent();
    }

    /// How far an overloaded writer lags, or else 0. It is overloaded if it has lagged for some seconds, and will not
    /// soon catch up by itself.
    public long overloadLagMs(Member member) {
        return fresh(member)
                .filter(WriterMeter::isOverloaded)
                .map(meter -> meter.last().lagMs())
                .orElse(0L);
    }

    /// The share of its time that an overloaded writer's bins would take, going by its lag alone, or else 0.
    public double overloadBusy(Member member) {
        return fresh(member)
                .filter(WriterMeter::isOverloaded)
                .map(meter -> Host.SATURATED * meter.demand())
                .orElse(0.0);
    }

    /// See [Host#speed].
    public double speed(Member member) {
        WriterMeter meter = meters.get(member.id());
        return meter == null ? 1 : meter.speed();
    }

    /// See [Host#diskBytes].
    public long diskBytes(Member member) {
        WriterMeter meter = meters.get(member.id());
        return meter == null || meter.last().diskBytes() == 0
                ? Host.UNKNOWN_DISK
                : meter.last().diskBytes();
    }

    public Figures figures(LaneId lane) {
        return new Figures(lane, bins(lane).work.clone(), bins(lane).bytes.clone(), eventMicros[lane.stage()]);
    }

    /// The same for all lanes, with the stage's average for the time that a bin's reports do not cover. A new leader
    /// has heard nothing of some bins, and of others only a moment with or without a closing.
    public Map<LaneId, Figures> filledFigures() {
        Map<LaneId, Figures> filled = new HashMap<>();
        for (List<LaneId> stage :
                lanes.keySet().stream().collect(groupingBy(LaneId::stage)).values()) {
            double meanWork = mean(stage, (bins, bin) -> bins.work[bin]);
            long meanBytes = Math.round(mean(stage, (bins, bin) -> bins.bytes[bin]));
            for (LaneId lane : stage) {
                LaneFigures bins = bins(lane);
                Figures figures = figures(lane);
                for (int bin = 0; bin < figures.bins(); bin++) {
                    figures.work[bin] += (float) ((meanWork - bins.work[bin]) * (1 - bins.coverage(bin)));
                    figures.bytes[bin] = bins.isReported(bin) ? bins.bytes[bin] : meanBytes;
                }
                filled.put(lane, figures);
            }
        }
        return filled;
    }

    /// Over the bins that have been reported, or 0.
    private double mean(List<LaneId> stage, ToDoubleBiFunction<LaneFigures, Integer> figure) {
        return stage.stream()
                .map(this::bins)
                .flatMapToDouble(bins -> IntStream.range(0, bins.work.length)
                        .filter(bins::isReported)
                        .mapToDouble(bin -> figure.applyAsDouble(bins, bin)))
                .average()
                .orElse(0);
    }

    /// The share of a usual writer's time that a bin has lately taken.
    public double recentBusy(LaneId lane, int bin) {
        return bins(lane).recentWork[bin] * eventMicros[lane.stage()] / 1e6;
    }

    /// The same for all bins, and over some seconds.
    public Map<LaneId, float[]> busy() {
        Map<LaneId, float[]> busy = new TreeMap<>();
        lanes.forEach((lane, bins) -> {
            float[] shares = bins.work.clone();
            for (int bin = 0; bin < shares.length; bin++) {
                shares[bin] *= (float) (eventMicros[lane.stage()] / 1e6);
            }
            busy.put(lane, shares);
        });
        return busy;
    }

    public long bytes(LaneId lane, BinSet which) {
        return bins(lane).bytes(which);
    }

    public long aheadMs(LaneId lane) {
        return bins(lane).aheadMs;
    }

    LaneFigures bins(LaneId lane) {
        return requireNonNull(lanes.get(lane));
    }
}
