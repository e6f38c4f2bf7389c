package dev.tidewater.sim.log;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Outgoing;
import dev.tidewater.internal.graph.PartitionKeys;
import dev.tidewater.testkit.Signal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A record as the log holds it. Nobody changes its arrays.
///
/// @param producer the producer id that appended it, or [#OUTSIDER]
public record Stored(long offset, long timestampMs, boolean isStampedByBroker, long producer, Payload payload) {
    /// A producer that is not part of Tidewater.
    public static final long OUTSIDER = -1;

    public Stored withTimestamp(long newMs) {
        return new Stored(offset, newMs, isStampedByBroker, producer, payload);
    }

    /// With the key that a version of a job goes by, if it lies in this partition.
    public Stored keyedFor(Graph job, Partition partition) {
        if (!PartitionKeys.areGiven(job, partition.topic())) {
            return this;
        }
        byte[] key = Codecs.encode(Codecs.ints(), partition.index());
        return new Stored(
                offset, timestampMs, isStampedByBroker, producer, new Payload(key, payload.value(), payload.headers()));
    }

    /// Its own, or its original's if it is a copy.
    public Envelope envelope(boolean isCopy) {
        byte[] copied = requireNonNullElse(payload.headers().get(Envelope.HEADER), new byte[0]);
        return isCopy ? Envelope.read(copied, 0, copied.length) : Envelope.of(timestampMs, payload.allHeaders());
    }

    /// The time that it takes its lane to, if that is a source's.
    public long timeMs(Layout layout, Signer signer, LaneId lane) {
        return offset >= layout.sourceTimeFrom(lane)
                ? SourceTime.of(payload.control(signer, lane), payload.origin(signer, lane), timestampMs)
                : timestampMs;
    }

    /// What a producer sends.
    @SuppressWarnings("ArrayRecordComponent")
    public record Payload(byte @Nullable [] key, byte @Nullable [] value, Map<String, byte @Nullable []> headers) {
        /// What it says, if it is one of Tidewater's own records for the lane.
        public @Nullable Control control(Signer signer, LaneId lane) {
            return key == null && headers.containsKey(Control.HEADER)
                    ? Control.read(Slice.of(value), signer, lane)
                    : null;
        }

        /// Where it was found, if it is a copy that Tidewater made for the lane.
        public @Nullable Origin origin(Signer signer, LaneId lane) {
            return Origin.read(Slice.of(headers.get(Origin.HEADER)), signer, lane, Slice.of(key), Slice.of(value));
        }

        /// Null unless it is the copy of a misplaced record that was not made for this job and lane.
        public Signal.@Nullable ForeignCopy foreignCopy(Layout layout, Signer signer, LaneId lane) {
            Stage stage = layout.stage(lane.stage());
            Partition partition = stage.partition(lane.index());
            Leftovers.Kind kind =
                    Leftovers.kindOf(Slice.of(headers.get(Origin.HEADER)), Slice.of(key), partition, stage.lanes());
            return kind.mayBeForward() && origin(signer, lane) == null
                    ? new Signal.ForeignCopy(Leftovers.rejectedFromRules(kind, partition))
                    : null;
        }

        public Headers allHeaders() {
            Headers.Builder all = new Headers.Builder();
            headers.forEach(all::add);
            return all.build();
        }

        /// Those that a job has given its output.
        public Headers jobsHeaders() {
            return headers.size() <= 1 ? Headers.NONE : Outgoing.jobsOwn(allHeaders());
        }

        int bytes() {
            return 16 + (key == null ? 0 : key.length) + (value == null ? 0 : value.length);
        }
    }
}
