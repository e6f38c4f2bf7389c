package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import java.util.HashMap;
import java.util.Map;

/// A checkpoint is published only when all output before it is acknowledged, its sink offsets are no later than the
/// next output, and the input after it is never trimmed while it is kept.
public final class CheckpointsCoverTheirPast implements Invariant {
    private final Layout layout;
    private final Brokers brokers;
    private final Ledgers ledgers;
    private final Map<Bin, Checkpoint> published = new HashMap<>();

    public CheckpointsCoverTheirPast(Layout layout, Brokers brokers, Ledgers ledgers) {
        this.layout = layout;
        this.brokers = brokers;
        this.ledgers = ledgers;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Published publication) {
            bins.stream().forEach(bin -> published.put(new Bin(lane, bin), publication.checkpoint()));
            onDeletion(lane);
        }
    }

    @Override
    public void onOutput(Sent output) {
        Checkpoint checkpoint = published.get(output.bin());
        if (checkpoint != null
                && (output.position().timeMs() < checkpoint.timeMs()
                        || output.record().offset() < checkpoint.sinkOffsets().get(output.channel()))) {
            throw broken(output + " came after " + checkpoint);
        }
    }

    @Override
    public void onDeletion(LaneId lane) {
        if (layout.stage(lane.stage()).kind() == Stage.Kind.BRIDGE) {
            return; // Somebody else decides what that topic keeps.
        }
        SimPartition input = brokers.partition(layout.stage(lane.stage()).partition(lane.index()));
        for (int bin : ledgers.of(lane).all().toArray()) {
            for (Checkpoint kept : ledgers.kept(lane, bin)) {
                if (kept.offset() < input.start()) {
                    throw broken(input + " starts at " + input.start() + ", but bin " + bin + " keeps " + kept);
                }
            }
        }
    }
}
