package dev.tidewater.core.control;

import dev.tidewater.core.control.Peers.Figure;
import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.message.WorkerMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/// Tells a slow machine from a hot one. A standby runs the same input elsewhere, so it shows what the work costs.
/// An owner that is late is only hot if its events cost it about that much. See `journal/controller.md`.
final class Diagnosis {
    /// How many times its peers' pause or delay a slow writer has.
    private static final int LATER = 3;
    /// How many times its standbys' cost it has, and how many if it is not worth keeping bins on.
    private static final double COSTLIER = 2;

    private static final double FAR_COSTLIER = 4;
    /// A pause counts from this share of the target, since an output meets one on each of its trips.
    private static final double PAUSE_SHARE = 0.4;
    /// With each such share of the writers that is demoted, a pause has to be that much longer again. Each demotion
    /// loads the others, and among shared machines there is always a next worst.
    private static final double DEMOTED_SHARE = 1 / 30.0;
    /// A thread that is denied this share of the time is hardly running. A sleep hides up to half of a stop.
    private static final double MOSTLY_DENIED = 0.35;
    /// One that is denied so much of the time for which it has work is no chance, however busy the machines are.
    private static final double WHOLLY_DENIED = 0.8;
    /// It has to lose so many times the target in that way, besides its longest stop.
    private static final int STOPPED_TARGETS = 3;
    /// So many reports in a row show a grave fault, if they cover so long.
    private static final int FEW = 3;

    private static final long FEW_MS = 500;
    /// A delay of so many times the target is grave.
    private static final int GRAVE_TARGETS = 6;
    /// A smaller delay has to show in the means of [#FEW] spans of so many reports.
    private static final int SPAN = 4;

    /// @param reason in words for an operator
    record Finding(Slowness verdict, String reason) {}

    /// Those of an owner's standbys that are not known to be slow.
    ///
    /// @param coverAll whether each of its bins has a warm one, so that none can be too costly to follow
    record Standbys(List<WriterHistory> writers, boolean coverAll) {}

    private final long targetMs;

    Diagnosis(long targetMs) {
        this.targetMs = targetMs;
    }

    Optional<Finding> judge(WriterHistory writer, Peers peers, Supplier<Standbys> standbys) {
        Gauge owner = writer.gauge;
        return stutter(owner, writer.hasCopied(), peers, standbys)
                .or(() -> lateness(owner, peers, standbys))
                .filter(_ -> !owner.isBackFromOneStall() && !isStarvedLikeMost(owner, peers));
    }

    /// Starved machines take turns at being the worst, so one is slow only if it has far less of its time than most.
    private static boolean isStarvedLikeMost(Gauge owner, Peers peers) {
        double usual = peers.median(Figure.DENIED);
        return usual > Relief.CROWDED
                && Double.isFinite(usual)
                && FAR_COSTLIER * (1 - owner.share(Gauge.SECOND, Effort::deniedUs)) > 1 - usual;
    }

    /// Its thread is stopped again and again. Most mild spells end within ten seconds, so those are waited out.
    private Optional<Finding> stutter(Gauge owner, boolean hasCopied, Peers peers, Supplier<Standbys> standbys) {
        int run = owner.run(this::hasPause);
        int few = Math.max(FEW, owner.covering(FEW_MS));
        boolean isStopped = isStopped(owner, Math.min(run, few));
        if (run < few && !isStopped) {
            return Optional.empty();
        }
        // The first report of a run began before the fault.
        int reports = run > few || !isStopped ? few : run - 1;
        double denied = owner.share(reports, Effort::deniedUs);
        boolean isGrave = isStarvedAlone(denied, peers);
        long pauseMs = owner.mean(0, reports, Vitals::pauseMs);
        if (!(isGrave ? isStopped || standsOut(owner, few, peers) : pauses(owner, Gauge.KEPT) >= 0.8 * Gauge.KEPT)
                || pauseMs <= LATER * peers.median(Figure.PAUSE_MS)
                || isBorne(owner, hasCopied, pauseMs, peers)) {
            return Optional.empty();
        }
        // A call that blocks stops the standby too. But no call keeps a thread from being woken.
        List<WriterHistory> others = standbys.get().writers();
        boolean isMachine = 2 * owner.share(reports, Effort::oversleptUs) > denied
                || pauseMs > LATER * peers.worst(others, Figure.PAUSE_MS);
        return !isMachine || others.isEmpty()
                ? Optional.empty()
                : Optional.of(new Finding(
                        isGrave ? Slowness.CRIPPLED : Slowness.ERRATIC,
                        "%s, and its thread keeps being stopped for %d ms"
                                .formatted(Bottleneck.PROCESSOR.text(), pauseMs)));
    }

