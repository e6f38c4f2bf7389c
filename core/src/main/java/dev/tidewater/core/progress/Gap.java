package dev.tidewater.core.progress;

import dev.tidewater.core.log.Partition;
import java.util.Comparator;

/// Offsets of somebody else's topic that lack records which the job has not read.
///
/// @param to the first offset after it
public record Gap(Kind kind, int partition, long from, long to) {
    public static final Comparator<Gap> BY_PLACE =
            Comparator.comparingInt(Gap::partition).thenComparing(Gap::kind);

    /// How the records went.
    public enum Kind {
        /// The partition now starts at `to`.
        DELETED,
        /// Compaction has removed some of them, and they were old enough for that to include tombstones.
        COMPACTED,
        /// A keyed table's change is too large to be copied, so not even its key reaches the joins.
        TOO_LARGE
    }

    /// Says what has happened.
    public String text(String topic) {
        String offsets = "offsets %d to %d of %s".formatted(from, to - 1, new Partition(topic, partition));
        return switch (kind) {
            case DELETED -> offsets + " were deleted before the job had read them";
            case COMPACTED -> "compaction may have removed unread deletions from " + offsets;
            case TOO_LARGE -> offsets + " hold a change that is too large to read";
        };
    }
}
