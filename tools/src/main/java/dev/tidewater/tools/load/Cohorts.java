package dev.tidewater.tools.load;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Sorts scores by what has happened to their bins, so that the many keys that stayed cannot hide the few that moved.
///
/// @param generations for each lane, the highest generation when the load began
/// @param watched the bins to keep apart whatever happens to them, by their numbers within the stage
public record Cohorts(List<Integer> generations, BitSet watched) {
    /// For outputs that carry no position.
    public static final Cohorts NONE = new Cohorts(List.of(), new BitSet());

    public static final String STAYED = "scores.stayed";
    public static final String MOVED = "scores.moved";
    public static final String WATCHED = "scores.watched";

    String of(int lane, @Nullable Slice header) {
        if (header == null || generations.isEmpty()) {
            return STAYED;
        }
        OutputPosition position = OutputPosition.read(header);
        if (watched.get(position.bin())) {
            return WATCHED;
        }
        return position.generation() > generations.get(lane) ? MOVED : STAYED;
    }
}
