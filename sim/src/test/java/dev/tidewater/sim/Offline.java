package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.LandmarkSurvey;
import dev.tidewater.core.savepoint.LaneEnd;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.worker.OfflineCut;
import dev.tidewater.core.worker.TrialReplay;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.SimLog;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Does what `down` and `savepoint offline` do.
///
/// @param seen has followed the ledgers from their start
record Offline(Cluster cluster, Ledgers seen) {
    /// Empty if the savepoint is refused.
    Optional<Savepoint> save(Runnable whileDown) throws IOException {
        World world = cluster.world();
        Layout layout = world.layout();
        List<JobVersion> upgrades =
                requireNonNull(cluster.leader()).status().upgrades().versions();
        cluster.coordinators().forEach(Node::kill);
        pass(1);
        cluster.workers().forEach(WorkerNode::cease);
        pass(5);
        whileDown.run();
        Logbook logbook = new Logbook(world.logbook().entries());
        Map<LaneId, LaneLedger> ledgers = layout.lanes().stream().collect(toMap(lane -> lane, seen::of));
        Map<LaneId, LaneEnd> ends = layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE)
                .collect(toMap(lane -> lane, lane -> replay(lane, logbook)));
        OfflineCut cut = new OfflineCut(
                version -> layout.of(version, Editions.of(layout, version)),
                upgrades,
                ledgers,
                ends,
                world.scheduler().wallMs());
        if (!ends.values().stream().allMatch(LaneEnd::hasSentAll) || cut.isBetweenVersions()) {
            return Optional.empty();
        }
        CheckpointStore place = cluster.archive().at("offline");
        SavepointWriter writer = new SavepointWriter(place, "job");
        writer.claim();
        SavedJob saved = cut.export("offline", 0, task -> {
            try {
                return world.store().export(task, place);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        LandmarkSurvey.Result found = survey(saved, logbook);
        if (found.flaw() != null) {
            return Optional.empty();
        }
        writer.seal(
                new SavepointManifest(SavepointManifest.FORMAT, saved, null, null, List.of()).with(found.landmarks()));
        return Optional.of(Savepoint.open(place));
    }

    private void pass(int seconds) {
        cluster.world().scheduler().runFor(seconds * Scheduler.SECOND);
    }

    private LaneEnd replay(LaneId lane, Logbook logbook) {
        WorkerNode node = cluster.workers().getFirst();
        Actor actor = node.machine().newActor();
        SimLog log = cluster.world().brokers().connect(actor);
        Layout layout = cluster.world().layout();
        TrialReplay replay = new TrialReplay(
                log,
                layout,
                version -> Editions.of(layout, version),
                lane,
                seen.of(lane),
                logbook,
                node.drive().open(log.producerId(), actor),
                node.machine());
        actor.start(() -> replay.savedEnd() == null && replay.doWork() ? 0 : Scheduler.MS);
        pass(3);
        LaneEnd end = requireNonNull(replay.savedEnd(), "the replay stands still");
        node.kill();
        return end;
    }

    LandmarkSurvey.Result survey(SavedJob saved, Logbook logbook) {
        WorkerNode node = cluster.workers().getFirst();
        Actor actor = node.machine().newActor();
        LandmarkSurvey survey = new LandmarkSurvey(
                cluster.world().brokers().connect(actor),
                cluster.world().layout(),
                saved,
                logbook.expected(),
                logbook.acceptances());
        actor.start(() -> survey.advance() == null ? Scheduler.MS : Scheduler.SECOND);
        pass(1);
        node.kill();
        return requireNonNull(survey.advance());
    }
}
