package dev.tidewater.state.rocks;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.state.rocks.Changes.Cell;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// A writer's bins of one lane, in one RocksDB.
///
/// Whatever can make a write wait runs on one background thread, in order. Meanwhile the writer's changes stay on the
/// heap. So a checkpoint holds exactly the writes before it, and the writer does not wait for the flush.
final class LaneDatabase {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int DRAINED_PER_STEP = 64;

    private final RocksBackend backend;
    private final ExecutorService background =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().name("rocks-lane").daemon().factory());
    /// Opening syncs the disk several times, so it is done in the background too.
    private final CompletableFuture<RocksDB> db;

    private final Snapshots snapshots;
    private final ReadOptions reading = new ReadOptions();
    private final WriteOptions writing = new WriteOptions().setDisableWAL(true);
    /// Being written to RocksDB, the newest first.
    private final ArrayDeque<Changes> frozen = new ArrayDeque<>();

    private final ByteWriter key = new ByteWriter();
    private final Cell name = new Cell();
    private final ByteBuffer directKey = ByteBuffer.allocateDirect(4 << 10);
    private ByteBuffer directValue = ByteBuffer.allocateDirect(16 << 10);
    private Changes changed = new Changes();
    private @Nullable Iterator<Cell> draining;
    private int backgroundJobs;
    private int slots;

    LaneDatabase(RocksBackend backend, Path directory) {
        this.backend = backend;
        db = new CompletableFuture<>();
        snapshots = new Snapshots(backend.host, directory);
        inBackground(() -> db.complete(RocksDB.open(backend.host.options, directory.toString())), _ -> {});
    }

    RocksBin newBin() {
        return new RocksBin(this, slots++);
    }

    private Cell name(int slot, Slice cell) {
        key.truncate(0);
        key.putInt(slot);
        cell.copyTo(key);
        return name.name(key.array(), key.length());
    }

    boolean get(int slot, Slice cell, ByteWriter into) {
        Cell found = changed.cells.get(name(slot, cell));
        if (found == null && !frozen.isEmpty()) {
            for (Iterator<Changes> older = frozen.iterator(); found == null && older.hasNext(); ) {
                found = older.next().cells.get(name);
            }
        }
        if (found == null) {
            return db.isDone() && read(into);
        }
        if (found.value != null) {
            into.putBytes(found.value);
        }
        return found.value != null;
    }

    /// The call with direct buffers reports an absent key without a C++ exception, and copies the least.
    private boolean read(ByteWriter into) {
        try {
            directKey.clear().put(name.key, 0, name.keyLength).flip();
            int length = db.join().get(reading, directKey, directValue.clear());
            if (length > directValue.capacity()) {
                directValue = ByteBuffer.allocateDirect(length);
                return read(into);
            }
            if (length > 0) {
                int at = into.reserve(length);
                directValue.get(0, into.array(), at, length);
            }
            return length != RocksDB.NOT_FOUND;
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    void put(int slot, Slice cell, @Nullable Slice value) {
        name(slot, cell);
        if (RocksHost.WRITE_THROUGH && backgroundJobs == 0 && !changed.cells.containsKey(name)) {
            write(name, value);
        } else {
            backend.heapBytes += changed.put(name, value);
        }
    }

    private void write(Cell cell, @Nullable Slice value) {
        try {
            if (value == null) {
                db.join().delete(writing, cell.key, 0, cell.keyLength);
            } else {
                db.join().put(writing, cell.key, 0, cell.keyLength, value.array(), value.offset(), value.length());
            }
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    /// When writing through: passes on a few of the changes that were held back, and returns whether there were any.
    boolean drainSome() {
        if (backgroundJobs > 0 || changed.cells.isEmpty()) {
            return false;
        }
        draining = draining == null || !draining.hasNext() ? changed.cells.keySet().iterator() : draining;
        for (int i = 0; i < DRAINED_PER_STEP && draining.hasNext(); i++) {
            Cell cell = draining.next();
            write(cell, cell.value == null ? null : Slice.of(cell.value));
            changed.bytes -= cell.bytes();
            backend.heapBytes -= cell.bytes();
            draining.remove();
        }
        return true;
    }

    /// Has the changes so far written to RocksDB in the background.
    void spill() {
        if (changed.cells.isEmpty()) {
            return;
        }
        Changes changes = changed;
        changed = new Changes();
        frozen.addFirst(changes);
        backend.frozenBytes += changes.bytes;
        inBackground(() -> writeSorted(changes), _ -> {
            frozen.removeLast();
            backend.frozenBytes -= changes.bytes;
            backend.heapBytes -= changes.bytes;
        });
    }

    private boolean writeSorted(Changes changes) throws RocksDBException {
        Cell[] cells = changes.cells.keySet().toArray(Cell[]::new);
        Arrays.sort(cells);
        try (WriteBatch batch = new WriteBatch()) {
            int bytes = 0;
            for (Cell cell : cells) {
                if (cell.value == null) {
                    batch.delete(cell.key);
                } else {
                    batch.put(cell.key, cell.value);
                }
                bytes += cell.bytes();
                if (bytes > BATCH_BYTES) {
                    db.join().write(writing, batch);
                    batch.clear();
                    bytes = 0;
                }
            }
            db.join().write(writing, batch);
        }
        return true;
    }

    void checkpoint(LaneId lane, CheckpointId id, List<Capture> bins, Runnable done) {
        spill();
        inBackground(
                () -> snapshots.take(db.join(), id, bins),
                taken -> backend.start(backend.transfers, () -> snapshots.upload(lane, id, taken, bins), _ -> done.run()));
    }

    void ingest(List<String> files, Runnable done) {
        inBackground(
                () -> {
                    try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
                        if (!files.isEmpty()) {
                            db.join().ingestExternalFile(files, options);
                        }
                    }
                    return true;
                },
                _ -> done.run());
    }

    void drop(int slot) {
        spill();
        inBackground(
                () -> {
                    db.join().deleteRange(writing, RocksBin.prefix(slot), RocksBin.prefix(slot + 1));
                    return true;
                },
                _ -> {});
    }

    private <T> void inBackground(Callable<T> work, Consumer<T> then) {
        backgroundJobs++;
        draining = null;
        backend.start(background, work, result -> {
            backgroundJobs--;
            then.accept(result);
        });
    }
}
