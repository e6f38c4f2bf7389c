package dev.tidewater.node.coordinator;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Threads;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Checks and collects the store, and trims the topics, while its coordinator leads. It goes by [Needs], so a
/// leader that has just been deposed does no harm.
final class Janitor {
    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);

    /// The least time between two looks at the files that workers doubt.
    private static final long URGENT_MS = 1_000;

    private final Clock clock = new SystemClock();
    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final Sweeper sweeper;
    private final Trimming trimming;
    /// Each is held while its lane is swept, so that findings reach the leader in their order.
    private final Map<LaneId, Object> turns = new ConcurrentHashMap<>();

    Janitor(Cluster cluster, CoordinatorLoop loop, Topics topics) throws IOException {
        this.cluster = cluster;
        this.loop = loop;
        CheckpointStore store = cluster.openStore();
        this.sweeper = new Sweeper(store, cluster.layout().lanes().size(), clock, new SecureRandom().nextLong());

        this.trimming = new Trimming(cluster, loop, topics, store);
    }

    void start(Threads threads) {
        threads.start("janitor", this::run);
        threads.start("janitor-urgent", this::sweepUrgent);
    }

    private void run() {
        long intervalMs = cluster.config().get(Setting.CLEANUP_INTERVAL).toMillis();
        while (true) {
            Waits.sleep(Duration.ofMillis(Math.min(intervalMs, URGENT_MS)));
            if (isRoundDue(intervalMs)) {
                trimming.trim(sweeper.forEachDue(cluster.layout().lanes(), lane -> sweep(lane, Set.of())));
            }
        }
    }

    private boolean isRoundDue(long intervalMs) {
        try {
            return loop.leads() && loop.view(leader -> leader.needs().store().takeRound(intervalMs));
        } catch (RuntimeException e) {
            LOG.debug("The next round has to wait", e);
            return false;
        }
    }

    /// Output may be waiting for these, so they do not wait for a round.
    private void sweepUrgent() {
        while (true) {
            Waits.sleep(Duration.ofMillis(URGENT_MS));
            try {
                if (loop.leads()) {
                    loop.view(leader -> leader.needs().store().takeUrgent()).forEach(this::sweep);
                }
            } catch (RuntimeException e) {
                LOG.warn("Files that workers doubt are checked later: {}", e.toString());
            }
        }
    }

    private long sweep(LaneId lane, Set<String> suspects) {
        synchronized (turns.computeIfAbsent(lane, _ -> new Object())) {
            return sweepInTurn(lane, suspects);
        }
    }

    /// Returns the first offset of the lane that its checkpoints need, or 0 unless the store holds them whole.
    private long sweepInTurn(LaneId lane, Set<String> suspects) {
        try {
            Optional<RecoveryNeeds> needed =
                    loop.view(leader -> Optional.ofNullable(leader.needs().recovery(lane)));
            if (needed.isEmpty()) {
                return 0;
            }
            Swept swept = sweeper.sweep(lane, needed.get(), suspects);

            StoreFindings findings = swept.findings();
            if (findings.found() > 0 || findings.repaired() > 0) {
                LOG.warn(
                        "Of lane {}'s files in the store, {} have been repaired, and these are corrupt or gone: {}",
                        lane,
                        findings.repaired(),
                        findings.damaged().stream().map(DamagedFile::name).toList());
            }
            return loop.view(leader -> leader.needs().onSwept(lane, needed.get(), swept));
        } catch (RuntimeException e) {
            LOG.warn("Lane {}'s old checkpoints and input stay until the next round: {}", lane, e.toString());
            return 0;
        }
    }
}
