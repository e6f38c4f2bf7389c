package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Block;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// The totals that a bin has applied for one time. A record within the [Block] of its key's total is a repeat, whether
/// it is a single value or a narrower total, and whichever owner sent it.
///
/// Wide totals come first, so these never overlap. A checkpoint is taken only between two times, and needs none of it.
public final class Cover {
    private static final Comparator<Block> ORDER =
            Comparator.comparingInt(Block::stage).thenComparingInt(Block::first);

    private final Layout layout;
    private final Map<ByteBuffer, NavigableSet<Block>> byKey = new HashMap<>();

    public Cover(Layout layout) {
        this.layout = layout;
    }

    public void add(Entries total) {
        byKey.computeIfAbsent(ByteBuffer.wrap(total.key.toArray()), _ -> new TreeSet<>(ORDER))
                .add(Block.read(total.cause));
    }

    public boolean includes(Entries record) {
        Slice key = record.key;
        NavigableSet<Block> applied = byKey.get(ByteBuffer.wrap(key.array(), key.offset(), key.length()));
        Block senders = applied == null ? null : Block.of(record.cause, layout);
        Block before = applied == null || senders == null ? null : applied.floor(senders);
        return before != null && senders != null && before.contains(senders);
    }
}
