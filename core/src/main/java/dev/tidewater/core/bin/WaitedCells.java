package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/// The cells that one call has waited for the disk to read. The bin does not keep them, and a call that read each many
/// times would be rejected for its time only because they were cold.
final class WaitedCells {
    private static final long MAX_BYTES = 8 << 20;
    /// What the heap spends on a cell besides its name and value.
    private static final int CELL_BYTES = 160;

    private final Map<ByteBuffer, Optional<byte[]>> values = new HashMap<>();
    private long bytes;

    /// Where the cell that was read last lies in memory.
    int place;

    BinState.Lookup read(BinState bin, Slice name, ByteWriter into) {
        Optional<byte[]> kept = values.get(ByteBuffer.wrap(name.array(), name.offset(), name.length()));
        if (kept != null) {
            place = BinState.NOWHERE;
            kept.ifPresent(into::putBytes);
            return kept.isPresent() ? BinState.Lookup.FOUND : BinState.Lookup.ABSENT;
        }
        int at = into.length();
        BinState.Lookup lookup = bin.getNow(name, into);
        place = bin.lastPlace();
        long size = CELL_BYTES + name.length() + (long) (into.length() - at);
        if (lookup != BinState.Lookup.COLD && place == BinState.NOWHERE && bytes + size <= MAX_BYTES) {
            bytes += size;
            values.put(
                    ByteBuffer.wrap(name.toArray()),
                    lookup == BinState.Lookup.FOUND
                            ? Optional.of(Arrays.copyOfRange(into.array(), at, into.length()))
                            : Optional.empty());
        }
        return lookup;
    }
}
