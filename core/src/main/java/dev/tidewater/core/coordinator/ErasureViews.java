package dev.tidewater.core.coordinator;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// Works out from the checkpoints that anything still names how far each of the job's erasures has come.
final class ErasureViews {
    private record Point(long takenMs, int purgedThrough) {}

    /// About how long a lane takes to replace its checkpoints, with those that standbys have pinned.
    private static final long PURGE_MS = WorkerSettings.DEFAULT.pinMs() * 3 / 2;

    private final CoordinatorContext context;

    /// For each lane, the last version whose erasure all of its current checkpoints are past.
    private final List<Integer> erased;

    /// The same for what none of its live checkpoints holds.
    private final List<Integer> purged;

    private final List<Point> points;

    private ErasureViews(CoordinatorContext context, Collection<Lane> all) {
        this.context = context;
        List<Lane> lanes = all.stream().filter(lane -> hasState(lane.id())).toList();
        erased = least(lanes, status -> erasedBy(status.current()));
        purged = least(
                lanes,
                status -> purgedBy(Stream.concat(
                        Stream.of(status.current(), status.previous()), status.pins().values().stream())));
        points = context.points().newestFirst().stream()
                .map(point -> new Point(point.takenMs(), purgedBy(checkpointsOf(point))))
                .toList();
    }

    /// Oldest first.
    static List<ErasureView> of(CoordinatorContext context, Collection<Lane> lanes) {
        List<JobVersion> erasing = context.ledger().state().upgrades().stream()
                .filter(version -> version.ownErasure().isPresent())
                .toList();
        return erasing.isEmpty()
                ? List.of()
                : erasing.stream().map(new ErasureViews(context, lanes)::viewOf).toList();
    }

    private boolean hasState(LaneId lane) {
        return context.layout().stage(lane.stage()).kind() != Stage.Kind.BRIDGE;
    }

    private static List<Integer> least(List<Lane> lanes, ToIntFunction<BinStatus> measure) {
        return lanes.stream()
                .map(lane -> lane.ledger().groups().stream()
                        .map(LaneLedger.Group::status)
                        .mapToInt(measure)
                        .min()
                        .orElse(0))
                .toList();
    }

    private static int erasedBy(Checkpoint checkpoint) {
        return checkpoint.versions().stream()
                .filter(version -> version.fromMs() < checkpoint.timeMs())
                .mapToInt(JobVersion::erasedThrough)
                .reduce(checkpoint.purgedThrough(), Math::max);
    }

    private static int purgedBy(Stream<Checkpoint> checkpoints) {
        return checkpoints.mapToInt(Checkpoint::purgedThrough).min().orElse(0);
    }

    private Stream<Checkpoint> checkpointsOf(RestorePoint point) {
        return point.lanes().stream().filter(this::hasState).map(point::footing).flatMap(Footing::checkpoints);
    }

    private ErasureView viewOf(JobVersion version) {
        int number = version.number();
        int withCopies = countBelow(purged, number);
        List<Point> holding =
                points.stream().filter(point -> point.purgedThrough() < number).toList();
        long nowMs = context.clock().wallMs();
        long lastMs = withCopies > 0
                ? Math.max(nowMs, version.fromMs() + PURGE_MS)
                : holding.stream().mapToLong(Point::takenMs).max().orElse(0);
        // The oldest point is up to a quarter older than the retention.
        long lifeMs = context.settings().inputRetentionMs() / 4 * 5;
        long formerMs = resizedMs() + lifeMs;
        return new ErasureView(
                number,
                version.fromMs(),
                countBelow(erased, number),
                withCopies,
                holding.size(),
                Math.max(lastMs == 0 ? 0 : Math.max(nowMs, lastMs + lifeMs), formerMs > nowMs ? formerMs : 0),
                savepointsBy(version.fromMs()));
    }

    private static int countBelow(List<Integer> versions, int number) {
        return (int) versions.stream().filter(each -> each < number).count();
    }

    /// When its layout took over from another, or 0.
    private long resizedMs() {
        Resizing resizing = context.layout().spec().resizing();
        Takeover takeover = resizing == null ? null : resizing.takeover();
        return takeover == null ? 0 : Collections.max(takeover.timesMs().values());
    }

    private List<String> savepointsBy(long timeMs) {
        JobSpec spec = context.layout().spec();
        Stream<String> taken = context.ledger().state().savepoints().runs().stream()
                .filter(run -> run.state() == SavepointRun.State.WHOLE && run.timeMs() <= timeMs)
                .map(SavepointRun::url);
        return Stream.concat(Stream.ofNullable(spec.restoration()).map(Restoration::url), taken)
                .filter(url -> !url.startsWith(SaveOrder.RESIZE))
                .distinct()
                .toList();
    }
}
