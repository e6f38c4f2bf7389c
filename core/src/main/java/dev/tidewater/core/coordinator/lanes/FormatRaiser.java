package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.model.Formats;
import java.util.Collection;

/// Raises the job's format once every node reads the newest: in the cluster's ledger, and then in each lane's.
public final class FormatRaiser {
    /// A writer that has just started may not have reached every coordinator yet, and so cannot speak for them.
    static final long SETTLE_MS = 3_000;

    private final ClusterLedger ledger;
    private final Collection<Lane> lanes;
    private final Roster roster;
    private final Clock clock;
    private long lastDoubtMs;

    public FormatRaiser(ClusterLedger ledger, Collection<Lane> lanes, Roster roster, Clock clock) {
        this.ledger = ledger;
        this.lanes = lanes;
        this.roster = roster;
        this.clock = clock;
        this.lastDoubtMs = clock.nowMs();
    }

    public void review() {
        if (ledger.state().format() < Formats.NEWEST) {
            if (!lanes.stream().allMatch(Lane::isOpen)
                    || roster.members().stream().anyMatch(this::mayBeOlder)) {
                lastDoubtMs = clock.nowMs();
            } else if (clock.nowMs() - lastDoubtMs >= SETTLE_MS
                    && !ledger.hasUnread(ClusterRecord.FormatRaised.class)) {
                ledger.decide(new ClusterRecord.FormatRaised(Formats.NEWEST));
            }
        }
        raiseLanes();
    }

    /// Takes the place of [#review] while the job is to keep its format.
    public void hold() {
        lastDoubtMs = clock.nowMs();
        raiseLanes();
    }

    private void raiseLanes() {
        int format = ledger.state().format();
        for (Lane lane : lanes) {
            if (lane.isSettled() && lane.ledger().format() < format) {
                lane.raiseFormat(format);
            }
        }
    }

    /// One that has never been heard counts as older. One that is gone and holds nothing is refused if it returns.
    private boolean mayBeOlder(Member member) {
        Heartbeat heartbeat = member.heartbeat();
        return Math.min(heartbeat.format(), heartbeat.coordinatorsFormat()) < Formats.NEWEST
                && (roster.isAlive(member) || !member.holdings().isEmpty() || mayStartAgain(member));
    }

    /// An evicted writer's process may well be running, and need some time to start the next one.
    private boolean mayStartAgain(Member member) {
        return roster.isLatelyDoomed(member)
                && !member.heartbeat().leaving()
                && member.equals(roster.find(member.slot()));
    }
}
