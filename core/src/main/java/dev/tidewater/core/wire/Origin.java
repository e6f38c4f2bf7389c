package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import org.jspecify.annotations.Nullable;

/// Where a forwarded record was found. As a header: a version byte, three varints and a signature.
public record Origin(LaneId lane, long offset) {
    public static final String HEADER = "tidewater.origin";

    private static final int VERSION = 1;

    /// Replaces the contents of `out` with the header for a copy of this record in lane `home`.
    public void write(ByteWriter out, Signer signer, LaneId home, Slice key, Slice value) {
        out.truncate(0);
        out.putByte(VERSION);
        out.putVarint(lane.stage());
        out.putVarint(lane.index());
        out.putVarint(offset);
        signer.sign(out, home, key, value);
    }

    /// Reads a header, or returns null if Tidewater did not write it for this record.
    public static @Nullable Origin read(Slice header, Signer signer, LaneId home, Slice key, Slice value) {
        if (!signer.verify(header, home, key, value)) {
            return null;
        }
        ByteReader in = new ByteReader().reset(header);
        if (in.getByte() != VERSION) {
            throw new IllegalStateException("a forward in lane " + home + " needs a newer Tidewater");
        }
        return new Origin(new LaneId((int) in.getVarint(), (int) in.getVarint()), in.getVarint());
    }
}
