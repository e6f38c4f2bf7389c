package dev.tidewater.state.restore;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration.FirstState;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.translation.BinAssembler;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Divides items of state among the bins of a layout, and writes those to a store as each lane's first checkpoint. It
/// needs no Kafka. Its heap does not grow with the state, but its scratch folder needs room for its part of one stage.
///
/// Each of any number of machines writes one [Part]. Whoever knows what all of them returned then calls [#join].
///
/// @param dropped what to leave out; see [Item#isAmong]
public record Division(Layout layout, CheckpointStore store, Set<String> dropped, Means means) {
    /// So many merges can run side by side, at least.
    private static final int GROUPS = 64;

    /// A file's name has at most 18 digits for it.
    private static final long SEQUENCES = 1_000_000_000_000_000_000L;

    /// What a division may use.
    ///
    /// @param bufferBytes how many bytes of cells each thread sorts at a time
    public record Means(Path scratch, int threads, int bufferBytes, Sizes sizes, Random random) {
        /// With the largest cell, the buffer's array does not have to double beyond 32 MiB.
        private static final int BUFFER_BYTES = 24 << 20;

        private static final long HEAP_BYTES_PER_THREAD = 128 << 20;
        private static final int MOST_THREADS = 8;

        /// What this process can afford.
        public static Means ofProcess(Path scratch) {
            Runtime java = Runtime.getRuntime();
            int threads = Math.clamp(
                    java.maxMemory() / HEAP_BYTES_PER_THREAD, 1, Math.min(java.availableProcessors(), MOST_THREADS));
            return new Means(scratch, threads, BUFFER_BYTES, Sizes.DEFAULT, new SecureRandom());
        }
    }

    /// One of `count` ranges of key hashes. Bins are such ranges in any layout, so a part needs only some shares.
    public record Part(int index, int count) {
        public static final Part ALL = new Part(0, 1);

        boolean has(Stage stage, int binNumber) {
            long rank = (long) (binNumber % stage.binsPerLane()) * stage.lanes() + binNumber / stage.binsPerLane();
            return rank * count / ((long) stage.lanes() * stage.binsPerLane()) == index;
        }

        private boolean needs(Stage stage, SavedStage saved, Share share) {
            long bins = stage.binsPerLane();
            int[] lanes = IntStream.range(0, stage.lanes())
                    .filter(lane -> saved.mayFeed(share, lane, stage.lanes()))
                    .toArray();
            return share.bins().isEmpty()
                    || share.bins().stream()
                            .flatMap(old -> IntStream.range((int) (old * bins / saved.binsPerLane()), (int)
                                    Math.ceilDiv((old + 1) * bins, saved.binsPerLane())))
                            .anyMatch(bin ->
                                    IntStream.of(lanes).anyMatch(lane -> has(stage, stage.binNumber(lane, bin))));
        }
    }

    private interface Task {
        void run() throws IOException;
    }

    /// Writes a part of every lane's bins. Each call gives its files other names, so
    /// an attempt that was cut short, or that still runs, does no harm.
    public FirstState write(Savepoint savepoint, Part part) throws IOException {
        Map<Integer, Long> waitingMs = new TreeMap<>();
        CheckpointId id = newId();
        for (Stage stage : layout.stages()) {
            if (stage.kind() != Stage.Kind.BRIDGE) {
                List<Share> shares = savepoint.job().stageFor(layout, stage).stream()
                        .flatMap(saved -> saved.shares().stream().filter(share -> part.needs(stage, saved, share)))
                        .toList();
                List<Item.Source> files = new ArrayList<>();
                for (Share share : shares) {
                    files.addAll(savepoint.filesOf(share));
                }
                BinAssembler assembler = new BinAssembler(layout, stage, dropped);
                Resizing resized = layout.spec().resizing();
                if (resized != null) {
                    for (Share share : savepoint.job().stage(stage.index()).shares()) {
                        savepoint
                                .counts(share)
                                .forEach(bin -> assembler.inherit(share.lane(), resized.formerLanes(), bin));
                    }
                }
                write(stage, assembler, new ConcurrentLinkedQueue<>(files), part, id);
                if (assembler.waitingThroughMs() >= 0) {
                    waitingMs.put(stage.index(), assembler.waitingThroughMs());
                }
            }
        }
        return new FirstState(id.sequence(), waitingMs);
    }

