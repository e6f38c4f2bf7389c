package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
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

/// No total reaches an exchange before the job has the third format. It also counts them, and the records that they
/// overlap, of which a receiver has to drop one or the other.
public final class TotalsAwaitTheirFormat implements Invariant {
    private record Target(int stage, ByteBuffer key, long timeMs) {}

    private final Layout layout;
    private final Map<Target, List<Block>> blocks = new HashMap<>();
    private int format;
    private long totals;
    private long overlaps;

    public TotalsAwaitTheirFormat(Layout layout, Brokers brokers) {
        this.layout = layout;
        this.format = layout.spec().format();
        brokers.partition(layout.clusterLedger()).observe(this::onDecided);
        for (Stage stage : layout.stages()) {
            for (int lane = 0; stage.kind() == Stage.Kind.EXCHANGE && lane < stage.lanes(); lane++) {
                brokers.partition(stage.partition(lane)).observe(stored -> onExchanged(stage, stored));
            }
        }
    }

    private void onDecided(Stored stored) {
        Stored.Payload payload = stored.payload();
        if (LedgerCodec.decode(requireNonNull(payload.key()), requireNonNull(payload.value()), ClusterRecord.class)
                instanceof ClusterRecord.Decided(long _, ClusterRecord.FormatRaised raised)) {
            format = raised.format();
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
            if (format < Formats.THIRD) {
                throw broken("a total has reached " + stage.topic() + " in format " + format);
            }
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
