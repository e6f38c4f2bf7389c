package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Where a forwarded record was found. As a header: a version byte, varints and a signature.
///
/// @param lane for a bridge, its stage and the bridged topic's partition
/// @param timeMs what its [Timing] says, or a misplaced record's own time, or 0
/// @param timing null unless it has the version [#DECLARED]
public record Origin(
        LaneId lane, long offset, long timeMs, @Nullable Timing timing) {
    public static final String HEADER = "tidewater.origin";

    /// Above so many bits, an origin's offset counts the losses after which its partition has used that offset again.
    public static final int OFFSET_BITS = 48;

    /// The version of a copy that has no time, whether a source or a bridge made it.
    public static final int UNTIMED = 1;

    /// That of a bridge's copy before the fifth format. It takes its lane to its time.
    public static final int BRIDGED = 2;

    /// That of a misplaced record's copy with a time. Its original is in the same topic.
    public static final int MISPLACED = 3;

    /// That of a bridge's copy from the fifth format on. Its [Timing] is the next byte.
    public static final int DECLARED = 4;

    /// When a bridge's copy counts, as its job has declared. The ordinals are stored.
    public enum Timing {
        /// At once. Its time is when the bridge read it, and it takes its lane there.
        ARRIVAL,
        /// At its time, which is its original's timestamp, or 0 if that is of no use. If the lane has reached that
        /// time already, it counts at once.
        OWN_OR_ARRIVAL,
        /// Likewise, but it is then rejected.
        OWN_OR_REJECTED,
        /// As [#ARRIVAL], but it waits for the lane's next millisecond, and so goes by its original's place.
        AFTER_ARRIVAL;

        private static final List<Timing> ALL = List.of(values());
    }

    public Origin(LaneId lane, long offset) {
        this(lane, offset, 0);
    }

    public Origin(LaneId lane, long offset, long timeMs) {
        this(lane, offset, timeMs, null);
    }

    /// Whether it is that of a bridge's copy which waits for its own timestamp.
    public boolean hasOwnTime() {
        return timing == Timing.OWN_OR_ARRIVAL || timing == Timing.OWN_OR_REJECTED;
    }

    /// The time that its copy waits for in a lane that has reached `laneMs`, or 0.
    public long dueMs(long laneMs) {
        if (timing == Timing.AFTER_ARRIVAL) {
            return laneMs + 1;
        }
        return hasOwnTime() ? timeMs : 0;
    }

    public boolean isRejectedIfLate() {
        return timing == Timing.OWN_OR_REJECTED;
    }

    /// Whether a header says that its copy may wait, whoever has signed it.
    public static boolean claimsToWait(Slice header) {
        return claimsTiming(header) && header.array()[header.offset() + 1] != Timing.ALL.indexOf(Timing.ARRIVAL);
    }

    /// Whether a header says that its copy has a [Timing], whoever has signed it.
    public static boolean claimsTiming(Slice header) {
        return header.length() > 1 && header.array()[header.offset()] == DECLARED;
    }

    /// Replaces the contents of `out` with the header for a copy of this record in lane `home`.
    public void write(ByteWriter out, Signer signer, LaneId home, Slice key, Slice value) {
        out.truncate(0);
        if (timing != null) {
            out.putByte(DECLARED);
            out.putByte(Timing.ALL.indexOf(timing));
        } else {
            int timed = lane.stage() == home.stage() ? MISPLACED : BRIDGED;
            out.putByte(timeMs == 0 ? UNTIMED : timed);
        }
        out.putVarint(lane.stage());
        out.putVarint(lane.index());
        out.putVarint(offset);
        if (timing != null || timeMs != 0) {
            out.putVarint(timeMs);
        }
        signer.sign(out, home, key, value);
    }

    /// The record's own offset, given that of its origin.
    public static long plainOffset(long originOffset) {
        return originOffset & ((1L << OFFSET_BITS) - 1);
    }

    /// Reads a header, or returns null if Tidewater did not write it for this record.
    public static @Nullable Origin read(Slice header, Signer signer, LaneId home, Slice key, Slice value) {
        if (!signer.verify(header, home, key, value)) {
            return null;
        }
        ByteReader in = new ByteReader().reset(header);
        int version = in.getByte();
        if (version < UNTIMED || version > DECLARED) {
            throw new IllegalStateException("a forward in lane " + home + " needs a newer Tidewater");
        }
        return readFields(version, in);
    }

    /// What a header says, whoever has signed it, or null if it is malformed.
    public static @Nullable Origin claimedBy(Slice header) {
        try {
            ByteReader in = new ByteReader().reset(header);
            return readFields(in.getByte(), in);
        } catch (IndexOutOfBoundsException _) {
            return null;
        }
    }

    /// Reads what lies between a header's version and its signature.
    public static Origin readFields(int version, ByteReader in) {
        Timing timing = version == DECLARED ? Timing.ALL.get(in.getByte()) : null;
        return new Origin(
                new LaneId((int) in.getVarint(), (int) in.getVarint()),
                in.getVarint(),
                version == UNTIMED ? 0 : in.getVarint(),
                timing);
    }
}
