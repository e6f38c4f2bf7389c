package dev.tidewater.core.coordinator.demotion;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Delays;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes a slow worker's bins from it, and keeps it without any until it has passed a trial as a follower.
///
/// Its bins go to their standbys at once. [Releases] says whether it is waited for.
/// A worker that keeps falling silent is put on trial too, instead of being given bins to lose again.
public final class Demotions {
    private static final Logger LOG = LoggerFactory.getLogger(Demotions.class);
    /// The first trial, in times the silence that gets a writer evicted.
    private static final int TRIAL_SILENCES = 40;

    private static final int MOST_DOUBLINGS = 5;
    /// A worker that keeps failing its trial may just have been given too much, so it gets another chance after so many
    /// times that long.
    private static final int MOST_TRIALS = 30;
    /// One worker in so many may be demoted within the time of a first trial, and at least one.
    private static final int WORKERS_PER_DEMOTION = 50;

    private static final long FORGIVE_MS = 3_600_000;

    private static final class Trial {
        final long beganMs;
        final int relapses;
        /// When the worker was last seen not to keep up.
        long failedMs;

        Trial(long beganMs, int relapses) {
            this.beganMs = beganMs;
            this.relapses = relapses;
            this.failedMs = beganMs;
        }
    }

    private final ClusterLedger ledger;
    private final Roster roster;
    private final Layout layout;
    private final Function<LaneId, Lane> lanes;
    private final Consumer<String> onReinstated;
    private final Clock clock;
    private final Slowness slowness;
    private final long firstTrialMs;
    /// Each worker's latest, until it is forgiven.
    private final Map<String, Trial> trials = new HashMap<>();

    private final Map<Member, Slowness.Finding> handovers = new LinkedHashMap<>();

    /// For each writer whose code is cold, how long the job has had no input since it came.
    private Map<Member, Long> idleMs = Map.of();

    private long inputNotedMs;

    public Demotions(
            CoordinatorContext context, Delays delays, Function<LaneId, Lane> lanes, Consumer<String> onReinstated) {
        this.ledger = context.ledger();
        this.roster = context.roster();
        this.layout = context.layout();
        this.lanes = lanes;
        this.onReinstated = onReinstated;
        this.clock = context.clock();
        this.inputNotedMs = clock.nowMs();
        this.slowness = new Slowness(roster, delays, lanes, clock);
        this.firstTrialMs = TRIAL_SILENCES * context.settings().silenceMs();
        roster.demoted().putAll(ledger.state().demoted());
        roster.demoted().keySet().forEach(worker -> trials.put(worker, new Trial(clock.nowMs(), 0)));
    }

    /// Judges a writer that has just reported its headway.
    public void onHeadway(long writer) {
        Member owner = roster.find(writer);
        if (owner != null && !owner.isDoomed() && !isCold(owner) && !handovers.containsKey(owner)) {
            slowness.judge(owner)
                    .filter(_ -> roster.isDemoted(owner) || mayDemoteAnother())
                    .ifPresent(finding -> {
                        demote(owner, finding.reason());
                        handovers.put(owner, finding);
                        var _ = assign(owner, finding);
                    });
        }
    }

    /// Code warms up by running, so a process that has had no input is as slow at first as one that has just started.
    private boolean isCold(Member member) {
        return roster.isStarting(member, idleMs.getOrDefault(member, 0L));
    }

    /// Takes in whether the job has had input since the last call.
    public void noteInput(boolean hasHadAny) {
        long addedMs = hasHadAny ? 0 : clock.nowMs() - inputNotedMs;
        inputNotedMs = clock.nowMs();
        idleMs = roster.latest().stream()
                .filter(this::isCold)
                .collect(Collectors.toMap(member -> member, member -> idleMs.getOrDefault(member, 0L) + addedMs));
    }

    /// Takes in a writer's first heartbeat.
    public void onArrival(Member member) {
        if (member.silences() > 1
                && !roster.isStarved()
                && ledger.state().format() >= Formats.FIFTH
                && roster.takers().stream().anyMatch(other -> other.silences() == 0 && !roster.isDemoted(other))) {
            demote(member, "it keeps falling silent, and has been evicted for that " + member.silences() + " times");
        }
    }

