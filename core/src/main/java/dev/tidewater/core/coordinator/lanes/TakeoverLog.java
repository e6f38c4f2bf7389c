package dev.tidewater.core.coordinator.lanes;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs each phase of a lane's takeovers that its ledger shows, with the time since the eviction by the log's clock.
final class TakeoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);

    private final LaneId lane;

    /// Of the writers that have yet to be fenced.
    private final Map<Long, Long> evictedMs = new HashMap<>();

    /// The eviction of the last writer whose fence ended tenures, or 0 if this leader has seen none.
    private long lastEvictedMs;

    TakeoverLog(LaneId lane) {
        this.lane = lane;
    }

    /// Takes a record that counts.
    void onEntry(LedgerReader.Entry entry) {
        long atMs = entry.timestampMs();
        int bins = entry.verdict().bins().size();
        switch (entry.record()) {
            case LedgerRecord.Evicted eviction -> {
                evictedMs.put(eviction.writer(), atMs);
                LOG.info("Takeover in lane {}: writer {} is evicted", lane, eviction.writer());
            }
            case LedgerRecord.Fenced fenced
            when evictedMs.containsKey(fenced.writer()) -> {
                long sinceMs = requireNonNull(
                        fenced.sinksOnly() ? evictedMs.get(fenced.writer()) : evictedMs.remove(fenced.writer()));
                lastEvictedMs = bins > 0 ? sinceMs : lastEvictedMs;
                log(
                        "writer " + fenced.writer() + " is fenced "
                                + (fenced.sinksOnly() ? "on the sinks" : "everywhere"),
                        atMs - sinceMs);
            }
            case LedgerRecord.Scanned _
            when lastEvictedMs != 0 -> log("the sinks are scanned for " + bins + " bins", atMs - lastEvictedMs);
            case LedgerRecord.Witnessed _
            when lastEvictedMs != 0 -> log("the exchanges are scanned for " + bins + " bins", atMs - lastEvictedMs);
            default -> {}
        }
    }

    private void log(String phase, long afterMs) {
        LOG.info("Takeover in lane {}: {}, {} ms after the eviction", lane, phase, afterMs);
    }
}
