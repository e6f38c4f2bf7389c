package dev.tidewater.node.coordinator;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.HistoryReader;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/// Reads all that is left of every lane's ledger, over a connection of its own, so that the coordinator's loop is not
/// held up.
final class Histories {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private Histories() {}

    static List<History.Span> tenures(KafkaConfig kafka, Layout layout) {
        try (KafkaLog log = KafkaLog.open(kafka, PATIENCE)) {
            return layout.lanes().stream()
                    .flatMap(lane -> HistoryReader.readAll(
                            layout, lane, (offset, records) -> read(log, layout.ledger(lane), offset, records))
                            .tenures()
                            .stream())
                    .toList();
        }
    }

    private static void read(KafkaLog log, Partition ledger, long offset, ObjLongConsumer<LedgerRecord> records) {
        CompletableFuture<Long> end = log.endOffset(ledger);
        log.await("the end of " + ledger, PATIENCE, end::isDone);
        try (LogReader reader = log.read(ledger, offset, Log.Isolation.REPLICATED)) {
            while (reader.position() < end.join()) {
                log.await(ledger.toString(), PATIENCE, () -> reader.peek() != null || reader.position() >= end.join());
                LogRecord record = reader.peek();
                if (record != null) {
                    records.accept(LedgerCodec.decode(record, LedgerRecord.class), record.offset());
                    reader.advance();
                }
            }
        }
    }
}