    /// A demotion has all that the writer holds copied again. So one that has had half of its last second is borne if
    /// its own copies may be the cause, if output waits far longer for other things, or if many are demoted.
    private boolean isBorne(Gauge owner, boolean hasCopied, long pauseMs, Peers peers) {
        double times = Math.max(1, peers.usualP99Ms() / (double) targetMs)
                * (1 + peers.demotedShare() / DEMOTED_SHARE)
                * (hasCopied ? LATER : 1);
        return times > 1
                && pauseMs <= times * PAUSE_SHARE * targetMs
                && owner.share(owner.covering(1_000), Effort::deniedUs) < 0.5;
    }

    /// Whether it has hardly run since the first of some reports, and not because of one pause.
    private boolean isStopped(Gauge owner, int reports) {
        ToLongFunction<Vitals> deniedUs = report -> report.effort().deniedUs();
        double awake =
                owner.share(reports - 1, effort -> effort.eventsUs() + effort.backgroundUs() + effort.standbyUs());
        return reports > 1
                && owner.share(reports - 1, Effort::deniedUs) >= Math.max(0.5, WHOLLY_DENIED * awake)
                && owner.sum(reports, deniedUs) - owner.most(reports, deniedUs) >= STOPPED_TARGETS * targetMs * 1_000;
    }

    /// Where most machines are short of time, one stands out only if it runs for under half as long as they do.
    private static boolean isStarvedAlone(double waiting, Peers peers) {
        if (waiting < MOSTLY_DENIED) {
            return false;
        }
        double usual = peers.median(Figure.WAITING);
        return usual < MOSTLY_DENIED || COSTLIER * (1 - waiting) < 1 - usual;
    }

    /// Where all machines pause now and then, a few pauses in a row are chance, and it takes two seconds of them.
    private boolean standsOut(Gauge owner, int few, Peers peers) {
        double usualMs = peers.median(Figure.LONGEST_PAUSE_MS);
        return owner.howMany(few, report -> report.pauseMs() > LATER * usualMs) == few
                || pauses(owner, 2 * Gauge.SECOND) == 2 * Gauge.SECOND;
    }

    private int pauses(Gauge gauge, int reports) {
        return gauge.howMany(reports, this::hasPause);
    }

    private boolean hasPause(Vitals report) {
        return report.pauseMs() > PAUSE_SHARE * targetMs;
    }

    private Optional<Finding> lateness(Gauge owner, Peers peers, Supplier<Standbys> standbys) {
        // A few reports cannot tell a bad link from one fetch that a broker has kept waiting.
        boolean isGrave = growingMs(owner, 1) > GRAVE_TARGETS * targetMs && owner.bottleneck(FEW) != Bottleneck.NETWORK;
        int span = isGrave ? 1 : SPAN;
        int reports = FEW * span;
        // Lost packets make the delay rise and fall by chance, so there a fall is no sign of catching up.
        boolean awaitsNetwork = !isGrave && owner.has(reports) && owner.bottleneck(reports) == Bottleneck.NETWORK;
        long lateMs = awaitsNetwork ? lastingMs(owner, span, Vitals::lateMs) : growingMs(owner, span);
        if (lateMs <= targetMs || lateMs <= LATER * peers.median(Figure.LATE_MS)) {
            return Optional.empty();
        }
        String symptom = "%s, and its bins were %d ms behind"
                .formatted(owner.bottleneck(reports).text(), owner.mean(0, span, Vitals::lateMs));
        if (2 * owner.howMany(reports, Vitals::isBusy) > reports) {
            return cost(owner, reports, peers, standbys, symptom);
        }
        List<WriterHistory> others = standbys.get().writers();
        long punctual = others.stream()
                .filter(other -> lateMs > LATER * peers.of(other, Figure.WORST_MS))
                .count();
        return 2 * punctual > others.size()
                ? Optional.of(new Finding(Slowness.ERRATIC, symptom + " while their standbys kept up"))
                : Optional.empty();
    }

