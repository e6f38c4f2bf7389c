package dev.tidewater.core.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the leader tells workers about the store.
///
/// @param whole every lane has been checked, and no live file is known to be damaged
/// @param ageMs none of those checks began longer ago than this
/// @param damaged all such files, or another part of them each second if they are many
/// @param wholeBut the only lanes that keep it from being whole. Null if it is whole, if no lane is, if some have not
///     been checked, and from a leader of an earlier release.
public record StoreNotice(
        boolean whole,
        long ageMs,
        List<DamagedFile> damaged,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<LaneId> wholeBut) {
    public StoreNotice(boolean whole, long ageMs, List<DamagedFile> damaged) {
        this(whole, ageMs, damaged, null);
    }
}
