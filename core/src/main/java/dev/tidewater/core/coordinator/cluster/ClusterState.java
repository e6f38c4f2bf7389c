package dev.tidewater.core.coordinator.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.resize.ResizeRun;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// What a prefix of the cluster's ledger adds up to: who leads, and what operators have asked for.
public final class ClusterState {
    /// Plans that are over are forgotten, oldest first, beyond either limit. That bounds the size of a summary.
    private static final int KEPT_PLANS = 256;

    private static final int KEPT_STEPS = 10_000;

    /// The whole state, as a summary holds it.
    record Snapshot(
            int format,
            ClusterRecord.Claim leader,
            List<String> drained,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            Map<String, String> demoted,

            boolean autopilot,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<Pins.Pin> pins,

            List<StoredPlan> plans,
            long lastPlan,
            long handoffs,
            long fellBack,
            List<JobVersion> upgrades,
            @Nullable Map<String, Long> schedules,
            @Nullable List<Logbook.Accepted> acceptances,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            SavepointBook savepoints,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ResizeRun resize) {}

    private final SortedSet<String> drained = new TreeSet<>();
    private final SortedMap<String, String> demoted = new TreeMap<>();
    private final SortedMap<Long, StoredPlan> plans = new TreeMap<>();
    private final SortedMap<String, Long> schedules = new TreeMap<>();
    private final List<JobVersion> upgrades = new ArrayList<>();
    private final List<Logbook.Accepted> acceptances = new ArrayList<>();
    private ClusterRecord.Claim leader = new ClusterRecord.Claim(0, "", -1);
    /// The autopilot relieves a hot worker in half a second. It is off at first, since it has yet to meet its own
    /// targets for latency. Turn it on where a worker may be offered more than it can do.
    /// See `journal/early-reports.md`.
    private boolean autopilot;

    private Pins pins = new Pins(List.of());
    private SavepointBook savepoints;
    private @Nullable ResizeRun resize;
    private long lastPlan;
    private long handoffs;
    private long fellBack;
    private int format;

    ClusterState(JobSpec spec) {
        format = spec.format();
        savepoints = SavepointBook.EMPTY.scheduled(spec.beginning().schedule());
        upgrades.addAll(spec.beginning().upgrades());
        Resizing resized = spec.resizing();
        if (resized != null) {
            format = Math.max(format, resized.format());
            upgrades.addAll(resized.upgrades());
        }
    }

    /// Takes in the next record, and returns whether it counted.
    boolean apply(ClusterRecord record) {
        switch (record) {
            case ClusterRecord.Claim claim when claim.term() > leader.term() -> leader = claim;
            case ClusterRecord.Decided decided when decided.term() == leader.term() -> decide(decided.decision());
            case ClusterRecord.Claim _, ClusterRecord.Decided _, ClusterRecord.Summary _ -> {
                return false;
            }
        }
        return true;
    }

    /// Forgets the versions that follow a gap, so that an acceptance can add them again behind the missing ones.
    void dropVersionsAfterGap() {
        while (JobVersion.newestOf(upgrades).number() > JobVersion.FIRST + upgrades.size()) {
            upgrades.removeLast();
        }
    }

    private void decide(ClusterRecord.Decision decision) {
        switch (decision) {
            case ClusterRecord.Drained(String worker, boolean on) when on -> drained.add(worker);
            case ClusterRecord.Drained undrained -> drained.remove(undrained.worker());
            case ClusterRecord.Demoted(String worker, String reason) -> demoted.compute(worker, (_, _) -> reason);
            case ClusterRecord.AutopilotSwitched(boolean on) -> autopilot = on;
            case ClusterRecord.Pinned(List<Pins.Pin> some) -> some.forEach(pins::put);
            case ClusterRecord.Scheduled(String schedule, long fromMs) -> schedules.putIfAbsent(schedule, fromMs);
            case ClusterRecord.Unscheduled(String schedule) -> schedules.remove(schedule);
            case ClusterRecord.FormatRaised(int raised) -> format = Math.max(format, raised);
            case ClusterRecord.Upgraded(JobVersion version) -> upgrades.add(version);
            case ClusterRecord.Planned(long id, Plan plan, Plan.State state, long startAtMs) -> {
                forgetOldPlans();
                plans.put(id, new StoredPlan(id, plan, state, startAtMs, new TreeMap<>()));
                lastPlan = id;
                if (plan.kind() == Plan.Kind.DAILY) {
                    schedules.replace(plan.subject(), startAtMs);
                }
            }
            case ClusterRecord.PlanChanged(long id, Plan.State state, long startAtMs) ->
                plans.computeIfPresent(
                        id,
                        (_, plan) -> plan.pendingSteps() == 0 || plan.state() == Plan.State.CANCELLED
                                ? plan
                                : plan.with(state, startAtMs));
            case ClusterRecord.LossesAccepted(Logbook.Accepted accepted) -> acceptances.add(accepted);
            case ClusterRecord.StoreHeld _ -> {}
            case ClusterRecord.SavepointsChanged(SavepointBook book) -> savepoints = book;
            case ClusterRecord.ResizeChanged(ResizeRun run) -> resize = run;
            case ClusterRecord.StepEnded ended -> onStepEnded(ended);
        }
    }

