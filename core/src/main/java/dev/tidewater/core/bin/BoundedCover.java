package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.BitSet;

/// A [Cover] that keeps to the budget. The totals for which that has no room lie in buckets among the bin's cells until
/// their time is over. A checkpoint is taken only between two times, and so never holds a bucket.
final class BoundedCover {
    /// What the heap spends on a total besides its key.
    private static final int TOTAL_BYTES = 240;

    private static final int BUCKET_BITS = 16;

    final long timeMs;

    private final Layout layout;
    private final BinState cells;
    private final AgendaBudget budget;
    private final Cover onHeap;
    private final BitSet buckets = new BitSet(0);
    /// The bucket of the record that was last looked for. Each total in it is a stage, two bins and a key.
    private final ByteWriter bucket = new ByteWriter();

    private long lentBytes;

    BoundedCover(long timeMs, Layout layout, BinState cells, AgendaBudget budget) {
        this.timeMs = timeMs;
        this.layout = layout;
        this.cells = cells;
        this.budget = budget;
        this.onHeap = new Cover(layout);
    }

    /// Unless it is the first, the total must be the record for which [#find] has just said [Lookup#ABSENT].
    void add(Entries total) {
        long bytes = (long) TOTAL_BYTES + total.key.length();
        if (budget.lend(bytes)) {
            lentBytes += bytes;
            onHeap.add(total);
            return;
        }
        Block block = Block.read(total.cause);
        bucket.putInt(block.stage());
        bucket.putInt(block.first());
        bucket.putInt(block.end());
        ByteReader.putSized(bucket, total.key);
        int number = bucketOf(total.key);
        cells.put(cellOf(number), new Slice().set(bucket));
        buckets.set(number);
    }

    /// Looks for a total that covers a record.
    Lookup find(Entries record) {
        if (onHeap.includes(record)) {
            return Lookup.FOUND;
        }
        Block senders = buckets.isEmpty() ? null : Block.of(record.cause, layout);
        return senders == null ? Lookup.ABSENT : findStored(record.key, senders);
    }

    private Lookup findStored(Slice key, Block senders) {
        int number = bucketOf(key);
        bucket.truncate(0);
        if (buckets.get(number) && cells.get(cellOf(number), bucket) == Lookup.COLD) {
            return Lookup.COLD;
        }
        Slice itsKey = new Slice();
        for (ByteReader in = new ByteReader().reset(bucket.array(), 0, bucket.length()); in.remaining() > 0; ) {
            Block block = new Block(in.getInt(), in.getInt(), in.getInt());
            in.getSized(itsKey);
            if (block.contains(senders) && Entries.compare(itsKey, key) == 0) {
                return Lookup.FOUND;
            }
        }
        return Lookup.ABSENT;
    }

    void removeBuckets() {
        buckets.stream().forEach(number -> cells.remove(cellOf(number)));
    }

    void repay() {
        budget.takeBack(lentBytes);
    }

    /// Not by the hash that chose the bin, of which its keys share many bits.
    private static int bucketOf(Slice key) {
        int hash = ByteBuffer.wrap(key.array(), key.offset(), key.length()).hashCode();
        return (hash * 0x9e3779b9) >>> (Integer.SIZE - BUCKET_BITS);
    }

    private static Slice cellOf(int bucket) {
        return AgendaFormat.cellOf(~bucket);
    }
}
