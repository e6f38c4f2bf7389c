package dev.tidewater.node.job;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.ledger.UnreplayedOutput;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/// Reads from a stopped job's ledgers whether they say where every bin's output ends. If they do, and no replay
/// has output left to compare, the next owners need nothing from the sinks.
public final class CleanStop {
    /// How long Kafka gets for each answer.
    public static final Duration PATIENCE = Duration.ofSeconds(20);

    private CleanStop() {}

    /// A sentence for each reason why the stop was not clean. It is empty if it was.
    ///
    /// @throws org.apache.kafka.common.KafkaException if Kafka does not answer
    public static List<String> unrecorded(Layout layout, KafkaConfig kafka) {
        SortedSet<String> reasons = new TreeSet<>();
        try (KafkaLog log = KafkaLog.open(kafka.withFencing(Fencing.MARKER), PATIENCE)) {
            for (LaneId lane : layout.lanes()) {
                LaneLedger ledger = new StoredLedgers(log, layout).of(lane);
                ledger.withOpenOutput().stream().forEach(bin -> reasons.add(explain(ledger, bin)));
                UnreplayedOutput unreplayed = new UnreplayedOutput(
                        log, isRead -> log.await("the output in doubt", PATIENCE, isRead), layout, lane, ledger);
                unreplayed
                        .sinks()
                        .forEach(sink ->
                                reasons.add("The job had gone back, and its replay had not passed all output in %s."
                                        .formatted(sink.topic())));
            }
        }
        return List.copyOf(reasons);
    }

    private static String explain(LaneLedger ledger, int bin) {
        Tenure head = ledger.status(bin).head();
        return head != null && ledger.hasCut(bin)
                ? head.writer().worker() + " could not record where its output ends."
                : "A takeover had not finished.";
    }
}
