package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.VersionSpan;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.Rules;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Records upgrades, and announces each in every lane that runs the job's code. Lanes ignore repeats, so a new leader
/// announces again whatever a lane is not known to have.
///
/// A sender that combines runs the code of the stage that it sends to, and so has to run the same version. An
/// exchange therefore begins a version no earlier than its senders have, which is at the upgrade's
/// time unless one of them heard late. Senders in turn use a version only where the exchanges are known to have it.
///
/// An exchange that a version adds goes first instead, since it has no earlier code for its senders' records.
public final class Upgrader {
    /// Long enough for every lane to have the record, and every worker the code, before they are needed.
    public static final long NOTICE_MS = 5_000;

    /// Every summary of the cluster's ledger lists all versions, in about 200 bytes each, and has to fit one record.
    private static final int MOST_VERSIONS_TO_ERASE = 2_000;

    private final Layout layout;
    private final ClusterLedger ledger;
    private final List<Lane> lanes;
    private final Log log;
    private final Clock clock;
    private final Signer signer;
    private final Consumer<Map<LaneId, Long>> limitFrontiers;
    private final LaneVersions versions;
    private final Map<LaneId, Integer> announced = new HashMap<>();
    private List<VersionSpan> combinable = List.of();

    public Upgrader(
            Layout layout,
            ClusterLedger ledger,
            Collection<Lane> all,
            Consumer<Map<LaneId, Long>> limitFrontiers,
            Log log,
            Clock clock) {
        this.layout = layout;
        this.ledger = ledger;
        this.lanes = all.stream()
                .filter(lane -> layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE)
                .toList();
        this.limitFrontiers = limitFrontiers;
        this.versions = new LaneVersions(layout, lanes);
        this.log = log;
        this.clock = clock;
        this.signer = new Signer(layout.spec());
    }

