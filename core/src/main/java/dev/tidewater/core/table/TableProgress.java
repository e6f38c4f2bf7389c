package dev.tidewater.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.log.Landmark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// How far a table's topic has been read.
///
/// @param places one for each partition
/// @param remark the last thing that its owner had to be told, if any
/// @param topicId that of the topic which the places are in, or null to take the one that has the name now
/// @param tombstoneMs see [dev.tidewater.core.bridge.TombstoneLife#knownMs]
public record TableProgress(
        List<Place> places,
        @Nullable Remark remark,
        @Nullable String topicId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long tombstoneMs) {
    public TableProgress(List<Place> places, @Nullable Remark remark) {
        this(places, remark, null, 0);
    }

    /// The first offset that has not taken effect, and a batch that the partition was seen to hold.
    ///
    /// @param aheadTo some later changes before this offset have taken effect too, unless it is 0
    public record Place(
            long offset,
            @Nullable Landmark landmark,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long aheadTo) {
        static final Place START = new Place(0, null);

        public Place(long offset, @Nullable Landmark landmark) {
            this(offset, landmark, 0);
        }
    }

    /// Something for the status to show.
    ///
    /// @param count how many remarks it stands for
    public record Remark(String text, long atMs, long count) {
        private static final long SHOWN_MS = TimeUnit.DAYS.toMillis(1);

        boolean isShown(long presentMs) {
            return presentMs - atMs < SHOWN_MS;
        }
    }
}
