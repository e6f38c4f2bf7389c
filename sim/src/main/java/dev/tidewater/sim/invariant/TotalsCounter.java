package dev.tidewater.sim.invariant;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Counts the totals that reach exchanges, and the records that they overlap, of which a receiver has to drop one or
/// the other.
public final class TotalsCounter {
    private record Target(int stage, ByteBuffer key, long timeMs) {}

    private final Layout layout;
    private final Map<Target, List<Block>> blocks = new HashMap<>();
    private long totals;
    private long overlaps;

    public TotalsCounter(Layout layout, Brokers brokers) {
        this.layout = layout;
        for (Stage stage : layout.stages()) {
            for (int lane = 0; stage.kind() == Stage.Kind.EXCHANGE && lane < stage.lanes(); lane++) {
                brokers.partition(stage.partition(lane)).observe(stored -> onExchanged(stage, stored));
            }
        }
    }

    private void onExchanged(Stage stage, Stored stored) {
        byte[] key = stored.payload().key();
        if (key == null || stored.producer() == Stored.OUTSIDER) {
            return;
        }
        ExchangeValue value = new ExchangeValue().read(Slice.of(stored.payload().value()));
        Block senders = Block.of(value.cause, layout);
        if (senders == null) {
            return;
        }
        List<Block> earlier = blocks.computeIfAbsent(
                new Target(stage.index(), ByteBuffer.wrap(key), value.timeMs), _ -> new ArrayList<>());
        if (earlier.stream().anyMatch(block -> block.contains(senders) || senders.contains(block))) {
            overlaps++;
        }
        if (Block.isIn(value.cause)) {
            totals++;
            earlier.add(senders);
        }
    }

    public long totals() {
        return totals;
    }

    /// The records and totals that came after a total of some of the same values.
    public long overlaps() {
        return overlaps;
    }
}
