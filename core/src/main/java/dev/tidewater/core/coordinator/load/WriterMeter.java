package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/// What one writer's reports add up to: whether it keeps up, and what its events cost.
final class WriterMeter {
    /// For how long a lag must last before it says anything. A closing or a pause is over by then.
    private static final long LASTING_MS = 2_500;
    /// A lag that is on course to be gone in this time needs no help.
    private static final long CLEARING_MS = 5_000;
    /// Costs are averaged over this long, since a closing changes them for a second or two.
    private static final long COST_HORIZON_MS = 20_000;
    /// A writer's speed shows only when it is this busy. With less to do, it just works in smaller batches.
    private static final double TELLING_BUSY = 0.5;
    /// How much more its events must cost than others' for a writer to count as slow.
    private static final double SLOW = 1.5;

    private static final double SMOOTHING = 0.4;

    /// A bridge's time moves in leaps while it reads a history, so its lag grows for some seconds in between.
    private static final long TREND_MS = 60_000;

    private record Lag(long timeMs, long lagMs) {}

    /// The reports of an unbroken lag, back to the newest that is old enough to be [#LASTING_MS] ago.
    private final Deque<Lag> lags = new ArrayDeque<>();

    /// The same for the last [#TREND_MS].
    private final Deque<Lag> trend = new ArrayDeque<>();

    private final double[] events;
    private final double[] busyMicros;
    private final long firstMs;
    private WorkerMessage.Load last;
    private long timeMs;
    private long costedMs;
    private long onTimeMs;
    private long acknowledgedMs;
    private double slowness = 1;

    WriterMeter(WorkerMessage.Load first, int stages, long nowMs) {
        this.last = first;
        this.events = new double[stages];
        this.busyMicros = new double[stages];
        this.firstMs = nowMs;
        this.costedMs = nowMs;
        this.onTimeMs = nowMs;
        this.acknowledgedMs = nowMs;
    }

    void onLoad(WorkerMessage.Load load, long nowMs) {
        last = load;
        timeMs = nowMs;
        if (load.account() == null || load.account().sendP99Us() / 1000 <= WorkerMessage.Load.LAGGING_MS) {
            acknowledgedMs = nowMs;
        }
        if (load.lagMs() <= WorkerMessage.Load.LAGGING_MS) {
            onTimeMs = nowMs;
            lags.clear();
            trend.clear();
            return;
        }
        lags.addLast(new Lag(nowMs, load.lagMs()));
        trend.addLast(lags.getLast());
        trend.removeIf(lag -> nowMs - lag.timeMs() > TREND_MS);
        while (lags.stream().skip(1).anyMatch(lag -> nowMs - lag.timeMs() >= LASTING_MS)) {
            lags.removeFirst();
        }
    }

    /// Takes in each stage's events and time for each second since the last call.
    void onCosts(double[] newEvents, double[] newBusyMicros) {
        double weight = isOverloaded() ? 1 : LaneFigures.weight(timeMs - costedMs, timeMs - firstMs, COST_HORIZON_MS);
        Arrays.setAll(events, stage -> events[stage] + (newEvents[stage] - events[stage]) * weight);
        Arrays.setAll(busyMicros, stage -> busyMicros[stage] + (newBusyMicros[stage] - busyMicros[stage]) * weight);
        costedMs = timeMs;
    }

    WorkerMessage.Load last() {
        return last;
    }

    long timeMs() {
        return timeMs;
    }

    /// Whether it has lagged for some seconds, and will not soon catch up by itself.
    boolean isOverloaded() {
        return !lags.isEmpty()
                && timeMs - lags.getFirst().timeMs() >= LASTING_MS
                && last.lagMs() + lagGrowth() * CLEARING_MS > 0;
    }

    /// Whether its lag is shrinking, or is less than it was a minute ago.
    boolean isCatchingUp() {
        return demand() < 1
                || (!trend.isEmpty() && last.lagMs() < trend.getFirst().lagMs());
    }

    /// For how long it has lagged without a break.
    long laggedForMs() {
        return timeMs - onTimeMs;
    }

    /// For how long some of each second's output has waited for the log as long as a lagging writer's does.
    long unacknowledgedForMs() {
        return timeMs - acknowledgedMs;
    }

    /// What it is asked to do over what it does: above 1 while its lag grows, and below while it catches up.
    double demand() {
        return 1 / (1 - Math.clamp(lagGrowth(), -9, 0.9));
    }

    private double lagGrowth() {
        return lags.size() < 2
                ? 0
                : (last.lagMs() - lags.getFirst().lagMs())
                        / (double) Math.max(1_000, timeMs - lags.getFirst().timeMs());
    }

    /// What an event of the stage costs it, or NaN if it has had none.
    double eventMicros(int stage) {
        return events[stage] > 0 ? busyMicros[stage] / events[stage] : Double.NaN;
    }

    /// Compares its costs with the usual ones. To be called about once a second.
    void calibrate(double[] usualEventMicros) {
        double usual = IntStream.range(0, events.length)
                .mapToDouble(stage -> events[stage] * usualEventMicros[stage])
                .sum();
        if (usual > 0) {
            double measured = Math.clamp(Arrays.stream(busyMicros).sum() / usual, 1, 100);
            if (last.busy() >= TELLING_BUSY || measured < slowness) {
                slowness += (measured - slowness) * (isOverloaded() ? 1 : SMOOTHING);
            }
        }
    }

    double speed() {
        return slowness < SLOW ? 1 : 1 / slowness;
    }
}
