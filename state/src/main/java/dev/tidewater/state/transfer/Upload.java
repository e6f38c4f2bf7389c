package dev.tidewater.state.transfer;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.files.Tree;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Makes one checkpoint durable: first the runs that the store lacks and the extras, then the manifest.
public final class Upload {
    /// A captured bin, whose tree is held until the upload ends.
    ///
    /// @param isRepacked see [dev.tidewater.core.state.StateBackend.Capture]
    public record Snapshot(BinFiles files, Tree tree, Supplier<byte[]> extra, boolean isRepacked) {}

    private record Put(StoreFile file, CheckpointStore.Content content) {}

    private static final int INLINE_BYTES = 128;
    /// No more than this wait in the queue, so that other lanes' checkpoints need not wait for all of a large one.
    private static final int PARALLEL_PUTS = 4;

    private final Jobs jobs;
    private final StoreClient store;
    private final Sizes sizes;
    /// Null for a checkpoint that no later one builds on.
    private final @Nullable KeptCheckpoints kept;

    private final LaneId lane;
    private final CheckpointId id;
    private final List<Snapshot> bins;
    private final CompletableFuture<Void> done;
    private final Map<Run, StorePlace> places = new HashMap<>();
    private final List<Manifest.Extra> extras = new ArrayList<>();
    /// By bin.
    private final Map<Integer, byte[]> packedExtras = new HashMap<>();

    private final Queue<Put> puts = new ConcurrentLinkedQueue<>();
    private final AtomicInteger senders = new AtomicInteger();
    private int files;
    private volatile @Nullable DamagedCheckpointException failure;

    public Upload(
            Jobs jobs,
            StoreClient store,
            Sizes sizes,
            @Nullable KeptCheckpoints kept,
            LaneId lane,
            CheckpointId id,
            List<Snapshot> bins,
            CompletableFuture<Void> done) {
        this.jobs = jobs;
        this.store = store;
        this.sizes = sizes;
        this.kept = kept;
        this.lane = lane;
        this.id = id;
        this.bins = bins;
        this.done = done;
    }

    public void start() {
        jobs.start(Pool.TRANSFER, () -> {
            if (kept != null) {
                bins.forEach(bin -> kept.onCaptured(bin.files()));
            }
            packRuns(runsToSend());
            packExtras();
            int count = Math.clamp(puts.size(), 1, PARALLEL_PUTS);
            senders.set(count);
            for (int i = 0; i < count; i++) {
                sendNext();
            }
            return Jobs.DONE;
        });
    }

    /// The new runs, and some from files that are mostly dead, so that those files can be collected.
    private List<Run> runsToSend() {
        List<Run> send = new ArrayList<>();
        Map<StoreFile, List<Run>> byFile = new LinkedHashMap<>();
        for (Snapshot bin : bins) {
            for (Run run : bin.tree().runs()) {
                StorePlace place = run.stored();
                if (place == null || (bin.isRepacked() && place.file().length() > run.info.length())) {
                    send.add(run);
                } else {
                    byFile.computeIfAbsent(place.file(), _ -> new ArrayList<>()).add(run);
                }
            }
        }
        long allowance = sizes.packBytes() + bytesOf(send) / 2;
        for (Map.Entry<StoreFile, List<Run>> file : byFile.entrySet()) {
            List<Run> live = file.getValue();
            if (allowance > 0
                    && bytesOf(live) < file.getKey().length() / 3
                    && live.stream().allMatch(Run::isLocal)) {
                send.addAll(live);
                allowance -= bytesOf(live);
            }
        }
        return send;
    }

    private void packRuns(List<Run> runs) {
        List<Run> shared = new ArrayList<>();
        long sharedBytes = 0;
        for (Run run : runs) {
            if (sizes.standsAlone(run.info.length())) {
                addPack(List.of(run));
            } else {
                shared.add(run);
                sharedBytes += run.info.length();
                if (sharedBytes >= sizes.packBytes()) {
                    addPack(List.copyOf(shared));
                    shared.clear();
                    sharedBytes = 0;
                }
            }
        }
        if (!shared.isEmpty()) {
            addPack(shared);
        }
    }

