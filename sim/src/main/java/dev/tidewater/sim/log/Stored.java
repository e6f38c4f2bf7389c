package dev.tidewater.sim.log;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A record as the log holds it. Nobody changes its arrays.
///
/// @param producer the producer id that appended it, or [#OUTSIDER]
public record Stored(long offset, long timestampMs, long producer, Payload payload) {
    /// A producer that is not part of Tidewater.
    public static final long OUTSIDER = -1;

    /// What a producer sends.
    @SuppressWarnings("ArrayRecordComponent")
    public record Payload(byte @Nullable [] key, byte @Nullable [] value, Map<String, byte @Nullable []> headers) {
        /// What it says, if it is one of Tidewater's own records for the lane.
        public @Nullable Control control(Signer signer, LaneId lane) {
            return key == null && headers.containsKey(Control.HEADER)
                    ? Control.read(Slice.of(value), signer, lane)
                    : null;
        }

        int bytes() {
            return 16 + (key == null ? 0 : key.length) + (value == null ? 0 : value.length);
        }
    }
}
