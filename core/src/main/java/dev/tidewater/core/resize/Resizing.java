package dev.tidewater.core.resize;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.LanePlace;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a resized job has to know of its earlier layouts.
///
/// @param firstIncarnation the one before any resize. The bridged sources and the table log keep its names.
/// @param formerLanes how many lanes each source had before the last resize
/// @param upgrades the job's versions until then
/// @param places by stage, where the savepoint's time fell in each former lane
/// @param takeover null while the job only follows
public record Resizing(
        int firstIncarnation,
        int formerLanes,
        List<JobVersion> upgrades,
        Map<Integer, List<LanePlace>> places,
        @Nullable Takeover takeover) {

    /// That of the former lane which had a lane's keys. A bridge has none.
    public @Nullable LanePlace placeFor(LaneId lane) {
        List<LanePlace> former = places.get(lane.stage());
        return former == null ? null : former.get(lane.index() % former.size());
    }

    public Resizing with(Takeover agreed) {
        return new Resizing(firstIncarnation, formerLanes, upgrades, places, agreed);
    }
}
