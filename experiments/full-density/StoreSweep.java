import java.util.List;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.state.io.SystemClock;
import java.util.TreeMap;
import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.StorePlace;
import java.io.IOException;
import java.nio.ByteBuffer;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.RunInfo;
import java.util.ArrayList;
import java.util.Set;
import java.util.Map;
import java.nio.file.Files;
import dev.tidewater.state.format.Shard;
import java.nio.file.Path;
import java.util.stream.IntStream;
import dev.tidewater.state.upkeep.Sweeper;
import java.util.HashMap;
import dev.tidewater.state.format.Manifest;
import java.util.function.Function;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.model.LaneId;
import java.util.Collection;
import dev.tidewater.core.state.CheckpointId;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.ConcurrentSkipListMap;

/// Fills a directory with the files of 6 TB, as sparse ones, and sweeps it as a leader would, with the delays of S3:
/// 30 ms a request, 100 ms for each thousand names, and 80 MB/s a connection.
///
/// Arguments: the directory, seconds, and `fill`, `each` for every lane in turn as before, or `due`.
public final class StoreSweep {
    private static final int LANES = 100;
    private static final int WORKERS = 4;
    private static final int BINS = 328;
    private static final int SHARDS = 4;
    private static final int NEWER_RUNS = 13;
    private static final int SHARED_PACKS = 100;
    /// For each worker: the current one, the one before, and two that standbys have pinned.
    private static final int CHECKPOINTS = 4;
    private static final int BASE_BYTES = 10_500_000;
    private static final int NEWER_BYTES = 60_000;
    /// What a lane's workers leave behind in five minutes.
    private static final int GARBAGE = 60;

    private static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();

    public static void main(String[] args) throws Exception {
        CheckpointStore store = CheckpointStore.open(args[0]);
        List<LaneId> lanes = IntStream.range(0, LANES).mapToObj(lane -> new LaneId(0, lane)).toList();
        for (LaneId lane : lanes) {
            Path folder = Files.createDirectories(Path.of(args[0], StoreFile.folder(lane)));
            for (int worker = 0; worker < WORKERS && args[2].equals("fill"); worker++) {
                fill(folder, lane, worker);
            }
            for (int i = 0; i < GARBAGE; i++) {
                sparse(folder, new StoreFile(new CheckpointId(0, 2), i, 1));
            }
        }
        Sweeper sweeper = new Sweeper(slowed(store), LANES, new SystemClock(), 1);
        Function<LaneId, Boolean> sweep = lane -> sweeper.sweep(lane, retained(), Set.of()).isWhole();
        long startNs = System.nanoTime();
        for (double seconds = 0; seconds < Integer.parseInt(args[1]); ) {
            Thread.sleep(15_000);
            long roundNs = System.nanoTime();
            Collection<Boolean> whole = args[2].equals("each")
                    ? lanes.stream().map(sweep).toList()
                    : sweeper.forEachDue(lanes, sweep).values();
            seconds = (System.nanoTime() - startNs) / 1e9;
            System.out.printf(
                    "%4.0f s: %d lanes in %.0f s, whole: %b; so far %s, %d s of CPU%n",
                    seconds, whole.size(), (System.nanoTime() - roundNs) / 1e9, !whole.contains(false), COUNTS,
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds());
        }
    }

    private static Retained retained() {
        Map<CheckpointId, BinSet> live = new HashMap<>();
        for (int worker = 0; worker < WORKERS; worker++) {
            for (int i = 0; i < CHECKPOINTS; i++) {
                live.put(new CheckpointId(worker, 3 + i), BinSet.range(worker * BINS, (worker + 1) * BINS));
            }
        }
        return new Retained(live, Map.of(0L, 6L), Set.of());
    }

    private static void fill(Path folder, LaneId lane, int worker) throws IOException {
        CheckpointId old = new CheckpointId(worker, 1);
        int perPack = Math.ceilDiv(BINS * SHARDS * NEWER_RUNS, SHARED_PACKS);
        List<StoreFile> packs = new ArrayList<>();
        for (int i = 0; i < SHARED_PACKS; i++) {
            packs.add(sparse(folder, new StoreFile(old, i, perPack * NEWER_BYTES)));
        }
        int files = SHARED_PACKS;
        int newer = 0;
        Map<Integer, Manifest.Entry> bins = new TreeMap<>();
        for (int bin = 0; bin < BINS; bin++) {
            List<Shard<Manifest.StoredRun>> shards = new ArrayList<>();
            for (Range range : Range.ALL.halves().stream().flatMap(half -> half.halves().stream()).toList()) {
                List<Manifest.StoredRun> runs = new ArrayList<>();
                for (int i = 0; i < NEWER_RUNS; i++, newer++) {
                    runs.add(run(range, NEWER_BYTES, packs.get(newer % SHARED_PACKS), newer / SHARED_PACKS * NEWER_BYTES));
                }
                runs.add(run(range, BASE_BYTES, sparse(folder, new StoreFile(old, files++, BASE_BYTES)), 0));
                shards.add(new Shard<>(range, runs));
            }
            bins.put(worker * BINS + bin, new Manifest.Entry(0, new Manifest.Inline(ByteBuffer.allocate(0)), shards));
        }
        for (int i = 0; i < CHECKPOINTS; i++) {
            CheckpointId id = new CheckpointId(worker, 3 + i);
            Files.write(folder.resolve(StoreFile.manifestName(id)), new Manifest(lane, id, bins).encode());
        }
    }

    private static final Map<Integer, Integer> ZEROS = new HashMap<>();

    private static Manifest.StoredRun run(Range range, int length, StoreFile file, int offset) {
        int checksum = ZEROS.computeIfAbsent(length, _ -> Checksums.of(new byte[length]));
        return new Manifest.StoredRun(
                new RunInfo(offset, range, length, checksum, length / 160, 0, length / 1_070, 0),
                new StorePlace(file, offset));
    }

    private static StoreFile sparse(Path folder, StoreFile file) throws IOException {
        try (var out = new java.io.RandomAccessFile(folder.resolve(file.name()).toFile(), "rw")) {
            out.setLength(file.length());
        }
        return file;
    }

    private static CheckpointStore slowed(CheckpointStore store) {
        return (CheckpointStore) java.lang.reflect.Proxy.newProxyInstance(
                StoreSweep.class.getClassLoader(), new Class<?>[] {CheckpointStore.class}, (_, method, args) -> {
                    Object result = method.invoke(store, args);
                    switch (method.getName()) {
                        case "requestBytes" -> result = 1 << 20;
                        case "list" -> pay("listings", Math.ceilDiv(((List<?>) result).size(), 1_000), 100, 0);
                        case "get" -> pay("manifests", 1, 30, ((byte[]) result).length);
                        case "read" -> pay("checks", 1, 30, (int) args[4]);
                        case "deleteAll" -> pay("deletions", Math.ceilDiv(((List<?>) args[1]).size(), 1_000), 100, 0);
                        default -> {}
                    }
                    return result;
                });
    }

    private static void pay(String kind, int requests, int eachMs, long bytes) throws InterruptedException {
        COUNTS.computeIfAbsent(kind, _ -> new LongAdder()).add(requests);
        COUNTS.computeIfAbsent(kind + " kB", _ -> new LongAdder()).add(bytes / 1_000);
        Thread.sleep((long) requests * eachMs + bytes / 80_000);
    }
}
