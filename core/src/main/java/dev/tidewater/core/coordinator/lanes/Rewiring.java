package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.model.Layout;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/// A leader's part in bringing the cluster to a later [dev.tidewater.internal.graph.Wiring]. Every writer starts again
/// for that and loads its bins from their checkpoints, so the leader first has the old ones renewed.
///
/// Coordinators start their processes again. The standbys go first, so that the job has a leader meanwhile.
public final class Rewiring {
    /// Time for a standby's process to start on a busy machine.
    private static final long STANDBY_MS = 20_000;

    private final int revision;
    private final ClusterState cluster;
    private final Collection<Lane> lanes;
    private final Clock clock;
    private int wanted;
    private boolean hasStandbys;
    private long askedMs;
    private @Nullable Long calledMs;

    public Rewiring(Layout layout, ClusterState cluster, Collection<Lane> lanes, Clock clock) {
        this.revision = layout.revision();
        this.cluster = cluster;
        this.lanes = lanes;
        this.clock = clock;
    }

    /// Returns once every bin runs under a revision, or a later one.
    ///
    /// @throws RefusedException until then
    public void demand(int asked, boolean mayHaveStandbys, Roster roster) {
        if (cluster.savepoints().stoppedMs() != 0) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "the job has stopped at a final savepoint; start the new code from that with `tidewater up --from`");
        }
        if (cluster.savepoints().current() != null) {
            throw new RefusedException(RefusedException.Kind.NOT_LEADER, "a savepoint is under way");
        }
        if (asked > revision) {
            askedMs = wanted == 0 ? clock.nowMs() : askedMs;
            wanted = asked;
            hasStandbys = mayHaveStandbys;
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER,
                    "the coordinators are starting again with the new sinks and stages");
        }
        if (lanes.stream().anyMatch(lane -> lane.hold() == Lane.Hold.HALTED)) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "Kafka has lost records; first see `tidewater accept-loss`");
        }
        if (!lanes.stream().allMatch(lane -> isRunning(lane, roster))) {
            throw new RefusedException(RefusedException.Kind.NOT_LEADER, "some bins have yet to get an owner");
        }
    }

    private static boolean isRunning(Lane lane, Roster roster) {
        return lane.isOpen()
                && lane.ownerless().isEmpty()
                && lane.holders().stream().allMatch(roster::isAlive);
    }

    /// The bins that are to get a checkpoint although they have standbys.
    public BinSet awaitingCheckpoints(Lane lane) {
        return wanted == 0 ? BinSet.EMPTY : lane.ledger().all();
    }

    /// Returns the revision for which standbys are to start again now, or 0.
    public int advance() {
        if (wanted > 0
                && calledMs == null
                && (clock.nowMs() - askedMs >= LongReplay.WAIT_MS
                        || lanes.stream().noneMatch(Rewiring::hasLongReplay))) {
            calledMs = clock.nowMs();
        }
        return calledMs == null ? 0 : wanted;
    }

    private static boolean hasLongReplay(Lane lane) {
        return lane.ledger().groups().stream()
                .anyMatch(group -> LongReplay.awaits(lane, group.bins().firstFrom(0)));
    }

    /// Whether the leader is to start again now, since no standby has replaced it.
    public boolean isLeadersTurn() {
        return calledMs != null && (!hasStandbys || clock.nowMs() - calledMs >= STANDBY_MS);
    }
}