    private boolean mayDemoteAnother() {
        List<String> workers =
                roster.responsive().stream().map(Member::worker).distinct().toList();
        long recent = trials.values().stream()
                .filter(trial -> clock.nowMs() - trial.beganMs < firstTrialMs)
                .count();
        long demoted = workers.stream()
                .filter(worker -> roster.demoted().containsKey(worker))
                .count();
        return !roster.isStarved()
                && recent < Math.max(1, workers.size() / WORKERS_PER_DEMOTION)
                && demoted < Math.max(1, workers.size() / 3);
    }

    private void demote(Member member, String reason) {
        if (roster.demoted().putIfAbsent(member.worker(), reason) == null) {
            LOG.info("Demoting {}: {}", member.worker(), reason);

            ledger.decide(new ClusterRecord.Demoted(member.worker(), reason));
            trials.compute(
                    member.worker(), (_, last) -> new Trial(clock.nowMs(), last == null ? 0 : last.relapses + 1));
        }
    }

    /// Moves the handovers on.
    public void sweep() {
        handovers.entrySet().removeIf(each -> each.getKey().isDoomed() || isOver(each.getKey(), each.getValue()));
    }

    private boolean isOver(Member owner, Slowness.Finding finding) {
        return assign(owner, finding)
                && owner.holdings().values().stream()
                        .allMatch(share -> share.newest().containsAll(share.head()));
    }

    /// Returns whether the ledgers show all that there is to assign.
    private boolean assign(Member owner, Slowness.Finding finding) {
        boolean isShown = true;
        for (LaneId id : List.copyOf(owner.holdings().keySet())) {
            Lane lane = lanes.apply(id);
            Stage stage = layout.stage(id.stage());
            BinSet rest = lane.isSettled()
                    ? owner.holding(id).newest().intersect(owner.holding(id).head())
                    : BinSet.EMPTY;
            for (Member standby : List.copyOf(lane.holders())) {
                BinSet bins = rest.intersect(standby.warm(id));
                if (!bins.isEmpty() && finding.successors().contains(standby) && roster.isResponsive(standby)) {
                    LOG.info(
                            "Handing bins {} of stage {} from {} to {}",
                            BinSet.of(bins.stream().map(bin -> stage.binNumber(id.index(), bin))),
                            id.stage(),
                            owner.worker(),
                            standby.worker());
                    lane.place(bins, standby);
                    rest = rest.minus(bins);
                }
            }
            isShown &= lane.isSettled() || owner.holding(id).head().isEmpty();
        }
        return isShown;
    }

    /// Ends the trials that are over. To be called once a second.
    public void reviewTrials() {
        for (String worker : List.copyOf(roster.demoted().keySet())) {
            List<Member> writers = roster.latest().stream()
                    .filter(member -> member.worker().equals(worker))
                    .toList();
            if (isOver(requireNonNull(trials.get(worker)), writers)) {
                LOG.info("{} may own bins again", worker);
                roster.demoted().remove(worker);
                ledger.decide(new ClusterRecord.Demoted(worker, null));
                onReinstated.accept(worker);
            }
        }
        trials.entrySet()
                .removeIf(each -> !roster.demoted().containsKey(each.getKey())
                        && clock.nowMs() - each.getValue().failedMs > FORGIVE_MS);
    }

    /// A restart ends a trial too, since that is how an operator says that the machine has been mended.
    private boolean isOver(Trial trial, List<Member> writers) {
        long nowMs = clock.nowMs();
        if (writers.stream().anyMatch(writer -> !roster.isResponsive(writer) || slowness.trails(writer))) {
            trial.failedMs = nowMs;
        }
        long trialMs = firstTrialMs << Math.min(trial.relapses, MOST_DOUBLINGS);
        return nowMs - trial.failedMs >= trialMs
                || nowMs - trial.beganMs >= MOST_TRIALS * trialMs
                || writers.stream().anyMatch(writer -> writer.hasRestartedSince(trial.beganMs));
    }
}
