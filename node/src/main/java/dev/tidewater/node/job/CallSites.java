package dev.tidewater.node.job;

import dev.tidewater.core.calls.CallProgress;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// What the leader asks about a job's calls. Every method blocks.
public final class CallSites {
    private CallSites() {}

    /// One for each partition of the requests.
    public static List<CallProgress> progressOf(KafkaLog log, CallSite site) {
        return StateLogs.newest(
                log, site.names().progress(), site.partitions(), partition -> CallProgress.follow(log, partition));
    }

    /// The first offsets that callers need of the requests and of their own logs.
    public static Map<Partition, Long> neededFrom(Topics topics, Layout layout) {
        Map<Partition, Long> needed = new HashMap<>();
        for (CallSite site : layout.callSites()) {
            try (KafkaLog log = topics.openLog()) {
                List<CallProgress> all = progressOf(log, site);
                for (int index = 0; index < all.size(); index++) {
                    needed.put(site.requests(index), all.get(index).neededFrom());
                    needed.put(site.progress(index), Math.max(0, all.get(index).at()));
                }
            }
        }
        return needed;
    }
}
