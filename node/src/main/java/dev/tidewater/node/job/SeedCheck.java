package dev.tidewater.node.job;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import java.util.ArrayList;
import java.util.List;

/// Keeps a job from starting with only some of its lanes seeded. `seed` records them in order, before any term.
public final class SeedCheck {
    private SeedCheck() {}

    public static void demandWholeOrNone(Cluster cluster) {
        Layout layout = cluster.layout();
        Partition first = layout.ledger(new LaneId(0, 0));
        Partition last = layout.ledger(new LaneId(0, layout.stage(0).lanes() - 1));
        try (BlockingLog log = new BlockingLog(cluster.kafka())) {
            if (log.end(layout.clusterLedger(), Log::endOffset) == 0
                    && log.end(first) == 1
                    && log.end(last) == 0
                    && isSeeded(log, first)) {
                throw new UserError(
                        "`tidewater seed` has not finished. Give it again, with the same options, and then start the job.");
            }
        }
    }

    private static boolean isSeeded(BlockingLog log, Partition ledger) {
        List<LedgerRecord> records = new ArrayList<>();
        log.read(ledger, 0, 1, record -> records.add(LedgerCodec.decode(record, LedgerRecord.class)));
        return records.stream()
                .anyMatch(record -> record instanceof LedgerRecord.Resumed resumed
                        && resumed.footing().starts().stream()
                                .anyMatch(start -> start.current().id().writer() == CheckpointId.SEED_WRITER));
    }
}
