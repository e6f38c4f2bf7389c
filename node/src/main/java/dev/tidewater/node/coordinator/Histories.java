package dev.tidewater.node.coordinator;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.HistoryReader;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/// Reads all that is left of every lane's ledger, over a connection of its own, so that the coordinator's loop is not
/// held up.
final class Histories {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /// The heap for each tenure of an answer: twice what it takes as an object and as text, all at once.
    private static final long TENURE_BYTES = 3_000;

    /// Says which bins are asked for.
    interface Choice {
        boolean has(int stage, int bin);
    }

    private Histories() {}

    /// Refuses more than the heap has room for.
    static List<History.Span> tenures(KafkaConfig kafka, Layout layout, Choice choice) {
        try (KafkaLog log = KafkaLog.open(kafka, PATIENCE)) {
            return tenures(
                    layout,
                    choice,
                    Runtime.getRuntime().maxMemory() / TENURE_BYTES,
                    lane -> (offset, records) -> read(log, layout.ledger(lane), offset, records));
        }
    }

    static List<History.Span> tenures(
            Layout layout, Choice choice, long most, Function<LaneId, HistoryReader.Source> ledgers) {
        AtomicLong count = new AtomicLong();
        Runnable onTenure = () -> {
            if (count.incrementAndGet() > most) {
                throw new UserError(
                        "That history has over %d tenures, which is all that coordinator-memory has room for. Ask for fewer bins at a time, with --bins and --stage."
                                .formatted(most));
            }
        };
        return layout.lanes().stream()
                .flatMap(lane -> HistoryReader.readAll(
                        layout,
                        lane,
                        new History.Scope(bin -> choice.has(lane.stage(), bin), onTenure),
                        ledgers.apply(lane))
                        .tenures()
                        .stream())
                .toList();
    }

    private static void read(KafkaLog log, Partition ledger, long offset, ObjLongConsumer<LedgerRecord> records) {
        CompletableFuture<Long> end = log.provenEnd(ledger);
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
