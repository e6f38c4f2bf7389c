package dev.tidewater.node.worker;

import dev.tidewater.broker.Restart;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.worker.Worker;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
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

    /// Returns true, since the process is replaced even if the call has just ended .
    boolean begin(Hang hang, Worker worker) {
        try {
            var _ = worker.report(hang, (ledger, record) -> unwritten.add(new Entry(ledger, record)));
        } finally {
            if (!hasBegun.getAndSet(true)) {
                Thread.ofPlatform().name("restart").start(() -> finish(hang));
            }
        }
        return true;
    }

    private void log(Hang first, List<HungCall.Name> inputs) {
        inputs.forEach(
                input -> LOG.error("Stuck at {}", UsersText.line(input.what() + " with the key " + input.key())));
        LOG.error(
                "Restarting, because the job's code hangs: {}, at\n{}",
                first.why(),
                first.stack().replaceAll("(?m)^", "\t"));
    }

    /// The call may hang in the very stream that the log goes to, so the restart does not count on that.
    private void finish(Hang first) {
        List<HungCall.Name> inputs = unwritten.stream()
                .flatMap(entry -> Stream.ofNullable(entry.record().call().name()))
                .toList();
        Thread logger = Thread.ofPlatform().name("restart-log").start(() -> log(first, inputs));
        try {
            if (!unwritten.isEmpty()) {
                append();
            }
            var _ = logger.join(PATIENCE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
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
