package dev.tidewater.core.control;

import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// What one writer's recent reports add up to. A *load* is the share of its thread that its own bins ask for, which is
/// above 1 if it cannot keep up.
final class Gauge {
    /// About ten seconds' worth.
    static final int KEPT = 50;
    /// About a second's worth.
    static final int SECOND = 5;

    /// Closings come in bursts, and count by their average over so long.
    private static final double BACKGROUND_HORIZON_US = 30e6;
    private static final double CLOSING_SHARE = 0.05;
    /// A thread that gets through less of its input than this is taken to get through that much.
    private static final double LEAST_PACE = 0.25;

    /// A backlog adds to the load what it takes to clear it in so long, but at most this share.
    private static final double CLEARING_MS = 10_000;

    private static final double MOST_BACKLOG = 0.5;

    /// So many times its former events are a surge.
    private static final double SURGE = 1.4;

    private final Vitals[] ring = new Vitals[KEPT];
    private int newest;
    private int count;
    /// How many of the last reports are from after bins last left it.
    private int fresh;
    /// How many of the last reports were busy, with no break.
    private int busyRun;

    private double background;

    void add(Vitals report) {
        newest = (newest + 1) % KEPT;
        ring[newest] = report;
        count = Math.min(count + 1, KEPT);
        fresh = Math.min(fresh + 1, KEPT);
        busyRun = report.isBusy() ? Math.min(busyRun + 1, KEPT) : 0;
        Effort effort = report.effort();
        background += (effort.backgroundUs() - background * effort.spanUs())
                / Math.max(BACKGROUND_HORIZON_US, (double) effort.spanUs());
    }

    /// Notes that only this part of its bins is left.
    void onBinsLeft(double keptShare) {
        fresh = 0;
        background *= keptShare;
    }

    boolean has(int reports) {
        return count >= reports;
    }

    /// Whether its load is known again since bins left it.
    boolean isSettled() {
        return fresh >= Math.min(count, 3);
    }

    /// @param age 0 for the newest
    Vitals report(int age) {
        return ring[(newest - age + KEPT) % KEPT];
    }

    /// For how many reports it has been busy with the bins that it has now.
    int busyReports() {
        return Math.min(busyRun, fresh);
    }

    /// How many of the last reports pass a test, with no break.
    int run(Predicate<Vitals> test) {
        int run = 0;
        while (run < count && test.test(report(run))) {
            run++;
        }
        return run;
    }

    /// How many of the last reports it takes to cover so long, since some may have come early.
    int covering(long spanMs) {
        int reports = 0;
        for (long leftUs = spanMs * 1_000; leftUs > 0 && reports < count; reports++) {
            leftUs -= report(reports).effort().spanUs();
        }
        return reports;
    }

    /// Whether it has turned busy because more input comes than before. The burst that follows a stall of a producer or
    /// a broker only makes up for the lull, and a thread that is denied its core gets through less.
    boolean isInSurge() {
        int usualAge = busyReports() + SECOND;
        if (!has(usualAge + SECOND)) {
            return false;
        }
        ToLongFunction<Vitals> events = report -> report.effort().events();
        ToLongFunction<Vitals> spanUs = report -> report.effort().spanUs();
        double usualRate = sum(usualAge, 2 * SECOND, events) / (double) sum(usualAge, 2 * SECOND, spanUs);
        double lull = usualRate * sum(busyReports(), SECOND, spanUs) - sum(busyReports(), SECOND, events);
        return sum(busyReports(), events) - Math.max(0, lull) >= SURGE * usualRate * sum(busyReports(), spanUs);
    }

    /// Over its last second, or over less if it has turned busy or lost bins in that time.
    double load() {
        int reports = Math.clamp(busyReports() >= 3 ? busyReports() : fresh, Math.min(count, 2), SECOND + 1) - 1;
        if (reports < 1) {
            return 0;
        }
        // The oldest report gives only the backlog to start from, which a broker's stall may have left.
        double spanUs = sum(reports, report -> report.effort().spanUs());
        long growthMs = report(0).effort().behindMs() - report(reports).effort().behindMs();
        double pace = busyReports() > reports ? Math.max(LEAST_PACE, 1 - growthMs * 1_000 / spanUs) : 1;
        double backlog = busyRun == 0 ? 0 : Math.min(report(0).effort().behindMs() / CLEARING_MS, MOST_BACKLOG);
        return (share(reports, Effort::eventsUs) / pace + background()) * (1 + backlog);
    }

