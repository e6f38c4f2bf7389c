package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Widening;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The view of one who reads every ledger and sink with no delay. It tells the invariants what it reads.
public final class Ledgers {
    private final Layout layout;
    private final Scheduler scheduler;
    private final Map<LaneId, LaneLedger> ledgers = new HashMap<>();
    private final List<Invariant> watchers = new ArrayList<>();

    public Ledgers(Layout layout, Brokers brokers, Scheduler scheduler) {
        this.layout = layout;
        this.scheduler = scheduler;
        for (LaneId lane : layout.lanes()) {
            ledgers.put(lane, new LaneLedger(layout, lane));
            brokers.partition(layout.ledger(lane)).observe(stored -> onLedgerRecord(lane, stored));
        }
        brokers.partition(layout.clusterLedger())
                .observe(stored -> scheduler.note(() -> "cluster ledger " + text(stored)));
        for (Topic topic : layout.topics()) {
            boolean hasOutput = topic.use() == Topic.Use.SINK
                    && layout.progressLogs().stream()
                            .noneMatch(log -> log.name().equals(topic.name()));
            for (int index = 0; hasOutput && index < topic.partitions(); index++) {
                SimPartition sink = brokers.partition(new Partition(topic.name(), index));
                sink.observe(stored -> onSinkRecord(sink, stored));
            }
        }
    }

    public LaneLedger of(LaneId lane) {
        return requireNonNull(ledgers.get(lane));
    }

    /// The checkpoints that are current, previous or pinned. It does not ask [BinStatus#kept], which is under test.
    List<Checkpoint> kept(LaneId lane, int bin) {
        BinStatus status = of(lane).status(bin);
        List<Checkpoint> kept = new ArrayList<>(status.pins().values());
        kept.add(status.current());
        kept.add(status.previous());
        return kept;
    }

    public void watch(Invariant invariant) {
        watchers.add(invariant);
    }

    public void unwatch(Invariant invariant) {
        watchers.remove(invariant);
    }

    public void onDeletion(LaneId lane) {
        watchers.forEach(watcher -> watcher.onDeletion(lane));
    }

    static LedgerRecord decode(Stored stored) {
        return LedgerCodec.decode(
                requireNonNull(stored.payload().key()),
                requireNonNull(stored.payload().value()),
                LedgerRecord.class);
    }

    private void onLedgerRecord(LaneId lane, Stored stored) {
        LedgerRecord record = new Widening(layout.stage(lane.stage())).of(decode(stored));
        LaneLedger.Verdict verdict = of(lane).apply(record);
        scheduler.note(() -> "ledger %s@%d by #%d %s %s"
                .formatted(
                        lane,
                        stored.offset(),
                        stored.producer(),
                        verdict.valid() ? "valid [" + verdict.bins() + "]" : "ignored",
                        text(stored)));
        watchers.forEach(watcher -> watcher.onRecord(lane, record));
        if (verdict.valid()) {
            watchers.forEach(watcher -> watcher.onDecision(lane, record, verdict.bins()));
        }
    }

    private void onSinkRecord(SimPartition sink, Stored stored) {
        if (stored.payload().headers().containsKey(OutputPosition.RESTORED_HEADER)) {
            return;
        }
        OutputPosition position =
                OutputPosition.read(Slice.of(stored.payload().headers().get(OutputPosition.HEADER)));
        Stage stage = layout.stage(position.stage());
        int number = stage.binNamedBy(position.bin());
        int lane = number / stage.binsPerLane();
        Invariant.Bin bin = new Invariant.Bin(new LaneId(stage.index(), lane), number % stage.binsPerLane());
        int channel = stage.sinks(lane).indexOf(sink.name());
        int series = stage.series().of(channel, stage.strandNamedBy(position.bin()));
        Invariant.Sent output = new Invariant.Sent(bin, channel, series, position, sink, stored);
        scheduler.note(() -> "output " + output);
        watchers.forEach(watcher -> watcher.onOutput(output));
    }

    private static String text(Stored stored) {
        return new String(requireNonNull(stored.payload().value()), StandardCharsets.UTF_8);
    }
}
