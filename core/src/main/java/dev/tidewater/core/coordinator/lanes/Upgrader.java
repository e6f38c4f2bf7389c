package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Records upgrades, and announces each in every lane that runs the job's code. Lanes ignore repeats, so a new leader
/// announces again whatever a lane's checkpoint does not show.
public final class Upgrader {
    /// Long enough for every lane to have the record, and every worker the code, before they are needed.
    private static final long NOTICE_MS = 5_000;

    private final Layout layout;
    private final ClusterLedger ledger;
    private final List<Lane> lanes;
    private final Log log;
    private final Clock clock;
    private final Signer signer;
    private int announced;

    public Upgrader(Layout layout, ClusterLedger ledger, Collection<Lane> all, Log log, Clock clock) {
        this.layout = layout;
        this.ledger = ledger;
        this.lanes = all.stream()
                .filter(lane -> layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE)
                .toList();
        this.log = log;
        this.clock = clock;
        this.signer = new Signer(layout.spec());
    }

    public CompletableFuture<JobVersion> upgrade(int number, String id, long atMs) {
        if (number != JobVersion.FIRST + ledger.state().upgrades().size() + 1
                || ledger.hasUnread(ClusterRecord.Upgraded.class)) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "another upgrade came first; look at the versions, and try again");
        }
        if (atMs != 0 && atMs < clock.wallMs()) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "that time has passed, and old input keeps its version");
        }
        JobVersion version = new JobVersion(number, id, atMs == 0 ? clock.wallMs() + NOTICE_MS : atMs);
        return ledger.decide(new ClusterRecord.Upgraded(version), () -> version);
    }

    /// For when lanes may have lost what was announced.
    public void announceAgain() {
        announced = 0;
        announce();
    }

    /// Appends the upgrades that the cluster's ledger has gained. They go in order, so no lane skips one.
    public void announce() {
        List<JobVersion> upgrades = ledger.state().upgrades();
        for (JobVersion version : upgrades.subList(announced, upgrades.size())) {
            for (Lane lane : lanes) {
                if (newestIn(lane).number() < version.number()) {
                    Appender appender = log.appender(
                            layout.stage(lane.id().stage()).partition(lane.id().index()));
                    new Control.Upgrade(version).appendTo(appender, signer, lane.id());
                }
            }
        }
        announced = upgrades.size();
    }

    public StatusView.UpgradesView view() {
        List<JobVersion> upgrades = ledger.state().upgrades();
        int newest = JobVersion.FIRST + upgrades.size();
        List<JobVersion> recorded = lanes.stream()
                .map(Upgrader::newestIn)
                .filter(version -> version.number() == newest)
                .toList();
        return new StatusView.UpgradesView(
                upgrades,
                lanes.size() - recorded.size(),
                recorded.stream().mapToLong(JobVersion::fromMs).max().orElse(0));
    }

    /// All of a lane's bins have the same versions, so one of them speaks for it.
    private static JobVersion newestIn(Lane lane) {
        List<JobVersion> versions =
                lane.ledger().status(Stage.HOUSEKEEPING_BIN).current().versions();
        return versions.isEmpty() ? new JobVersion(JobVersion.FIRST, "", 0) : versions.getLast();
    }
}
