package dev.tidewater.core.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// Offsets that no batch holds, where compaction has removed none. Their records have been lost.
///
/// @param to where the next batch begins
public record Hole(Partition partition, long from, long to) {
    /// The evidence of a loss, for each partition with a hole that is not among the accepted ones.
    public static Stream<Sighting> lossesBeyond(List<Sighting> accepted, List<Hole> holes) {
        Set<Partition> named = new HashSet<>();
        return holes.stream()
                .filter(hole -> !hole.isAmong(accepted) && named.add(hole.partition))
                .map(Hole::evidence);
    }

    public Sighting evidence() {
        return new Sighting(partition, Landmark.reached(to - 1));
    }

    public Offsets offsets() {
        return new Offsets(from, to);
    }

    /// Whether one of these accepted losses covers it. Release 0.5.0 and earlier ones recorded only an offset.
    public boolean isAmong(List<Sighting> accepted) {
        return accepted.stream()
                .filter(lost -> lost.partition().equals(partition))
                .anyMatch(lost -> lost.holes() == null
                        ? offsets().contains(lost.landmark().offset())
                        : lost.holes().stream().anyMatch(offsets()::isWithin));
    }
}
