package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.AdoptedSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// How far one staged partition has been copied.
///
/// @param offset the copies of all earlier records are acknowledged
/// @param read the last staged batch that had been read, if any
/// @param ends for each of the adopted topic's partitions, an offset before which no later record has a copy that
///     counts. Keys are placed by their number. There are none until copying begins.
/// @param sent by partition, a batch that is no earlier than the last acknowledged copy
public record CopyPosition(long offset, @Nullable Landmark read, List<Long> ends, Map<Integer, Landmark> sent) {
    static final CopyPosition START = new CopyPosition(0, null, List.of(), Map.of());

    /// The position is true for as long as Kafka holds all of these.
    List<Sighting> restsOn(AdoptedSink sink, int index) {
        List<Sighting> all = new ArrayList<>();
        if (read != null || offset > 0) {
            all.add(new Sighting(sink.staged(index), Objects.requireNonNullElse(read, Landmark.reached(offset - 1))));
        }
        var targets = sink.targets(ends.size());
        sent.forEach((target, landmark) -> all.add(new Sighting(targets.get(target), landmark)));
        return all;
    }
}
