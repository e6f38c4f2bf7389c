package dev.tidewater.state.rocks;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.state.rocks.Manifest.Table;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns some bins of a checkpoint into SST files that another database can ingest.
///
/// It fetches only the files that can hold those bins, opens them as a database, and copies the bins' ranges out.
final class Export implements Callable<List<String>> {
    private static final Logger LOG = LoggerFactory.getLogger(Export.class);
    private static final long FILE_BYTES = 16 << 20;
    private static final int LEVELS = 7;
    /// Enough for the fleet job. A larger cell stops the process.
    private static final int CELL_BYTES = 64 << 10;

    private record Copy(Manifest.Bin from, RocksBin to) {}

    private final RocksHost host;
    private final LaneId lane;
    private final CheckpointId id;
    private final int[] bins;
    private final List<RocksBin> targets;
    private final Pace pace;
    private final List<Restored> restored = new ArrayList<>();

    Export(RocksHost host, LaneId lane, CheckpointId id, BinSet bins, List<RocksBin> targets, Pace pace) {
        this.host = host;
        this.lane = lane;
        this.id = id;
        this.bins = bins.toArray();
        this.targets = targets;
        this.pace = pace;
    }

    List<Restored> restored() {
        return restored;
    }

    @Override
    public List<String> call() throws Exception {
        long startNs = System.nanoTime();
        Manifest manifest = Manifest.read(host.store, lane, id);
        List<List<Copy>> groups = new ArrayList<>();
        Set<Table> tables = new HashSet<>();
        long bytes = 0;
        for (int i = 0; i < bins.length; i++) {
            Manifest.Bin bin = requireNonNull(manifest.bins().get(bins[i]));
            if (groups.size() * FILE_BYTES <= bytes) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(new Copy(bin, targets.get(i)));
            bytes += bin.bytes();
            targets.get(i).sizeBytes = bin.bytes();
            restored.add(new Restored(bins[i], targets.get(i), ByteBuffer.wrap(bin.extra())));
            addTables(manifest, bin.slot(), tables);
        }
        Path source = Files.createTempDirectory(host.directory, "source");
        for (Map.Entry<String, byte[]> file : manifest.small().entrySet()) {
            Files.write(source.resolve(file.getKey()), file.getValue());
        }
        inParallel(tables.stream()
                .<Callable<Path>>map(table -> () -> Files.createLink(
                        source.resolve(table.name()), host.downloads.fetch(Manifest.folder(lane), table, pace)))
                .toList());
        long fetchedNs = System.nanoTime();
        List<Optional<String>> files;
        try (RocksDB db = RocksDB.openReadOnly(host.partialOptions, source.toString())) {
            files = inParallel(groups.stream()
                    .<Callable<Optional<String>>>map(
                            group -> () -> write(db, group, source + "-" + group.getFirst().to().slot + ".sst"))
                    .toList());
        }
        Snapshots.delete(source);
        LOG.info(
                "Exported {} bins of {} MiB from files of {} MiB: {} ms to fetch, {} ms to rewrite",
                bins.length,
                bytes >> 20,
                tables.stream().mapToLong(Table::bytes).sum() >> 20,
                (fetchedNs - startNs) / 1_000_000,
                (System.nanoTime() - fetchedNs) / 1_000_000);
        return files.stream().flatMap(Optional::stream).toList();
    }

    /// An iterator opens all of level 0, and in each other level the file at which its seek lands.
    private static void addTables(Manifest manifest, int slot, Set<Table> tables) {
        manifest.tables().stream()
                .filter(table -> table.level() == 0 || (table.firstSlot() <= slot && slot <= table.lastSlot()))
                .forEach(tables::add);
        for (int i = 1; i < LEVELS; i++) {
            int level = i;
            manifest.tables().stream()
                    .filter(table -> table.level() == level && table.lastSlot() > slot)
                    .min(Comparator.comparingInt(Table::firstSlot).thenComparingInt(Table::lastSlot))
                    .ifPresent(tables::add);
        }
    }

    private Optional<String> write(RocksDB db, List<Copy> group, String file) throws RocksDBException {
        ByteBuffer key = ByteBuffer.allocateDirect(CELL_BYTES);
        ByteBuffer value = ByteBuffer.allocateDirect(CELL_BYTES);
        boolean isOpen = false;
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter out = new SstFileWriter(environment, host.options)) {
            for (Copy copy : group) {
                try (Slice end = new Slice(RocksBin.prefix(copy.from().slot() + 1));
                        ReadOptions reading = new ReadOptions().setIterateUpperBound(end);
                        RocksIterator cells = db.newIterator(reading)) {
                    for (cells.seek(RocksBin.prefix(copy.from().slot())); cells.isValid(); cells.next()) {
                        if (cells.key(key.clear()) > CELL_BYTES || cells.value(value.clear()) > CELL_BYTES) {
                            throw new IllegalStateException("a cell is over " + CELL_BYTES + " bytes");
                        }
                        if (!isOpen) {
                            out.open(file);
                            isOpen = true;
                        }
                        out.put(key.putInt(0, copy.to().slot), value);
                    }
                    cells.status();
                }
            }
            if (isOpen) {
                out.finish();
            }
        }
        return isOpen ? Optional.of(file) : Optional.empty();
    }

    private <T> List<T> inParallel(List<Callable<T>> tasks) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (Future<T> result : host.copiers.invokeAll(tasks)) {
            results.add(result.get());
        }
        return results;
    }
}
