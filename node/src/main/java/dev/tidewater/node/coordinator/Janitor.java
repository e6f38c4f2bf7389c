package dev.tidewater.node.coordinator;

import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.Retained;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.state.CheckpointStore;
import dev.tidewater.state.Collector;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Collects old checkpoints and trims lanes and ledgers while its coordinator leads. It goes by [Needs], so a leader
/// that has just been deposed does no harm.
final class Janitor implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
    /// These put a summary before the records that retention keeps, so that the history of that time stays whole. And
    /// however short retention is, a reader that is only a little behind loses nothing.
    private static final long SPARE_LEDGER_RECORDS = 2L * LedgerCursor.SUMMARY_INTERVAL;

    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final CheckpointStore store;
    private final TopicTrimmer trimmer;

    Janitor(Cluster cluster, CoordinatorLoop loop) throws IOException {
        this.cluster = cluster;
        this.loop = loop;
        this.store = cluster.openStore();
        this.trimmer = new TopicTrimmer(Topics.open(cluster.kafka()));
    }

    @Override
    public void run() {
        while (true) {
            Waits.sleep(cluster.config().get(Setting.CLEANUP_INTERVAL));
            if (loop.leads()) {
                cluster.layout().lanes().forEach(this::collect);
                trimInput();
                trimLedgers();
            }
        }
    }

    private void collect(LaneId lane) {
        try {
            Optional<Retained> retained =
                    loop.view(leader -> Optional.ofNullable(leader.needs().checkpoints(lane)));
            if (retained.isPresent()) {
                Collector.collect(store, lane, retained.get());
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Lane {}'s old checkpoints stay until the next round: {}", lane, e.toString());
        }
    }

    private void trimInput() {
        try {
            Map<Partition, Long> needed = new HashMap<>();
            for (LaneId lane : cluster.layout().lanes()) {
                Stage stage = cluster.layout().stage(lane.stage());
                if (stage.kind() != Stage.Kind.BRIDGE) {
                    needed.merge(
                            stage.partition(lane.index()),
                            loop.view(leader -> leader.needs().inputFrom(lane)),
                            Math::min);
                }
            }
            trimmer.trim(needed, cluster.config().get(Setting.INPUT_RETENTION));
        } catch (RuntimeException e) {
            LOG.warn("Old input stays until the next round: {}", e.toString());
        }
    }

    private void trimLedgers() {
        try {
            Map<Partition, Long> summarized =
                    new HashMap<>(loop.view(leader -> leader.needs().ledgersFrom()));
            summarized.values().removeIf(offset -> offset <= SPARE_LEDGER_RECORDS);
            if (!summarized.isEmpty()) {
                trimmer.trim(summarized, cluster.config().get(Setting.INPUT_RETENTION), SPARE_LEDGER_RECORDS);
            }
        } catch (RuntimeException e) {
            LOG.warn("Old ledger records stay until the next round: {}", e.toString());
        }
    }
}
