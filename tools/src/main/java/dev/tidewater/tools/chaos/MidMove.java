package dev.tidewater.tools.chaos;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Logs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// Starts a move, and kills one of its workers when the ledger shows that a phase has begun.
final class MidMove {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration PHASE_START = Duration.ofSeconds(3);
    private static final Duration AFTERMATH = Duration.ofMillis(200);

    private final Rig rig;
    private final String victim;
    private final Random random;
    private final Deque<ConsumerRecord<byte[], byte[]>> unread = new ArrayDeque<>();

    MidMove(Rig rig, String victim, Random random) {
        this.rig = rig;
        this.victim = victim;
        this.random = random;
    }

    /// Returns whether the victim was killed before the phase was over. Other faults may keep it from starting.
    boolean strike(boolean atSource, boolean inHandoff) {
        Operator operator = rig.cluster().operator();
        if (atSource) {
            giveBins(operator);
        }
        List<Span> movable = operator.owners(false).stream()
                .filter(span -> span.worker().equals(victim) == atSource)
                .filter(span -> rig.local().isRunning(span.worker()))
                .toList();
        List<String> others = operator.status().workers().stream()
                .filter(worker ->
                        worker.alive() && !worker.draining() && !worker.name().equals(victim))
                .map(worker -> worker.name())
                .toList();
        if (movable.isEmpty() || others.isEmpty()) {
            return false;
        }
        Span one = movable.get(random.nextInt(movable.size()));
        String to = atSource ? others.get(random.nextInt(others.size())) : victim;
        BinSet bins = BinSet.of(movable.stream()
                .filter(span ->
                        span.stage() == one.stage() && span.lane() == one.lane() && span.writer() == one.writer())
                .mapToInt(Span::bin));
        Layout layout = rig.cluster().layout();
        int bin = one.bin() - layout.stage(one.stage()).binNumber(one.lane(), 0);
        Predicate<LedgerRecord> follows = record -> record instanceof LedgerRecord.Follow follow
                && follow.bins().contains(bin)
                && follow.writer().worker().equals(to);
        Predicate<LedgerRecord> assigns = record -> record instanceof LedgerRecord.Assign assign
                && assign.bins().contains(bin)
                && assign.tenure().writer().worker().equals(to);
        Predicate<LedgerRecord> releases = record -> record instanceof LedgerRecord.Released released
                && released.bins().contains(bin);

        Partition ledger = layout.ledger(new LaneId(one.stage(), one.lane()));
        Logs logs = new KafkaLogs(rig.kafka());
        try (Logs.Cursor cursor = logs.open(ledger, logs.ends(List.of(ledger)).getOrDefault(ledger, 0L))) {
            unread.addAll(cursor.poll(AFTERMATH));
            // With a planned time the handoff lasts half a second, and without one a few milliseconds.
            boolean planned = inHandoff && random.nextInt(3) > 0;
            operator.move(one.stage(), bins, to, planned ? System.currentTimeMillis() + 1_200 : 0, Start.NOW);
            if (await(cursor, inHandoff ? assigns : follows, PHASE_START).isEmpty()) {
                return false;
            }
            Waits.sleep(Duration.ofMillis(planned ? random.nextInt(500) : 0));
            long killedMs = System.currentTimeMillis();
            rig.local().kill(victim);
            return await(cursor, inHandoff ? releases : assigns, AFTERMATH)
                    .map(overMs -> overMs > killedMs)
                    .orElse(true);
        }
    }

    /// A worker that has lately been evicted or drained has nothing to move.
    private void giveBins(Operator operator) {
        BooleanSupplier ownsAny = () ->
                operator.owners(false).stream().anyMatch(span -> span.worker().equals(victim));
        if (!ownsAny.getAsBoolean()) {
            operator.undrain(victim);
            operator.move(0, BinSet.range(0, 4), victim, 0, Start.NOW);
            Waits.until(PHASE_START, AFTERMATH, ownsAny);
        }
    }

    /// The time of the next such record, if one comes.
    private Optional<Long> await(Logs.Cursor cursor, Predicate<LedgerRecord> wanted, Duration limit) {
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < limit.toNanos(); ) {
            for (var record = unread.poll(); record != null; record = unread.poll()) {
                if (wanted.test(LedgerCodec.decode(record.key(), record.value(), LedgerRecord.class))) {
                    return Optional.of(record.timestamp());
                }
            }
            unread.addAll(cursor.poll(POLL));
        }
        return Optional.empty();
    }
}
