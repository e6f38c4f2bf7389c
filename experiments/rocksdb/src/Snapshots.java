package dev.tidewater.state.rocks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.state.rocks.Manifest.Table;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/// Incremental checkpoints of one database: hard links first, and then an upload of the SST files that are new.
final class Snapshots {
    private final RocksHost host;
    private final Path links;
    /// The last checkpoint's files, and their names in the store.
    private volatile Map<String, String> uploaded = Map.of();

    Snapshots(RocksHost host, Path database) {
        this.host = host;
        this.links = Path.of(database + ".checkpoint");
    }

    /// No write may reach the database meanwhile.
    List<Table> take(RocksDB db, CheckpointId id, List<Capture> bins) throws RocksDBException, IOException {
        try (FlushOptions flush = new FlushOptions().setAllowWriteStall(true);
                Checkpoint checkpoint = Checkpoint.create(db)) {
            db.flush(flush);
            bins.forEach(capture -> measure(db, (RocksBin) capture.state()));
            while (true) {
                List<Table> tables = tables(db, id);
                checkpoint.createCheckpoint(links.toString());
                if (tables.equals(tables(db, id))) {
                    return tables;
                }
                delete(links); // A compaction ended in between, so the list may not match the links.
            }
        }
    }

    private static void measure(RocksDB db, RocksBin bin) {
        try (Slice from = new Slice(RocksBin.prefix(bin.slot));
                Slice to = new Slice(RocksBin.prefix(bin.slot + 1))) {
            bin.sizeBytes =
                    db.getApproximateSizes(List.of(new Range(from, to)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    private List<Table> tables(RocksDB db, CheckpointId id) {
        return db.getLiveFilesMetaData().stream()
                .map(file -> {
                    String name = Path.of(file.fileName()).getFileName().toString();
                    return new Table(
                            name,
                            uploaded.getOrDefault(name, Manifest.name(id, name)),
                            file.size(),
                            file.level(),
                            ByteBuffer.wrap(file.smallestKey()).getInt(),
                            ByteBuffer.wrap(file.largestKey()).getInt());
                })
                .toList();
    }

    Manifest upload(LaneId lane, CheckpointId id, List<Table> tables, List<Capture> captures)
            throws IOException, InterruptedException, ExecutionException {
        String folder = Manifest.folder(lane);
        List<Callable<Table>> uploads = new ArrayList<>();
        for (Table table : tables) {
            if (!uploaded.containsKey(table.name())) {
                uploads.add(() -> {
                    host.store.put(folder, table.stored(), out -> Downloads.copy(links.resolve(table.name()), out));
                    return table;
                });
            }
        }
        for (Future<Table> upload : host.uploaders.invokeAll(uploads)) {
            upload.get();
        }
        Map<String, byte[]> small = new HashMap<>();
        for (File file : requireNonNull(links.toFile().listFiles((_, name) -> name.matches("CURRENT|MANIFEST.*")))) {
            small.put(file.getName(), Files.readAllBytes(file.toPath()));
        }
        Map<Integer, Manifest.Bin> bins = new HashMap<>();
        for (Capture capture : captures) {
            RocksBin bin = (RocksBin) capture.state();
            bins.put(capture.bin(), new Manifest.Bin(bin.slot, bin.sizeBytes, capture.extra().get()));
        }
        Manifest manifest = new Manifest(tables, small, bins);
        host.store.put(folder, Manifest.name(id, "json"), out -> out.write(Json.write(manifest)));
        uploaded = tables.stream().collect(toMap(Table::name, Table::stored));
        delete(links);
        return manifest;
    }

    /// Deletes a directory of plain files.
    static void delete(Path directory) throws IOException {
        for (File file : requireNonNull(directory.toFile().listFiles())) {
            Files.delete(file.toPath());
        }
        Files.delete(directory);
    }
}
