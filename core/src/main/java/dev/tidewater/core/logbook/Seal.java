package dev.tidewater.core.logbook;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import java.util.stream.Stream;

/// A cut through the job's logs. While they hold all of its landmarks, every record before its keep offsets derives
/// from input that is still there.
///
/// It goes with the checkpoints of any earlier [RestorePoint], unless a loss was accepted between the two.
///
/// @param takenMs by the leader's wall clock, for operators alone
/// @param ledMs for how long leaders had run since the first seal. Ages go by this, so no wrong clock ends a point.
/// @param ends of the sinks, the exchanges and the sources' lanes
/// @param decided each lane's latest rejection from before any partition was asked. All that led to it, and to the
///     lane's earlier ones, lies before the landmarks.
public record Seal(
        PointId id,
        long takenMs,
        long ledMs,
        List<End> ends,
        List<Sighting> landmarks,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Decided> decided)
        implements Logbook.Sealed {

    public record End(Partition partition, long offset) {}

    public record Decided(LaneId lane, InputId input) {}

    /// One that vouches for no decision.
    public Seal(PointId id, long takenMs, long ledMs, List<End> ends, List<Sighting> landmarks) {
        this(id, takenMs, ledMs, ends, landmarks, List.of());
    }

    /// The same, but whole only while these are too.
    public Seal with(Stream<Sighting> more) {
        return new Seal(
                id,
                takenMs,
                ledMs,
                ends,
                Stream.concat(landmarks.stream(), more).distinct().toList(),
                decided);
    }

    @Override
    public String name() {
        return "seal-" + id;
    }
}
