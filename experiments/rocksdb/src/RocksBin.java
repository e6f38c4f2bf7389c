package dev.tidewater.state.rocks;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// The keys of a lane's database that start with one slot number. Each copy of a bin gets a fresh slot.
final class RocksBin implements BinState {
    final int slot;
    /// As of the last checkpoint or restore.
    volatile long sizeBytes;

    private final LaneDatabase database;

    RocksBin(LaneDatabase database, int slot) {
        this.database = database;
        this.slot = slot;
    }

    static byte[] prefix(int slot) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(slot).array();
    }

    /// A miss reads the disk on the caller's thread, which the interface forbids. While the files are in the page
    /// cache, that is the cheapest way for RocksDB.
    @Override
    public Lookup get(Slice cell, ByteWriter into) {
        return database.get(slot, cell, into) ? Lookup.FOUND : Lookup.ABSENT;
    }

    @Override
    public void put(Slice cell, Slice value) {
        database.put(slot, cell, value);
    }

    @Override
    public void remove(Slice cell) {
        database.put(slot, cell, null);
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }

    @Override
    public long missingBytes() {
        return 0;
    }

    @Override
    public boolean isWarm() {
        return true;
    }

    @Override
    public @Nullable String damage() {
        return null;
    }

    @Override
    public void close() {
        database.drop(slot);
    }
}
