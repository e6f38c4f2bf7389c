package dev.tidewater.node.worker;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Restart;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells the lanes' ledgers of the calls that hang, and then restarts the process. They are reported together, and one
/// that comes too late only has to hang again.
final class HangReport {
    private static final Logger LOG = LoggerFactory.getLogger(HangReport.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private record Entry(Partition ledger, LedgerRecord.Hung record) {}

    private final Queue<Entry> unwritten = new ConcurrentLinkedQueue<>();
    private final KafkaConfig kafka;
    private final Restart restart;
    private final AtomicBoolean hasBegun = new AtomicBoolean();

    HangReport(KafkaConfig kafka, Restart restart) {
        this.kafka = kafka;
        this.restart = restart;
    }

    /// @param ledger null if the record may not be written
    void begin(@Nullable Partition ledger, LedgerRecord.Hung record) {
        if (ledger != null) {
            unwritten.add(new Entry(ledger, record));
        }
        if (!hasBegun.getAndSet(true)) {
            Thread.ofPlatform().name("restart").start(() -> finish(record));
        }
    }

    private void finish(LedgerRecord.Hung first) {
        LOG.error(
                "Restarting, because the job's code hangs on thread {}: {}, at\n{}",
                first.call().writer().thread(),
                first.call().hang().why(),
                first.call().hang().stack().replaceAll("(?m)^", "\t"));
        try {
            if (!unwritten.isEmpty()) {
                append();
            }
        } finally {
            restart.now();
        }
    }

    private void append() {
        try (KafkaLog log = KafkaLog.open(kafka, PATIENCE)) {
            for (Entry entry; (entry = unwritten.poll()) != null; ) {
                Appender appender = log.appender(entry.ledger());
                long before = appender.acknowledged();
                LedgerCodec.append(appender, entry.record());
                log.await("the record of a hang", PATIENCE, () -> appender.acknowledged() > before);
            }
        } catch (KafkaException e) {
            LOG.warn("The next owner will have to find that out for itself: {}", e.getMessage());
        }
    }
}
