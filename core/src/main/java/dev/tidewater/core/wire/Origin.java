package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import org.jspecify.annotations.Nullable;

/// Where a forwarded record was found. As a header: a version byte, varints and a signature.
///
/// @param lane for a bridge, its stage and the bridged topic's partition
/// @param timeMs the record's [SourceTime], or a misplaced record's own time, or 0
public record Origin(LaneId lane, long offset, long timeMs) {
    public static final String HEADER = "tidewater.origin";

    /// The version of a copy that has no time, whether a source or a bridge made it.
    public static final int UNTIMED = 1;

    /// That of a bridge's copy with a time.
    public static final int BRIDGED = 2;

    /// That of a misplaced record's copy with a time. Its original is in the same topic.
    public static final int MISPLACED = 3;

    public Origin(LaneId lane, long offset) {
        this(lane, offset, 0);
    }

    /// Replaces the contents of `out` with the header for a copy of this record in lane `home`.
    public void write(ByteWriter out, Signer signer, LaneId home, Slice key, Slice value) {
        out.truncate(0);
        int timed = lane.stage() == home.stage() ? MISPLACED : BRIDGED;
        out.putByte(timeMs == 0 ? UNTIMED : timed);
        out.putVarint(lane.stage());
        out.putVarint(lane.index());
        out.putVarint(offset);
        if (timeMs != 0) {
            out.putVarint(timeMs);
        }
        signer.sign(out, home, key, value);
    }

    /// Reads a header, or returns null if Tidewater did not write it for this record.
    public static @Nullable Origin read(Slice header, Signer signer, LaneId home, Slice key, Slice value) {
        if (!signer.verify(header, home, key, value)) {
            return null;
        }
        ByteReader in = new ByteReader().reset(header);
        int version = in.getByte();
        if (version < UNTIMED || version > MISPLACED) {
            throw new IllegalStateException("a forward in lane " + home + " needs a newer Tidewater");
        }
        return new Origin(
                new LaneId((int) in.getVarint(), (int) in.getVarint()),
                in.getVarint(),
                version == UNTIMED ? 0 : in.getVarint());
    }
}
