package dev.tidewater.core.worker.combine;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.output.OutputBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The records that a lane's timers produce for one channel and time. They are gathered, and then sent by [Block].
final class Crowd {
    /// A total may list the positions of all of its bins.
    private static final int WIDEST_BLOCK = 4_096;
    /// What a key takes while its block is added up.
    private static final int BYTES_PER_KEY = 160;

    final int channel;
    final long timeMs;
    final Recipe recipe;
    private final Block lane;
    private final Outlet outlet;
    private final OutputBudget budget;
    /// Those that have yet to be sent in full.
    private final NavigableMap<Integer, BinRecords> bins = new TreeMap<>();

    private final List<AckBarrier> barriers = new ArrayList<>();
    private final BitSet contributors = new BitSet();
    private final BitSet whole = new BitSet();
    private int judgedBins;
    private @Nullable BinRecords latest;
    private @Nullable BlockSender sender;
    private int records;
    private int recordsSeen;
    private long grownMs;

    Crowd(int channel, long timeMs, Recipe recipe, Block lane, Outlet outlet, OutputBudget budget) {
        this.channel = channel;
        this.timeMs = timeMs;
        this.recipe = recipe;
        this.lane = lane;
        this.outlet = outlet;
        this.budget = budget;
    }

    void add(int bin, int generation, Output output) {
        if (latest == null || latest.bin != bin) {
            int likelyBytes = latest == null ? 0 : latest.end() + latest.end() / 4;
            latest = bins.computeIfAbsent(bin, _ -> new BinRecords(bin, generation, output, likelyBytes));
            contributors.set(bin);
        }
        long before = latest.heapBytes();
        latest.add(output);
        budget.keep(latest.heapBytes() - before);
        records++;
    }

    private void remove(BinRecords sent) {
        latest = null;
        bins.remove(sent.bin);
        budget.keep(-sent.heapBytes());
    }

    int records() {
        return records;
    }

    /// Those that it has had records of.
    IntStream bins() {
        return contributors.stream();
    }

    /// For how long it has been seen not to grow.
    long idleMs(long nowMs) {
        grownMs = records == recordsSeen ? grownMs : nowMs;
        recordsSeen = records;
        return nowMs - grownMs;
    }

    /// So many of the lane's first bins have been judged.
    int judgedBins() {
        return judgedBins;
    }

    /// Says of the next bin whether the crowd has every record for its time, even if that is none.
    void judgeNext(boolean isWhole) {
        whole.set(judgedBins++, isWhole);
    }

    void addNothingUp() {
        whole.clear();
    }

    /// Handles one record, once it is closed. Returns false if all have been sent, and then lets its barriers go.
    boolean step() {
        if (bins.isEmpty()) {
            barriers.forEach(AckBarrier::onAppended);
            return false;
        }
        BlockSender current =
                sender != null ? sender : senderFor(bins.firstEntry().getValue());
        current.step();
        sender = current.isDone() ? null : current;
        if (current.isDone()) {
            current.bins.forEach(this::remove);
        }
        return true;
    }

    /// Takes the widest block around a bin whose bins are all whole. A bin that is not whole sends its records as they
    /// are.
    private BlockSender senderFor(BinRecords first) {
        Block block = lane;
        while (block.width() > WIDEST_BLOCK || (block.width() > 1 && !isWhole(block))) {
            block = block.halfWith(lane.first() + first.bin);
        }
        List<BinRecords> within = List.copyOf(bins.headMap(binOf(block.end())).values());
        return new BlockSender(block, within, recipe, outlet, isWhole(block) ? mostKeys() : 0);
    }

    private boolean isWhole(Block block) {
        return whole.nextClearBit(binOf(block.first())) >= binOf(block.end());
    }

    private long mostKeys() {
        return 1 + budget.mostKeptBytes() / 2 / BYTES_PER_KEY;
    }

    private int binOf(int number) {
        return number - lane.first();
    }

    /// Sends some bins' records as they are, and names those bins in no later total. The rest of a block that is under
    /// way starts again in narrower ones, which the totals that it has sent cover.
    ///
    /// Thousands of small crowds may be waiting at a handoff, so it looks at no bins but these.
    void flush(BinSet which) {
        if (!whole.isEmpty() || sender != null) {
            which.stream().forEach(bin -> {
                whole.clear(bin);
                sender = sender != null && sender.block.includes(lane.first() + bin) ? null : sender;
            });
        }
        for (BinRecords bin :
                List.copyOf(bins.subMap(which.firstFrom(0), which.end()).values())) {
            if (which.contains(bin.bin)) {
                bin.sendAll(outlet);
                remove(bin);
            }
        }
    }

    void holdUp(AckBarrier barrier) {
        barrier.awaitMore();
        barriers.add(barrier);
    }
}