    private void onStepEnded(ClusterRecord.StepEnded ended) {
        StoredPlan plan = plans.get(ended.plan());
        if (plan == null || plan.outcomes().putIfAbsent(ended.step(), ended.outcome()) != null) {
            return;
        }
        handoffs += ended.outcome().state() == Step.State.COMPLETED ? 1 : 0;
        if (plan.plan().kind() == Plan.Kind.MOVE
                && ended.outcome().state() == Step.State.COMPLETED
                && format >= Formats.SEVENTH) {
            Step step = plan.plan().steps().get(ended.step());
            pins.put(new Pins.Pin(step.lane(), step.bins(), step.to().worker()));
        }
        fellBack += ended.outcome().fellBack() ? 1 : 0;
        if (plan.pendingSteps() == 0 && plan.state() != Plan.State.CANCELLED) {
            plans.put(plan.id(), plan.with(Plan.State.FINISHED, plan.startAtMs()));
        }
    }

    private void forgetOldPlans() {
        int count = 0;
        int steps = 0;
        for (StoredPlan plan : List.copyOf(plans.values()).reversed()) {
            if (plan.pendingSteps() == 0) {
                steps += plan.outcomes().size();
                if (++count > KEPT_PLANS || steps > KEPT_STEPS) {
                    plans.remove(plan.id());
                }
            }
        }
    }

    /// Of term 0 if nobody has ever led.
    public ClusterRecord.Claim leader() {
        return leader;
    }

    public SortedSet<String> drained() {
        return Collections.unmodifiableSortedSet(drained);
    }

    /// The newest of the [dev.tidewater.core.model.Formats] that may be written.
    public int format() {
        return format;
    }

    /// The demoted workers, each with the reason.
    public SortedMap<String, String> demoted() {
        return Collections.unmodifiableSortedMap(demoted);
    }

    public boolean autopilot() {
        return autopilot;
    }

    public Pins pins() {
        return pins;
    }

    /// For each daily rebalance, the time up to which its turns have been planned.
    public SortedMap<String, Long> schedules() {
        return Collections.unmodifiableSortedMap(schedules);
    }

    /// Oldest first.
    public Collection<StoredPlan> plans() {
        return Collections.unmodifiableCollection(plans.values());
    }

    public StoredPlan plan(long id) {
        StoredPlan plan = plans.get(id);
        if (plan == null) {
            throw new RefusedException(RefusedException.Kind.NOT_FOUND, "there is no plan " + id + "; list the plans");
        }
        return plan;
    }

    /// Whether the step's end has yet to be recorded.
    public boolean isPending(long plan, int step) {
        StoredPlan stored = plans.get(plan);
        return stored != null && !stored.outcomes().containsKey(step);
    }

    /// Oldest first.
    public List<JobVersion> upgrades() {
        return List.copyOf(upgrades);
    }

    public List<Logbook.Accepted> acceptances() {
        return List.copyOf(acceptances);
    }

    public SavepointBook savepoints() {
        return savepoints;
    }

    /// The last one that was asked of this layout.
    public @Nullable ResizeRun resize() {
        return resize;
    }

    public boolean isResizing() {
        return resize != null && resize.state() != ResizeRun.State.FAILED;
    }

    /// Whether a final savepoint or a resize has ended its output for good.
    public boolean hasStopped() {
        return savepoints.stoppedMs() != 0 || (resize != null && resize.takeover() != null);
    }

    public long lastPlan() {
        return lastPlan;
    }

    public long handoffs() {
        return handoffs;
    }

    public long fellBack() {
        return fellBack;
    }

    /// Shares its plans with this state, so it has to be written at once.
    Snapshot snapshot() {
        return new Snapshot(
                format,
                leader,
                List.copyOf(drained),
                new TreeMap<>(demoted),
                autopilot,
                pins.all(),
                List.copyOf(plans.values()),
                lastPlan,
                handoffs,
                fellBack,
                upgrades(),
                new TreeMap<>(schedules),
                acceptances(),
                savepoints.equals(SavepointBook.EMPTY) ? null : savepoints,
                resize);
    }

    /// Jumps from any earlier state to a summary's.
    void load(Snapshot snapshot) {
        format = Math.max(format, snapshot.format());
        leader = snapshot.leader();
        drained.clear();
        drained.addAll(snapshot.drained());
        demoted.clear();
        demoted.putAll(requireNonNullElse(snapshot.demoted(), Map.of()));
        autopilot = snapshot.autopilot();
        pins = new Pins(requireNonNullElse(snapshot.pins(), List.of()));
        plans.clear();
        snapshot.plans().forEach(plan -> plans.put(plan.id(), plan));
        lastPlan = snapshot.lastPlan();
        handoffs = snapshot.handoffs();
        fellBack = snapshot.fellBack();
        upgrades.clear();
        upgrades.addAll(snapshot.upgrades());
        acceptances.clear();
        acceptances.addAll(requireNonNullElse(snapshot.acceptances(), List.of()));
        savepoints = requireNonNullElse(snapshot.savepoints(), SavepointBook.EMPTY);
        resize = snapshot.resize();
        schedules.clear();
        schedules.putAll(requireNonNullElse(snapshot.schedules(), Map.of()));
    }
}
