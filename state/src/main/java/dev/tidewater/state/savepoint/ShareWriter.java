package dev.tidewater.state.savepoint;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Writes one [Share] of a savepoint. It holds one data file in memory. Any number may write at once, on any machines.
public final class ShareWriter implements Item.Sink {
    /// A file ends with the item that takes it past this size. Its buffer then rarely has to grow beyond 8 MiB.
    private static final int FILE_BYTES = 8_000_000;

    private final CheckpointStore store;
    private final String name;
    private final int stage;
    private final int lane;

    private final Map<String, Integer> names = new LinkedHashMap<>();
    private final List<ShareIndex.DataFile> files = new ArrayList<>();
    private final List<BinCounts> bins = new ArrayList<>();
    private final ByteWriter file = new ByteWriter();
    private long items;
    private long bytes;

    /// Begins the [Share] with this name, stage and lane.
    public ShareWriter(CheckpointStore store, String name, int stage, int lane) {
        if (!name.matches("[\\w-]+")) {
            throw new IllegalArgumentException("a share's name may have only letters, digits, '_' and '-'");
        }
        this.store = store;
        this.name = name;
        this.stage = stage;
        this.lane = lane;
    }

    @Override
    public void accept(Item item) throws IOException {
        ItemCodec.write(item, file, this::numberOf);
        items++;
        if (file.length() >= FILE_BYTES) {
            endFile();
        }
    }

    private int numberOf(String text) {
        return names.computeIfAbsent(text, _ -> names.size());
    }

    /// Notes that the share has one of a job's bins.
    public void add(BinCounts bin) {
        bins.add(bin);
    }

    /// The size of the files so far.
    long storedBytes() {
        return bytes;
    }

    private void endFile() throws IOException {
        store.put(
                ShareIndex.folderOf(stage, lane),
                ShareIndex.dataNameOf(name, files.size()),
                out -> out.write(file.array(), 0, file.length()));
        files.add(new ShareIndex.DataFile(file.length(), Checksums.of(file.array(), 0, file.length())));
        bytes += file.length();
        file.truncate(0);
    }

    /// Returns once all of it is durable. It becomes part of the savepoint when the manifest lists the result.
    public Share finish() throws IOException {
        if (file.length() > 0) {
            endFile();
        }
        byte[] index = Json.write(new ShareIndex(List.copyOf(names.keySet()), files, bins));
        store.put(ShareIndex.folderOf(stage, lane), ShareIndex.nameOf(name), out -> out.write(index));
        return new Share(
                name,
                stage,
                lane,
                BinSet.of(bins.stream().mapToInt(BinCounts::bin)),
                items,
                bytes,
                Checksums.of(index));
    }
}
