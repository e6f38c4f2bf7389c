package dev.tidewater.tools.verify;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// Reads who has owned what straight from the log, without asking a coordinator.
public record Ledgers(Layout layout, Logs logs) {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /// A lane's history up to now.
    public History history(LaneId lane) {
        Partition ledger = layout.ledger(lane);
        return history(lane, logs.ends(List.of(ledger)).getOrDefault(ledger, 0L));
    }

    /// What the ledger's records before `end` add up to.
    History history(LaneId lane, long end) {
        History history = new History(layout, lane);
        Patience patience = new Patience(PATIENCE);
        try (Logs.Cursor cursor = logs.open(layout.ledger(lane), 0)) {
            while (cursor.position() < end) {
                for (ConsumerRecord<byte[], byte[]> record : cursor.poll(Patience.POLL)) {
                    if (record.offset() < end) {
                        history.apply(LedgerCodec.decode(record.key(), record.value(), LedgerRecord.class));
                    }
                }
                patience.demand(cursor.position(), layout.ledger(lane));
            }
        }
        return history;
    }
}
