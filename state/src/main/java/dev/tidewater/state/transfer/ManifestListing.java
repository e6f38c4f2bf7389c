package dev.tidewater.state.transfer;

import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.format.StorePlace;
import java.util.HashMap;
import java.util.Map;

/// A manifest as a [dev.tidewater.core.state.Listing]. Making it takes a look at every run, so that is for a
/// background thread.
public final class ManifestListing {
    private record Bin(Map<RunInfo, StorePlace> places, long lastingBytes) {}

    private static final Bin NONE = new Bin(Map.of(), 0);

    private final CheckpointId id;
    private final CheckpointId earlier;
    private final Map<Integer, Bin> bins = new HashMap<>();

    /// With less than a pack of lasting runs, uploading all of them is one request, and no bin lacks any that matter.
    private final boolean isSmall;

    public ManifestListing(Manifest manifest, CheckpointId earlier, Sizes sizes) {
        this.id = manifest.id();
        this.earlier = earlier;
        manifest.bins().forEach((number, entry) -> bins.put(number, binOf(entry)));
        isSmall = bins.values().stream().mapToLong(Bin::lastingBytes).sum() < sizes.packBytes();
    }

    private Bin binOf(Manifest.Entry entry) {
        Map<RunInfo, StorePlace> places = new HashMap<>();
        entry.shards().forEach(shard -> shard.runs().forEach(run -> places.put(run.info(), run.place())));
        return new Bin(
                places,
                places.entrySet().stream()
                        .mapToLong(run -> lastingBytes(run.getKey(), run.getValue()))
                        .sum());
    }

    private long lastingBytes(RunInfo run, StorePlace place) {
        return id.hadBy(earlier, place.file().writtenFor()) ? run.length() : 0;
    }

    public long rebase(int number, BinFiles files) {
        Bin bin = bins.getOrDefault(number, NONE);
        long lackedBytes = bin.lastingBytes();
        for (Run run : files.tree().runs()) {
            StorePlace place = bin.places().get(run.info);
            if (place != null) {
                run.onStored(place);
                lackedBytes -= lastingBytes(run.info, place);
            }
        }
        return isSmall ? 0 : lackedBytes;
    }
}