    public CompletableFuture<JobVersion> upgrade(int number, String id, long atMs, GraphChange.Exchanges exchanges) {
        demandNext(number, atMs);
        JobVersion newest = JobVersion.newestOf(ledger.state().upgrades());
        long erasedMs = ledger.state().upgrades().stream()
                .filter(earlier -> earlier.ownErasure().isPresent())
                .mapToLong(JobVersion::fromMs)
                .reduce(0, Math::max);
        long fromMs = atMs == 0 ? Math.max(clock.wallMs() + NOTICE_MS, erasedMs + 1) : atMs;
        if (fromMs <= erasedMs) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "keys are erased at %s, and an upgrade has to begin after that"
                            .formatted(Instant.ofEpochMilli(erasedMs)));
        }
        Stream<Integer> ofOverridden = ledger.state().upgrades().stream()
                .filter(earlier -> earlier.fromMs() >= fromMs)
                .flatMap(earlier -> earlier.newExchanges().stream())
                .filter(exchanges.kept()::contains);
        List<Integer> newExchanges = Stream.concat(ofOverridden, exchanges.added().stream())
                .distinct()
                .toList();
        return record(new JobVersion(number, id, fromMs, newest.rules(), newExchanges, newest.erasure()));
    }

    /// Has one more version of the newest code carry out a stored erasure at a time. It follows that code, which it
    /// would otherwise start early.
    public CompletableFuture<JobVersion> erase(Erasure.Ref erasure, long atMs) {
        demandNext(erasure.version(), atMs);
        JobVersion newest = JobVersion.newestOf(ledger.state().upgrades());
        if (newest.rulesIn(layout.spec()) < Rules.SEVENTH) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "nodes before 0.7.0 cannot erase keys; try again once all nodes run this release");
        }
        if (atMs <= newest.fromMs()) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "version %d begins only at %s; erase keys after that"
                            .formatted(newest.number(), Instant.ofEpochMilli(newest.fromMs())));
        }
        if (ledger.state().upgrades().size() >= MOST_VERSIONS_TO_ERASE) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "the job has had %d erasures and upgrades, which is the limit; restore it from a final savepoint, and then erase many keys at a time"
                            .formatted(MOST_VERSIONS_TO_ERASE));
        }
        return record(newest.as(erasure.version(), atMs).erasing(erasure));
    }

    private CompletableFuture<JobVersion> record(JobVersion version) {
        return ledger.decide(new ClusterRecord.Upgraded(version), () -> version);
    }

    /// Refuses unless a version with this number can be recorded now.
    private void demandNext(int number, long atMs) {
        if (ledger.state().savepoints().stoppedMs() != 0) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "the job has stopped at a final savepoint, so no version would begin");
        }
        if (mayHaveLostVersions()) {
            throw lanes.stream().allMatch(lane -> lane.hold() == Lane.Hold.HALTED)
                    ? new RefusedException(
                            RefusedException.Kind.INVALID,
                            "Kafka has lost records, and perhaps versions; first see `tidewater accept-loss`")
                    : new RefusedException(
                            RefusedException.Kind.NOT_LEADER,
                            "the leader is still looking for losses; try again shortly");
        }
        relist();
        if (number != JobVersion.FIRST + ledger.state().upgrades().size() + 1
                || ledger.hasUnread(ClusterRecord.Upgraded.class)) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "another upgrade came first; look at the versions, and try again");
        }
        if (atMs != 0 && atMs < clock.wallMs()) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "that time has passed, and old input keeps its version");
        }
    }

    /// Every lane is held until the cluster's ledger is known to be whole. A lost version's number must not be given
    /// again.
    private boolean mayHaveLostVersions() {
        return lanes.stream().noneMatch(lane -> lane.hold() == Lane.Hold.NONE);
    }

    /// Records again the versions that lanes have, and that both the cluster's ledger and the logbook have lost.
    private void relist() {
        if (!ledger.hasUnread(ClusterRecord.Upgraded.class)) {
            versions.after(JobVersion.newestOf(ledger.state().upgrades()).number())
                    .forEach(version -> ledger.decide(new ClusterRecord.Upgraded(version)));
        }
    }

    /// Gives a job of an earlier release the newest [Rules], once no older node can read any of its lanes. That is one
    /// more version of the newest code. It begins after that code does, which it would otherwise start early.
    public void reviewRules() {
        JobVersion newest = JobVersion.newestOf(ledger.state().upgrades());
        if (newest.rulesIn(layout.spec()) < Rules.NEWEST
                && ledger.state().format() >= Rules.NEWEST
                && !ledger.hasUnread(ClusterRecord.Upgraded.class)
                && !mayHaveLostVersions()
                && lanes.stream().allMatch(lane -> mayFollow(newest, lane))) {
            long fromMs = Math.max(clock.wallMs() + NOTICE_MS, newest.fromMs() + 1);
            ledger.decide(new ClusterRecord.Upgraded(
                    new JobVersion(newest.number() + 1, newest.id(), fromMs, Rules.NEWEST).erasing(newest.erasure())));
        }
    }

    /// A lane knows more versions than the cluster's ledger if that has lost records.
    private boolean mayFollow(JobVersion newest, Lane lane) {
        return lane.ledger().format() >= Rules.NEWEST && versions.newestIn(lane).number() <= newest.number();
    }

    /// Whether some lane may not have begun a version before a time.
    public boolean mayLackAt(JobVersion version, long timeMs) {
        return versions.mayLackAt(version, timeMs);
    }

    /// For when lanes may have lost what was announced.
    public void announceAgain() {
        relist();
        announced.clear();
        versions.forgetReports();
        announce();
    }

    public void onReport(WorkerMessage.Upgraded report) {
        if (versions.onReport(report)) {
            announce();
        }
    }

    /// Appends the upgrades that lanes lack and may have. An exchange's frontier waits for them, so as not to make
    /// them late.
    public void announce() {
        if (!mayHaveLostVersions()) {
            relist();
        }
        List<JobVersion> upgrades = ledger.state().upgrades();
        Map<LaneId, Long> limitsMs = new HashMap<>();
        for (Lane lane : lanes) {
            Stage stage = layout.stage(lane.id().stage());
            boolean followsSenders = stage.kind() == Stage.Kind.EXCHANGE;
            int known = versions.newestIn(lane).number();
            List<JobVersion> lacking =
                    upgrades.stream().filter(each -> each.number() > known).toList();
            if (!lacking.isEmpty()) {
                Appender appender = log.appender(stage.partition(lane.id().index()));
                boolean hasAll = append(lacking, lane.id(), appender, followsSenders);
                if (followsSenders && !(hasAll && appender.acknowledged() == appender.appended())) {
                    lacking.forEach(version ->
                            limitsMs.merge(lane.id(), versions.earliestAfterSenders(version, stage), Math::min));
                }
            }
        }
        limitFrontiers.accept(limitsMs);
        combinable = versions.spansInExchanges(upgrades);
    }

    /// They go in order, so no lane skips one. Returns whether all have been appended.
    private boolean append(List<JobVersion> upgrades, LaneId lane, Appender appender, boolean followsSenders) {
        for (JobVersion version : upgrades) {
            if (version.number() > announced.getOrDefault(lane, JobVersion.FIRST)) {
                JobVersion timed = timedFor(lane, version, followsSenders);
                if (timed == null) {
                    return false;
                }
                new Control.Upgrade(timed).appendTo(appender, signer, lane);
                announced.put(lane, version.number());
            }
        }
        return true;
    }

    private @Nullable JobVersion timedFor(LaneId lane, JobVersion version, boolean followsSenders) {
        if (version.newExchanges().contains(lane.stage())) {
            return version;
        }
        return followsSenders ? versions.afterSenders(version, lane.stage()) : versions.afterNewExchanges(version);
    }

    /// See [dev.tidewater.core.message.CoordinatorMessage.Directions#combinable].
    public List<VersionSpan> combinable() {
        return combinable;
    }

    /// See [dev.tidewater.core.message.CoordinatorMessage.Directions#upgrades].
    public @Nullable List<JobVersion> forBridges() {
        return layout.stages().stream().anyMatch(layout::hasSourceTime)
                ? List.copyOf(ledger.state().upgrades())
                : null;
    }

    public StatusView.UpgradesView view() {
        List<JobVersion> upgrades = ledger.state().upgrades();
        int newest = JobVersion.FIRST + upgrades.size();
        List<JobVersion> recorded = lanes.stream()
                .map(lane -> JobVersion.newestOf(LaneVersions.checkpointedIn(lane)))
                .filter(version -> version.number() == newest)
                .toList();
        return new StatusView.UpgradesView(
                upgrades,
                lanes.size() - recorded.size(),
                recorded.stream().mapToLong(JobVersion::fromMs).max().orElse(0));
    }
}
