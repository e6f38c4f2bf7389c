package dev.tidewater.state.rocks;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.state.CheckpointStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// One checkpoint of a lane's database. In the store, each file's name starts with the checkpoint that uploaded it.
///
/// @param small RocksDB's own manifest and the file that names it
public record Manifest(List<Table> tables, Map<String, byte[]> small, Map<Integer, Bin> bins) {
    /// An SST file, with the slots of its first and last keys.
    public record Table(String name, String stored, long bytes, int level, int firstSlot, int lastSlot) {}

    public record Bin(int slot, long bytes, byte[] extra) {}

    static String folder(LaneId lane) {
        return "rocks-" + lane.stage() + "-" + lane.index();
    }

    static String name(CheckpointId id, String file) {
        return id.writer() + "_" + id.sequence() + "_" + file;
    }

    static Manifest read(CheckpointStore store, LaneId lane, CheckpointId id) throws IOException {
        return Json.read(store.get(folder(lane), name(id, "json")), Manifest.class);
    }

    /// Deletes what no checkpoint needs. A writer's next checkpoint builds on its last, so that one is kept too.
    public static void collect(CheckpointStore store, LaneId lane, Retained retained) throws IOException {
        Set<String> garbage = new HashSet<>();
        for (String name : store.list(folder(lane))) {
            String[] parts = name.split("_", 3);
            long writer = Long.parseLong(parts[0]);
            if (retained.evicted().contains(writer)
                    || Long.parseLong(parts[1]) <= retained.published().getOrDefault(writer, 0L)) {
                garbage.add(name);
            }
        }
        Set<CheckpointId> kept = new HashSet<>(retained.live().keySet());
        kept.remove(CheckpointId.ORIGIN);
        retained.published().forEach((writer, sequence) -> {
            if (!retained.evicted().contains(writer)) {
                kept.add(new CheckpointId(writer, sequence));
            }
        });
        for (CheckpointId id : kept) {
            garbage.remove(name(id, "json"));
            read(store, lane, id).tables().forEach(table -> garbage.remove(table.stored()));
        }
        for (String name : garbage) {
            store.delete(folder(lane), name);
        }
    }
}
