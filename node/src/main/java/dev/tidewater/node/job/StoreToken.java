package dev.tidewater.node.job;

import dev.tidewater.core.log.Sighting;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;

/// Tells a command whether a job's store goes with this Kafka or with a copy of it, by the token that leaders renew.
public final class StoreToken {
    private StoreToken() {}

    /// False if the store's last leader wrote to a ledger that this Kafka does not have.
    public static boolean isOf(Topics kafka, CheckpointStore store, JobRecord job) throws IOException {
        List<Sighting> token = StoredLogbook.tokenIn(store, job.suffix());
        if (token.isEmpty()) {
            // A copy that has been resized since keeps its token in a later layout's logbook.
            token = StoredLogbook.tokensIn(store);
        }
        try (BlockingLog log = new BlockingLog(kafka)) {
            return token.stream().allMatch(seen -> kafka.exists(seen.partition().topic()) && !log.isLost(seen));
        }
    }
}
