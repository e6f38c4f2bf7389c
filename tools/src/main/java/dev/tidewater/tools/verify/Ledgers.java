package dev.tidewater.tools.verify;

import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.HistoryReader;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Reads who has owned what straight from the log, without asking a coordinator.
public record Ledgers(Layout layout, Logs logs) {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /// A lane's history up to now, as far back as its ledger reaches.
    public History history(LaneId lane) {
        Partition ledger = layout.ledger(lane);
        return HistoryReader.readAll(
                layout,
                lane,
                (offset, records) ->
                        read(ledger, offset, logs.ends(List.of(ledger)).getOrDefault(ledger, 0L), records));
    }

    /// The checkpoints that a lane had before its first leader, if its ledger still shows any.
    List<Footing.Start> firstCheckpoints(LaneId lane) {
        Partition ledger = layout.ledger(lane);
        List<Footing.Start> starts = new ArrayList<>();
        try {
            read(ledger, 0, Math.min(1, logs.ends(List.of(ledger)).getOrDefault(ledger, 0L)), (record, _) -> {
                if (record instanceof LedgerRecord.Resumed first && first.term() == LedgerRecord.NO_TERM) {
                    starts.addAll(first.footing().starts());
                }
            });
        } catch (TrimmedException e) {
            // A seeded lane never holds its first offset, so its check fails there.
        }
        return starts;
    }

    /// What the ledger's records before `end` add up to, or null if it has been trimmed too far to tell.
    @Nullable
    History history(LaneId lane, long end) {
        return HistoryReader.read(layout, lane, (offset, records) -> read(layout.ledger(lane), offset, end, records));
    }

    private void read(Partition ledger, long offset, long end, ObjLongConsumer<LedgerRecord> records) {
        Patience patience = new Patience(PATIENCE);
        try (Logs.Cursor cursor = logs.open(ledger, offset)) {
            while (cursor.position() < end) {
                for (ConsumerRecord<byte[], byte[]> record : cursor.poll(Patience.POLL)) {
                    if (record.offset() < end) {
                        records.accept(
                                LedgerCodec.decode(record.key(), record.value(), LedgerRecord.class), record.offset());
                    }
                }
                patience.demand(cursor.position(), ledger);
            }
        }
    }
}
