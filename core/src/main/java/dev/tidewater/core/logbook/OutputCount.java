package dev.tidewater.core.logbook;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
/// How many of a bin's records stand in a sink's partition, after an accepted loss. A record stands if it is the last
/// one there with its incarnation, stage, bin and ordinal, and that ordinal is below the count.
///
/// @param bin as in an [dev.tidewater.core.wire.OutputPosition], as is the `incarnation`
/// @param reachedMs the bin's further output has no earlier logical time, so no earlier record will come to stand
/// @param fromOffset if the incarnation is 0, earlier records are from before a resize or a restore, and not counted
/// @param fromMs the same holds for records of its stage with earlier times
/// @param abandoned records that do not stand all the same, and whose replacements the sink may have lost

public record OutputCount(
        String topic,
        int partition,
        int incarnation,
        int stage,
        int bin,
        long count,
        long reachedMs,
        long fromOffset,
        long fromMs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Abandoned> abandoned) {
    /// The records of this generation or an earlier one, from one ordinal on and below another.
    public record Abandoned(int generation, long fromOrdinal, long toOrdinal) {}

    /// The `reachedMs` of a layout that has ended. It is the last time with a year of four digits.
    public static final long FOR_GOOD = 253_402_300_799_999L;

    /// Those of a layout that has been undone.
    public static List<OutputCount> noneOf(Layout layout) {
        List<OutputCount> counts = new ArrayList<>();
        int incarnation = layout.spec().incarnation();
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            List<Partition> sinks = stage.sinks(lane.index());
            for (int series : stage.series().inSinks().toArray()) {
                Partition sink = sinks.get(stage.series().channel(series));
                for (int bin = 0; stage.kind() != Stage.Kind.BRIDGE && bin < stage.binsPerLane(); bin++) {
                    counts.add(new OutputCount(
                            sink.topic(),
                            sink.index(),
                            incarnation,
                            stage.index(),
                            stage.strandNumber(lane.index(), bin, stage.series().strand(series)),
                            0,
                            FOR_GOOD,
                            0,
                            0,
                            List.of()));
                }
            }
        }
        return counts;
    }

    public OutputCount forGood() {
        return new OutputCount(
                topic, partition, incarnation, stage, bin, count, FOR_GOOD, fromOffset, fromMs, abandoned);
    }

    public OutputCount without(List<Abandoned> records) {
        return new OutputCount(
                topic, partition, incarnation, stage, bin, count, reachedMs, fromOffset, fromMs, records);
    }
}