    private static Optional<Finding> cost(
            Gauge owner, int reports, Peers peers, Supplier<Standbys> standbys, String symptom) {
        double costUs = owner.ownCostUs(reports);
        if (costUs <= COSTLIER * peers.median(Figure.COST_US)) {
            return Optional.empty();
        }
        Standbys others = standbys.get();
        double standbysUs = peers.worst(others.writers(), Figure.COST_US);
        boolean mostlyWaits = owner.waiting(reports) >= MOSTLY_DENIED;
        if (standbysUs == 0 || costUs <= COSTLIER * standbysUs || !(others.coverAll() || mostlyWaits)) {
            return Optional.empty();
        }
        return Optional.of(new Finding(
                costUs > FAR_COSTLIER * standbysUs ? Slowness.CRIPPLED : Slowness.COSTLY,
                "%s, with events costing it %d times what they cost the standbys"
                        .formatted(symptom, Math.round(costUs / standbysUs))));
    }

    /// The delay that its own bins have had in each of a few spans, or 0 if they are catching up.
    private long growingMs(Gauge gauge, int span) {
        long leastMs = lastingMs(gauge, span, Vitals::lateMs);
        return leastMs == 0 || gauge.mean(0, span, Vitals::lateMs) < gauge.mean((FEW - 1) * span, span, Vitals::lateMs)
                ? 0
                : leastMs;
    }

    private long lastingMs(Gauge gauge, int span, ToLongFunction<Vitals> delay) {
        long leastMs = gauge.has(FEW * span) ? Long.MAX_VALUE : 0;
        for (int i = 0; i < FEW && leastMs > targetMs; i++) {
            leastMs = Math.min(leastMs, gauge.mean(i * span, span, delay));
        }
        return leastMs > targetMs ? leastMs : 0;
    }

    /// Whether it shows nothing that would make it a bad place for more bins just now.
    boolean isPunctual(Gauge gauge, Peers peers) {
        return !stutters(gauge, peers)
                && gauge.mean(0, FEW, Vitals::lateMs)
                        <= Math.max((double) targetMs, LATER * peers.median(Figure.LATE_MS));
    }

    private boolean stutters(Gauge gauge, Peers peers) {
        return pauses(gauge, FEW) == FEW && gauge.mean(0, FEW, Vitals::pauseMs) > LATER * peers.median(Figure.PAUSE_MS);
    }

    /// Whether a demoted writer could do a usual share of the work, however late.
    boolean isAble(WriterHistory writer, Peers peers) {
        Gauge gauge = writer.gauge;
        return !isStarvedAlone(gauge.waiting(Gauge.SECOND), peers)
                && !(gauge.load() > Shedding.GOAL / 2
                        && gauge.ownCostUs(2 * Gauge.SECOND) > COSTLIER * peers.median(Figure.COST_US));
    }

    /// Whether it also follows its bins about as promptly as the others follow theirs.
    boolean isWell(WriterHistory writer, Peers peers) {
        long behindMs = writer.seat.standbysBehindMs();
        long lateMs = lastingMs(writer.gauge, SPAN, Vitals::worstMs);
        return isAble(writer, peers)
                && !stutters(writer.gauge, peers)
                && lateMs <= LATER * peers.median(Figure.WORST_MS)
                && behindMs
                        <= Math.max(
                                (double) WorkerMessage.Followed.WARM_MS,
                                LATER * peers.median(Figure.STANDBYS_BEHIND_MS));
    }
}