    /// The part of its load that timers and later stages make. If they never pause, the recent figure counts.
    double background() {
        return busyReports() == KEPT ? share(KEPT, Effort::backgroundUs) : background;
    }

    /// Whether timers or later stages have lately taken far more of its time than they usually do.
    boolean isInClosing() {
        return Math.max(share(2, Effort::backgroundUs), share(2 * SECOND, Effort::backgroundUs))
                > background + CLOSING_SHARE;
    }

    /// Of its time in the last reports.
    double share(int reports, ToLongFunction<Effort> us) {
        return sum(reports, report -> us.applyAsLong(report.effort()))
                / (double) Math.max(1, sum(reports, report -> report.effort().spanUs()));
    }

    /// The share of its time in which it waited for a core or a disk.
    double waiting(int reports) {
        return share(reports, effort -> effort.deniedUs() + effort.diskUs());
    }

    /// The share of a core that its own bins have asked for in the last ten seconds, without the time that it was
    /// denied. Making up for an older backlog is no part of that.
    double work() {
        double awake = share(KEPT, effort -> effort.eventsUs() + effort.backgroundUs() + effort.standbyUs());
        if (awake == 0) {
            return 0;
        }
        double running = Math.max(0, awake - share(KEPT, Effort::deniedUs));
        long growthMs =
                report(0).effort().behindMs() - report(count - 1).effort().behindMs();
        double pace = 1 - growthMs * 1e3 / sum(KEPT, report -> report.effort().spanUs());
        return share(KEPT, effort -> effort.eventsUs() + effort.backgroundUs())
                * running
                / awake
                / Math.max(LEAST_PACE, pace);
    }

    /// What an item of its own bins has cost it, with any wait for a core or a disk.
    double ownCostUs(int reports) {
        return sum(reports, Vitals::ownUs)
                / (double) Math.max(1, sum(reports, report -> report.effort().items()));
    }

    double standbyCostUs(int reports) {
        return sum(reports, report -> report.effort().standbyUs())
                / (double) Math.max(1, sum(reports, report -> report.effort().standbyItems()));
    }

    long mean(int fromAge, int reports, ToLongFunction<Vitals> figure) {
        return sum(fromAge, reports, figure) / Math.clamp(count - fromAge, 1, reports);
    }

    long most(int reports, ToLongFunction<Vitals> figure) {
        return IntStream.range(0, Math.min(count, reports))
                .mapToLong(age -> figure.applyAsLong(report(age)))
                .reduce(0, Math::max);
    }

    int howMany(int reports, Predicate<Vitals> test) {
        return (int) sum(reports, report -> test.test(report) ? 1 : 0);
    }

    long sum(int reports, ToLongFunction<Vitals> figure) {
        return sum(0, reports, figure);
    }

    private long sum(int fromAge, int reports, ToLongFunction<Vitals> figure) {
        long sum = 0;
        for (int age = fromAge; age < Math.min(count, fromAge + reports); age++) {
            sum += figure.applyAsLong(report(age));
        }
        return sum;
    }

    Bottleneck bottleneck(int reports) {
        return Vitals.bottleneck(
                IntStream.range(0, reports).mapToObj(this::report).toList());
    }

    /// A writer that has stood still only once gets as long again to catch up.
    boolean isBackFromOneStall() {
        long stallMs = 0;
        long sinceMs = 0;
        for (int age = 0; age < count - 1; age++) {
            if (gapMs(age) > stallMs) {
                stallMs = gapMs(age);
                sinceMs = report(0).heardMs() - report(age).heardMs();
            }
        }
        long longMs = stallMs / 4;
        return sinceMs < stallMs
                && IntStream.range(0, count - 1)
                                .filter(age -> gapMs(age) > longMs)
                                .count()
                        == 1;
    }

    private long gapMs(int age) {
        return report(age).heardMs() - report(age + 1).heardMs();
    }
}
