package dev.tidewater.core.worker.combine;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Total;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Subtotals;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Sends one [Block]'s records of one time, a step at a time. It groups them by key, and then sends each key's total.
///
/// A key's records go as they are if their total would be no smaller, or if the job's code fails on any of them. Their
/// stage then rejects just what it always would.
final class BlockSender {
    private static final int MOST_TOTAL_BYTES = Graph.MAX_RECORD_BYTES / 4;
    /// A key's records lie far apart, and loading so many at once takes little longer than loading one.
    private static final int LOADED_TOGETHER = 32;

    private static final class Group {
        /// Each record's index among the bins, and then its place there.
        long[] places = new long[2];

        int size;
        long bytes;

        void add(int index, int place, int length) {
            places = size < places.length ? places : Arrays.copyOf(places, 2 * size);
            places[size++] = (long) index << Integer.SIZE | place;
            bytes += length;
        }

        int indexOf(int record) {
            return (int) (places[record] >>> Integer.SIZE);
        }

        int placeOf(int record) {
            return (int) places[record];
        }
    }

    final List<BinRecords> bins;
    final Block block;
    private final Recipe recipe;
    private final Outlet outlet;
    private final long mostGroups;
    private final Map<ByteBuffer, Group> byKey = new HashMap<>();
    private final Queue<Group> groups = new ArrayDeque<>();
    /// For each lane of the exchange, the indexes of the bins whose positions it has been sent.
    private final Map<Integer, BitSet> listed = new HashMap<>();

    private final Output record = new Output();
    private final ExchangeValue value = new ExchangeValue();
    private final ByteWriter total = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private final Runnable addUp = this::addUp;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int touched;

    /// The next record to group.
    private int index;

    private int place;

    /// How many of the first group's records have been added up, or sent if it has failed.
    private int done;

    private boolean hasFailed;
    private @Nullable Subtotals subtotals;

    /// @param mostGroups the records of any further keys go as they are
    BlockSender(Block block, List<BinRecords> bins, Recipe recipe, Outlet outlet, long mostGroups) {
        this.block = block;
        this.bins = bins;
        this.recipe = recipe;
        this.outlet = outlet;
        this.mostGroups = mostGroups;
    }

    boolean isDone() {
        return index == bins.size() && groups.isEmpty();
    }

    /// Handles one record.
    void step() {
        if (index < bins.size()) {
            BinRecords bin = bins.get(index);
            place = group(bin);
            if (place == bin.end()) {
                index++;
                place = 0;
            }
        } else if (stepIn(groups.element())) {
            groups.remove();
            done = 0;
            hasFailed = false;
        }
    }

    private int group(BinRecords bin) {
        int next = bin.read(place, record);
        ByteBuffer key = ByteBuffer.wrap(record.key.array(), record.key.offset(), record.key.length());
        Group group = byKey.get(key);
        if (group == null) {
            if (byKey.size() >= mostGroups) {
                return bin.send(place, outlet, record);
            }
            group = new Group();
            byKey.put(key, group);
            groups.add(group);
        }
        group.add(index, place, record.value.length());
        return next;
    }

    /// Returns whether the group has been sent.
    private boolean stepIn(Group group) {
        if (done % LOADED_TOGETHER == 0) {
            loadNext(group);
        }
        BinRecords bin = bins.get(group.indexOf(done));
        int at = group.placeOf(done++);
        if (hasFailed || group.size == 1) {
            bin.send(at, outlet, record);
            return done == group.size;
        }
        bin.read(at, record);
        if (recipe.attempt(addUp) && (done < group.size || sendTotal(group))) {
            return done == group.size;
        }
        hasFailed = true;
        done = 0;
        return false;
    }

    private void loadNext(Group group) {
        for (int i = done; i < Math.min(done + LOADED_TOGETHER, group.size); i++) {
            touched += bins.get(group.indexOf(i)).touch(group.placeOf(i));
        }
    }

    private void addUp() {
        subtotals = done == 1
                ? new Subtotals(recipe.combination, record.key.toArray(), record.timeMs)
                : requireNonNull(subtotals);
        Slice content = value.read(record.value).content;
        subtotals.add(content.array(), content.offset(), content.length());
    }

    private boolean sendTotal(Group group) {
        scratch.truncate(0);
        block.writeCause(scratch, record.key);
        total.truncate(0);
        ExchangeValue.writeHead(total, ExchangeValue.TOTAL, record.timeMs, new Slice().set(scratch));
        if (!recipe.attempt(this::writeTotal) || total.length() > Math.min(group.bytes, MOST_TOTAL_BYTES)) {
            return false;
        }
        outlet.sendTotal(record.channel, record.key, new Slice().set(total), newPositions(group));
        return true;
    }

    private void writeTotal() {
        new Total(recipe.version, requireNonNull(subtotals).finish()).write(total);
    }

    /// A successor compares its replay with each bin's last position. One lane may get a total that another never
    /// does, so each is told of the bins in its own.
    private Slice newPositions(Group group) {
        BitSet known = listed.computeIfAbsent(outlet.laneOf(record.channel, record.key), _ -> new BitSet());
        scratch.truncate(0);
        for (int i = 0; i < group.size; i++) {
            if (!known.get(group.indexOf(i))) {
                known.set(group.indexOf(i));
                bins.get(group.indexOf(i)).writeLastPosition(scratch, outlet);
            }
        }
        return new Slice().set(scratch);
    }
}