    private void addPack(List<Run> runs) {
        StoreFile file = new StoreFile(id, files++, Math.toIntExact(bytesOf(runs)));
        int offset = 0;
        for (Run run : runs) {
            places.put(run, new StorePlace(file, offset));
            offset += run.info.length();
        }
        puts.add(new Put(file, out -> {
            byte[] buffer = Run.copyBuffer(file.length());
            for (Run run : runs) {
                run.copyTo(out, buffer);
            }
        }));
    }

    /// Extras go in the manifest or in files of their own, since they die with the checkpoint and runs do not.
    private void packExtras() {
        List<byte[]> group = new ArrayList<>();
        long packedBytes = 0;
        for (Snapshot bin : bins) {
            byte[] extra = bin.extra().get();
            group.add(extra);
            packedBytes += extra.length > INLINE_BYTES ? extra.length : 0;
            if (packedBytes >= sizes.packBytes()) {
                addExtras(group, packedBytes);
                group.clear();
                packedBytes = 0;
            }
        }
        addExtras(group, packedBytes);
    }

    private void addExtras(List<byte[]> group, long packedBytes) {
        StoreFile file = new StoreFile(id, files++, Math.toIntExact(packedBytes));
        boolean allInline = sizes.fitsInManifest(packedBytes);
        List<byte[]> packed = new ArrayList<>();
        int offset = 0;
        for (byte[] extra : group) {
            if (allInline || extra.length <= INLINE_BYTES) {
                extras.add(new Manifest.Inline(ByteBuffer.wrap(extra)));
            } else {
                packedExtras.put(bins.get(extras.size()).files().bin, extra);
                extras.add(new Manifest.Packed(new StorePlace(file, offset), extra.length, Checksums.of(extra)));
                packed.add(extra);
                offset += extra.length;
            }
        }
        if (!packed.isEmpty()) {
            puts.add(new Put(file, out -> {
                for (byte[] extra : packed) {
                    out.write(extra);
                }
            }));
        }
    }

    /// Sends files until none is left. The last sender to finish goes on to the manifest.
    private void sendNext() {
        Put put = failure == null ? puts.poll() : null;
        if (put != null) {
            jobs.start(StoreUse.CHECKPOINT, put.file().length(), () -> {
                try {
                    store.put(lane, put.file().name(), put.content());
                } catch (DamagedCheckpointException e) {
                    failure = e;
                }
                sendNext();
                return Jobs.DONE;
            });
        } else if (senders.decrementAndGet() == 0) {
            Manifest manifest = manifest();
            byte[] encoded = manifest.encode();
            jobs.start(StoreUse.CHECKPOINT, encoded.length, () -> putManifest(manifest, encoded));
        }
    }

    private long putManifest(Manifest manifest, byte[] encoded) throws IOException {
        // A checkpoint that is known to name bad bytes must not displace a good one.
        for (Snapshot bin : bins) {
            String damage = bin.files().damage();
            if (damage != null) {
                failure = new DamagedCheckpointException(damage, null);
            }
        }
        DamagedCheckpointException failed = failure;
        if (failed == null) {
            store.put(lane, StoreFile.manifestName(id), out -> out.write(encoded));
            if (kept != null) {
                places.forEach(Run::onStored);
                kept.keep(manifest, encoded, bins, packedExtras);
            }
        }
        bins.forEach(bin -> bin.tree().unhold());
        jobs.post(failed == null ? () -> done.complete(null) : () -> done.completeExceptionally(failed));
        return Jobs.DONE;
    }

    private Manifest manifest() {
        Map<Integer, Manifest.Entry> entries = new LinkedHashMap<>();
        for (int i = 0; i < bins.size(); i++) {
            Snapshot bin = bins.get(i);
            List<Shard<Manifest.StoredRun>> shards = bin.tree().shards().stream()
                    .map(shard -> shard.map(this::stored))
                    .toList();
            entries.put(bin.files().bin, new Manifest.Entry(bin.files().seed, extras.get(i), shards));
        }
        return new Manifest(lane, id, entries);
    }

    private Manifest.StoredRun stored(Run run) {
        StorePlace place = places.get(run);
        return new Manifest.StoredRun(run.info, place != null ? place : requireNonNull(run.stored()));
    }

    private static long bytesOf(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.info.length()).sum();
    }
}
