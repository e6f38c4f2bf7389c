package dev.tidewater.state.transfer;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.state.disk.DiskCache;
import dev.tidewater.state.disk.LocalPieces;
import dev.tidewater.state.disk.PackWriter;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Tree;
import dev.tidewater.state.format.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps all of each bin's current checkpoint on its writer's disk, so that the `StoreRepairer` can give the
/// store back any part of it: the manifest, the extra, and the runs, even those that have since been merged
/// away. Thread-safe.
///
/// A checkpoint is kept until the second one after it begins. The one between has been published by then.
public final class KeptCheckpoints {
    private static final Logger LOG = LoggerFactory.getLogger(KeptCheckpoints.class);

    /// One bin's part of a checkpoint. The tree is held, and the extents are claimed.
    private record Backup(LaneId lane, Tree tree, List<DiskCache.Extent> extents) {}

    private final LocalPieces localPieces;
    /// Oldest first.
    private final Map<BinFiles, List<Backup>> byBin = new LinkedHashMap<>();

    public KeptCheckpoints(LocalPieces localPieces) {
        this.localPieces = localPieces;
    }

    /// Lets go of all but the latest checkpoint of a bin that has been captured again.
    synchronized void onCaptured(BinFiles bin) {
        List<Backup> backups = byBin.getOrDefault(bin, List.of());
        while (backups.size() > 1) {
            release(backups.removeFirst(), false);
        }
    }

    /// Keeps a checkpoint that the store has taken.
    ///
    /// @param extras the bytes of those that are not in the manifest, by bin
    void keep(Manifest manifest, byte[] encoded, List<Upload.Snapshot> bins, Map<Integer, byte[]> extras) {
        List<DiskCache.Extent> written = write(manifest, encoded, bins, extras);
        Iterator<DiskCache.Extent> next = written.iterator();
        List<DiskCache.Extent> shared = next.hasNext() ? List.of(next.next()) : List.of();
        for (Upload.Snapshot bin : bins) {
            List<DiskCache.Extent> extents = new ArrayList<>(shared);
            shared.forEach(localPieces.cache()::claim);
            if (extras.containsKey(bin.files().bin) && next.hasNext()) {
                extents.add(next.next());
            }
            bin.tree().hold();
            add(bin.files(), new Backup(manifest.lane(), bin.tree(), extents));
        }
        shared.forEach(extent -> localPieces.cache().release(extent, manifest.lane(), false));
    }

    /// What a closed bin had becomes spare, since its checkpoint stays current until a successor has published.
    public synchronized void onClosed(BinFiles bin) {
        Objects.requireNonNullElse(byBin.remove(bin), List.<Backup>of()).forEach(backup -> release(backup, true));
    }

    public synchronized void close() {
        List.copyOf(byBin.keySet()).forEach(this::onClosed);
    }

    /// Returns the manifest's extent and then the extras', or nothing if the disk is full: checkpoints must go on.
    private List<DiskCache.Extent> write(
            Manifest manifest, byte[] encoded, List<Upload.Snapshot> bins, Map<Integer, byte[]> extras) {
        LaneId lane = manifest.lane();
        try (PackWriter out = localPieces.cache().newPack()) {
            out.write(encoded);
            out.endRun(localPieces.idOf(lane, manifest.id()));
            for (Upload.Snapshot bin : bins) {
                int number = bin.files().bin;
                if (Objects.requireNonNull(manifest.bins().get(number)).extra() instanceof Manifest.Packed packed) {
                    out.write(Objects.requireNonNull(extras.get(number)));
                    out.endRun(localPieces.idOf(lane, packed.place()));
                }
            }
            return out.finish();
        } catch (IOException e) {
            LOG.debug("No copy of the manifest of {} is kept", manifest.id(), e);
            return List.of();
        }
    }

    private synchronized void add(BinFiles bin, Backup backup) {
        if (bin.isClosed()) {
            release(backup, true);
        } else {
            byBin.computeIfAbsent(bin, _ -> new ArrayList<>(2)).add(backup);
        }
    }

    private void release(Backup backup, boolean reusable) {
        backup.tree().unhold();
        backup.extents().forEach(extent -> localPieces.cache().release(extent, backup.lane(), reusable));
    }
}
