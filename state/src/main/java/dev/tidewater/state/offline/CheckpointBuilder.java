package dev.tidewater.state.offline;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.format.CellReader;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.format.RunWriter;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.memory.Cell;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/// Writes a checkpoint straight to the store, as if each shard had just been merged whole. It keeps eight bytes for
/// each cell of the bins under way, and no values. Its bins have cells only: no timers, windows or output yet.
public final class CheckpointBuilder {
    /// One bin's cells, by number, with distinct names. Several threads ask for them, in any order.
    public interface Cells {
        int count();

        void writeName(int cell, ByteWriter out);

        void writeValue(int cell, ByteWriter out);

        /// About how many bytes they have together.
        long bytes();
    }

    private final CheckpointStore store;
    private final LaneId lane;
    private final CheckpointId id;
    private final Sizes sizes;
    private final AtomicInteger files = new AtomicInteger();
    private final Map<Integer, Manifest.Entry> bins = new ConcurrentSkipListMap<>();
    private final SecureRandom random = new SecureRandom();

    public CheckpointBuilder(CheckpointStore store, LaneId lane, CheckpointId id, Sizes sizes) {
        this.store = store;
        this.lane = lane;
        this.id = id;
        this.sizes = sizes;
    }

    /// Writes a bin's runs, on all processors. Several threads may call it.
    ///
    /// @throws UncheckedIOException if the store fails
    public void add(int bin, Cells cells) {
        long seed = random.nextLong();
        long[] order = inHashOrder(cells, seed);
        List<Range> ranges = List.of(Range.ALL);
        while (cells.bytes() / ranges.size() > sizes.shardBytes() && ranges.size() < cells.count()) {
            ranges = ranges.stream().flatMap(range -> range.halves().stream()).toList();
        }
        List<Shard<Manifest.StoredRun>> shards = ranges.parallelStream()
                .map(range -> new Shard<>(range, write(cells, order, range)))
                .toList();
        bins.put(bin, new Manifest.Entry(seed, new Manifest.Inline(ByteBuffer.allocate(0)), shards));
    }

    /// Writes the manifest, which makes the checkpoint whole.
    public void finish() throws IOException {
        byte[] manifest = new Manifest(lane, id, bins).encode();
        store.put(StoreFile.folder(lane), StoreFile.manifestName(id), out -> out.write(manifest));
    }

    /// Each has a cell's hash in its upper half, and its number in the lower.
    private static long[] inHashOrder(Cells cells, long seed) {
        long[] order = new long[cells.count()];
        ByteWriter name = new ByteWriter();
        for (int cell = 0; cell < order.length; cell++) {
            name.truncate(0);
            cells.writeName(cell, name);
            order[cell] = (long) Cell.hash(seed, name.array(), 0, name.length()) << Integer.SIZE | cell;
        }
        Arrays.sort(order);
        return order;
    }

    private List<Manifest.StoredRun> write(Cells cells, long[] order, Range range) {
        int from = firstFrom(order, range.from());
        int to = range.to() == Range.ALL.to() ? order.length : firstFrom(order, range.to());
        if (from == to) {
            return List.of();
        }
        int number = files.getAndIncrement();
        long runId = random.nextLong();
        RunInfo[] info = new RunInfo[1];
        try {
            store.put(StoreFile.folder(lane), new StoreFile(id, number, 0).name(), out -> {
                RunWriter writer = new RunWriter();
                writer.start(out);
                addAll(cells, Arrays.copyOfRange(order, from, to), writer);
                info[0] = requireNonNull(writer.finish(runId, range)).info();
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return List.of(new Manifest.StoredRun(info[0], new StorePlace(new StoreFile(id, number, info[0].length()), 0)));
    }

    private static void addAll(Cells cells, long[] order, RunWriter writer) throws IOException {
        ByteWriter name = new ByteWriter();
        ByteWriter value = new ByteWriter();
        CellReader cell = new CellReader();
        for (long entry : order) {
            name.truncate(0);
            value.truncate(0);
            cells.writeName((int) entry, name);
            cells.writeValue((int) entry, value);
            cell.hash = (int) (entry >> Integer.SIZE);
            cell.key.set(name);
            cell.value.set(value);
            writer.add(cell);
        }
    }

    private static int firstFrom(long[] order, long hash) {
        int at = Arrays.binarySearch(order, hash << Integer.SIZE);
        return at < 0 ? -at - 1 : at;
    }
}