    private void write(Stage stage, BinAssembler assembler, Queue<Item.Source> sources, Part part, CheckpointId id)
            throws IOException {
        int width = Math.ceilDiv(stage.binsPerLane(), Math.ceilDiv(GROUPS * part.count(), stage.lanes()));
        IntUnaryOperator groupOf = bin -> bin - bin % stage.binsPerLane() % width;
        int count = stage.lanes() * stage.binsPerLane();
        long seed = means.random().nextLong();
        SortedMap<Integer, Manifest.Entry> entries = new ConcurrentSkipListMap<>();
        try (CellSorter sorter = new CellSorter(means.scratch(), means.bufferBytes(), seed, count, groupOf)) {
            drain(sources, () -> {
                CellSorter.Intake cells = sorter.intake();
                BinAssembler.Intake items =
                        assembler.intake(bin -> part.has(stage, bin), means.bufferBytes() / 2, cells::put);
                for (Item.Source source; (source = sources.poll()) != null; ) {
                    source.showTo(items);
                }
                items.flush();
                cells.flush();
            });
            Queue<List<Integer>> groups = new ConcurrentLinkedQueue<>(IntStream.range(0, count)
                    .filter(bin -> part.has(stage, bin))
                    .boxed()
                    .collect(Collectors.groupingBy(groupOf::applyAsInt))
                    .values());
            AtomicInteger fileNumbers = new AtomicInteger();
            drain(groups, () -> {
                for (List<Integer> bins; (bins = groups.poll()) != null; ) {
                    LaneId lane = new LaneId(stage.index(), bins.getFirst() / stage.binsPerLane());
                    BinPacker packer = new BinPacker(
                            store, lane, id, means.sizes(), fileNumbers, means.random()::nextLong, sorter::bytesOf);
                    sorter.merge(groupOf.applyAsInt(bins.getFirst()), packer);
                    packer.finish();
                    bins.forEach(bin -> entries.put(
                            bin,
                            new Manifest.Entry(
                                    seed,
                                    new Manifest.Inline(ByteBuffer.wrap(assembler.extraOf(bin))),
                                    packer.shardsOf(bin))));
                }
            });
        }
        for (int lane = 0; lane < stage.lanes(); lane++) {
            Map<Integer, Manifest.Entry> own = new TreeMap<>();
            entries.subMap(stage.binNumber(lane, 0), stage.binNumber(lane + 1, 0))
                    .forEach((bin, entry) -> own.put(bin % stage.binsPerLane(), entry));
            put(new Manifest(new LaneId(stage.index(), lane), id, own));
        }
    }

    /// Has every thread run a task that empties a queue. The first failure ends them all.
    private void drain(Queue<?> work, Task task) throws IOException {
        Callable<Boolean> worker = () -> {
            try {
                task.run();
                return true;
            } finally {
                work.clear();
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(means.threads())) {
            for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(means.threads(), worker))) {
                done.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e.getMessage(), e);
            }
        }
    }

    /// Makes one checkpoint of each lane from all parts.
    public FirstState join(List<FirstState> parts) throws IOException {
        CheckpointId id = newId();
        for (LaneId lane : lanesWithState(layout)) {
            Map<Integer, Manifest.Entry> bins = new TreeMap<>();
            for (FirstState part : parts) {
                bins.putAll(StoreClient.readManifest(store, lane, idOf(part.checkpoint()))
                        .bins());
            }
            if (bins.size() != layout.stage(lane.stage()).binsPerLane()) {
                throw new IllegalStateException("the parts of the restore lack bins of lane " + lane);
            }
            put(new Manifest(lane, id, bins));
        }
        return new FirstState(
                id.sequence(),
                parts.stream()
                        .flatMap(part -> part.waitingThroughMs().entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }

    private static List<LaneId> lanesWithState(Layout layout) {
        return layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE)
                .toList();
    }

    private void put(Manifest manifest) throws IOException {
        byte[] bytes = manifest.encode();
        store.put(StoreFile.folder(manifest.lane()), StoreFile.manifestName(manifest.id()), out -> out.write(bytes));
    }

    private CheckpointId newId() {
        return idOf(means.random().nextLong(1, SEQUENCES));
    }

    private static CheckpointId idOf(long sequence) {
        return new CheckpointId(CheckpointId.SEED_WRITER, sequence);
    }
}
