package dev.tidewater.node.worker;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Restart;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells a lane's ledger of a call that hangs, and then restarts the process. Only the first is recorded, since any
/// other may be waiting for that one, and the ledger counts each record as a process.
final class HangReport {
    private static final Logger LOG = LoggerFactory.getLogger(HangReport.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final KafkaConfig kafka;
    private final Restart restart;
    private final AtomicBoolean hasBegun = new AtomicBoolean();

    HangReport(KafkaConfig kafka, Restart restart) {
        this.kafka = kafka;
        this.restart = restart;
    }

    /// @param ledger null if the record may not be written
    void begin(@Nullable Partition ledger, LedgerRecord.Hung record) {
        if (!hasBegun.getAndSet(true)) {
            Thread.ofPlatform().name("restart").start(() -> finish(ledger, record));
        }
    }

    private void finish(@Nullable Partition ledger, LedgerRecord.Hung record) {
        LOG.error(
                "Restarting, because the job's code hangs on thread {}: {}, at\n{}",
                record.call().writer().thread(),
                record.call().hang().why(),
                record.call().hang().stack().replaceAll("(?m)^", "\t"));
        try {
            if (ledger != null) {
                append(ledger, record);
            }
        } finally {
            restart.now();
        }
    }

    private void append(Partition ledger, LedgerRecord.Hung record) {
        try (KafkaLog log = KafkaLog.open(kafka, PATIENCE)) {
            Appender appender = log.appender(ledger);
            LedgerCodec.append(appender, record);
            log.await("the record of a hang", PATIENCE, () -> appender.acknowledged() > 0);
        } catch (KafkaException e) {
            LOG.warn("The next owner will have to find that out for itself: {}", e.getMessage());
        }
    }
}
