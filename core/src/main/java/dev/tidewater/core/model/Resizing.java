package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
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
/// @param predecessor null if it was resized before the sixth rules
/// @param restoredMs see [JobSpec#restoredMs]
public record Resizing(
        int firstIncarnation,
        int formerLanes,
        List<JobVersion> upgrades,
        Map<Integer, List<LanePlace>> places,
        @Nullable Takeover takeover,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Predecessor predecessor,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restoredMs) {
    public Resizing(
            int firstIncarnation,
            int formerLanes,
            List<JobVersion> upgrades,
            Map<Integer, List<LanePlace>> places,
            @Nullable Takeover takeover,
            long restoredMs) {
        this(firstIncarnation, formerLanes, upgrades, places, takeover, null, restoredMs);
    }

    public static @Nullable Predecessor predecessorIn(JobSpec spec) {
        Resizing resizing = spec.resizing();
        return resizing == null ? null : resizing.predecessor;
    }

    /// The last version whose erasure a job's first state was past, or 0. A resize's savepoint is past all.
    public static int erasedBefore(JobSpec spec) {
        Resizing resizing = spec.resizing();
        return resizing == null ? 0 : JobVersion.newestOf(resizing.upgrades).erasedThrough();
    }

    /// The least of the [Formats] that the job had when it was resized.
    public int format() {
        return predecessor == null ? Formats.FIFTH : Formats.SIXTH;
    }

    /// That of the former lane which had a lane's keys. A bridge has none.
    public @Nullable LanePlace placeFor(LaneId lane) {
        List<LanePlace> former = places.get(lane.stage());
        return former == null ? null : former.get(lane.index() % former.size());
    }

    public Resizing with(Takeover agreed) {
        return new Resizing(firstIncarnation, formerLanes, upgrades, places, agreed, predecessor, restoredMs);
    }

    Resizing after(Predecessor former) {
        return new Resizing(firstIncarnation, formerLanes, upgrades, places, takeover, former, restoredMs);
    }
}
