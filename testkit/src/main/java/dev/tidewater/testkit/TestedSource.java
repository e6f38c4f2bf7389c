package dev.tidewater.testkit;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.BridgeTime.OwnTimestamps;
import dev.tidewater.api.Headers;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Makes the records that one source's lane gets in a [JobTester].
///
/// @param changedMs in a keyed table, the latest time of each key's changes
record TestedSource(Lane lane, Bridging bridging, Map<ByteBuffer, Long> changedMs) {
    /// The time of the rows that a keyed table loads first, which is before any event.
    private static final long LOADED_MS = -1;

    /// A record, and what Tidewater would have signed on it.
    record Sent(Lane lane, Input input, Signal signal) {}

    /// Stands for the bridged topic's only partition.
    private static final Lane BRIDGED = new Lane(Integer.MAX_VALUE, 0);

    /// Whether a bridge that has passed over all records so far begins with this one.
    boolean beginsAt(long clockMs, long stampMs) {
        return clockMs > 0
                || switch (bridging.start()) {
                    case null -> true;
                    // A test sends what the group has yet to read.
                    case Bridging.Start.AtGroup _ -> true;
                    case Bridging.Start.AtEnd _ -> false;
                    case Bridging.Start.AtTime(Instant time) ->
                        !Instant.ofEpochMilli(stampMs).isBefore(time);
                };
    }

    Sent tick(long offset, long clockMs) {
        return new Sent(lane, Input.tick(offset, laneMs(clockMs)), Signal.NONE);
    }

    /// @param stampMs negative for none
    Sent event(
            long offset, long clockMs, long stampMs, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {
        Envelope envelope = Envelope.of(Math.max(stampMs, -1), headers);
        if (!(bridging.declaredTime() instanceof OwnTimestamps own)) {
            return new Sent(lane, Input.event(offset, clockMs, key, value).in(envelope), Signal.NONE);
        }
        boolean isHistory = clockMs == 0;
        boolean isUsable = stampMs >= 0 && (isHistory || stampMs - clockMs <= OwnTimestamps.MOST_AHEAD.toMillis());
        long ownMs = isHistory && bridging.loadsFirst() ? LOADED_MS : stampMs + bridging.delayMs();
        long timeMs = isUsable ? ownMs : Long.MIN_VALUE;
        if (bridging.isTable() && key != null) {
            long latestMs = changedMs.merge(ByteBuffer.wrap(key.clone()), timeMs, Math::max);
            envelope = new ChangePlace(0, 0, offset, latestMs).toEnvelope(stampMs);
        }
        long laneMs = isUsable && key != null && key.length > 0 ? laneMs(clockMs) : Math.max(0, laneMs(clockMs));
        return new Sent(
                lane,
                new Input(offset, laneMs, key, value, false, new Input.Origin(BRIDGED, offset)).in(envelope),
                new Signal.Bridged(timeMs, own.late() == BridgeTime.Late.REJECT));
    }

    /// A record that takes exactly the declared lateness is still in time.
    private long laneMs(long clockMs) {
        if (!(bridging.declaredTime() instanceof OwnTimestamps own)) {
            return clockMs;
        }
        return (clockMs == 0 ? LOADED_MS : clockMs + bridging.delayMs())
                - own.lateness().toMillis()
                - 1;
    }
}
