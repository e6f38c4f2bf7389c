package dev.tidewater.core.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// The part of a table's topic that counts for all earlier times, since it was there when the job first ran.
///
/// @param rowsId the [dev.tidewater.internal.table.Rows#id] of what its records add up to
/// @param ends where it ends in each partition
/// @param topicId see [TableProgress#topicId]
public record FirstLoad(
        String rowsId,
        List<TableProgress.Place> ends,
        @Nullable String topicId) {}
