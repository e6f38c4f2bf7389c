package dev.tidewater.state.offline;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.files.NewestCells;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.files.RunCursor;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.memory.Cell;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// Reads any checkpoint straight from the store. It keeps the indexes that single cells have needed on the heap.
/// Thread-safe.
public final class CheckpointReader {
    private final CheckpointStore store;
    private final Manifest manifest;
    private final Map<Manifest.StoredRun, AtomicReference<@Nullable RunIndex>> indexes = new ConcurrentHashMap<>();

    public CheckpointReader(CheckpointStore store, LaneId lane, CheckpointId id) throws IOException {
        this.store = store;
        manifest = StoreClient.readManifest(store, lane, id);
    }

    public BinSet bins() {
        return BinSet.of(manifest.bins().keySet().stream().mapToInt(Integer::intValue));
    }

    /// Whether the bins have nothing beside their cells, such as timers or counts of output.
    public boolean hasCellsOnly() {
        return manifest.bins().values().stream()
                .allMatch(bin -> bin.extra() instanceof Manifest.Inline(ByteBuffer bytes) && !bytes.hasRemaining());
    }

    /// What a bin has beside its cells, if that is small enough to lie in the manifest.
    public Optional<ByteBuffer> smallExtra(int bin) {
        Manifest.Entry entry = manifest.bins().get(bin);
        return entry != null && entry.extra() instanceof Manifest.Inline(ByteBuffer bytes)
                ? Optional.of(bytes.duplicate())
                : Optional.empty();
    }

    /// A cell's value, or null if the bin has no such cell.
    public byte @Nullable [] get(int bin, Slice name) throws IOException {
        Manifest.Entry entry = entryOf(bin);
        int hash = Cell.hash(entry.seed(), name.array(), name.offset(), name.length());
        Shard<Manifest.StoredRun> shard = entry.shards().stream()
                .filter(each -> hash < each.range().to())
                .findFirst()
                .orElseThrow();
        for (Manifest.StoredRun run : shard.runs()) {
            Slice value = find(run, hash, name);
            if (value != null) {
                return value.isNull() ? null : value.toArray();
            }
        }
        return null;
    }

    /// What a bin has beside its cells.
    public ByteBuffer extra(int bin) throws IOException {
        return switch (entryOf(bin).extra()) {
            case Manifest.Inline(ByteBuffer bytes) -> bytes.duplicate();
            case Manifest.Packed(StorePlace place, int length, int checksum) -> {
                byte[] bytes = read(place, 0, length);
                if (Checksums.of(bytes) != checksum) {
                    throw damaged(place);
                }
                yield ByteBuffer.wrap(bytes);
            }
        };
    }

    /// Shows each of a bin's cells once, in no useful order. Its memory does not grow with the bin.
    ///
    /// @param readers makes the requests, of which it has those of two shards under way
    public void scan(int bin, Executor readers, NewestCells.Taker taker) throws IOException {
        List<ScannedRun> begun = List.of();
        for (Shard<Manifest.StoredRun> shard : entryOf(bin).shards()) {
            List<ScannedRun> next = shard.runs().stream()
                    .map(run -> new ScannedRun(run.info(), shard.range(), sourceOf(run.place()), readers))
                    .toList();
            finish(begun, taker);
            begun = next;
        }
        finish(begun, taker);
    }

    private static void finish(List<ScannedRun> runs, NewestCells.Taker taker) throws IOException {
        RunCursor[] cursors = new RunCursor[runs.size()];
        for (int i = 0; i < cursors.length; i++) {
            cursors[i] = runs.get(i).cursor();
        }
        NewestCells.read(cursors, false, taker);
    }

    private ScannedRun.Source sourceOf(StorePlace place) {
        return new ScannedRun.Source() {
            @Override
            public byte[] read(int offset, int length) throws IOException {
                return CheckpointReader.this.read(place, offset, length);
            }

            @Override
            public DamagedCheckpointException damaged() {
                return CheckpointReader.this.damaged(place);
            }
        };
    }

    private Manifest.Entry entryOf(int bin) {
        return requireNonNull(manifest.bins().get(bin), "the checkpoint lacks the bin");
    }

    private @Nullable Slice find(Manifest.StoredRun run, int hash, Slice name) throws IOException {
        RunIndex index = indexOf(run);
        if (!index.mayContain(hash)) {
            return null;
        }
        RunIndex.Block block = index.blockFor(hash);
        byte[] bytes = read(run.place(), block.start(), block.length());
        if (!block.verifies(bytes)) {
            throw damaged(run.place());
        }
        return Run.search(bytes, hash, name);
    }

    private RunIndex indexOf(Manifest.StoredRun run) throws IOException {
        AtomicReference<@Nullable RunIndex> slot = indexes.computeIfAbsent(run, _ -> new AtomicReference<>());
        synchronized (slot) {
            RunInfo info = run.info();
            RunIndex index = slot.get();
            if (index == null) {
                index = RunIndex.parse(read(run.place(), info.indexOffset(), info.indexLength()), info);
                slot.set(index);
            }
            if (index == null) {
                throw damaged(run.place());
            }
            return index;
        }
    }

    private byte[] read(StorePlace place, int offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        if (!StoreClient.read(
                store, manifest.lane(), place.file().name(), place.offset() + offset, bytes, bytes.length)) {
            throw damaged(place);
        }
        return bytes;
    }

    private DamagedCheckpointException damaged(StorePlace place) {
        return new DamagedCheckpointException(
                "%s/%s in %s is corrupt or gone"
                        .formatted(
                                StoreFile.folder(manifest.lane()), place.file().name(), store),
                null);
    }
}
