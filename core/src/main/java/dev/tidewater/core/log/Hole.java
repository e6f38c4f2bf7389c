package dev.tidewater.core.log;

import java.util.List;
import java.util.stream.Stream;

/// Offsets that no batch holds, in a topic that is never compacted. Their records have been lost.
///
/// @param to where the next batch begins
public record Hole(Partition partition, long from, long to) {
    /// The evidence of a loss for each hole that is not among the accepted ones. A reader may have met only the end of
    /// one, so holes with the same end count as one.
    public static Stream<Sighting> lossesBeyond(List<Sighting> accepted, List<Hole> holes) {
        return holes.stream()
                .filter(hole -> holes.stream()
                        .noneMatch(same ->
                                same.partition.equals(hole.partition) && same.to == hole.to && same.isAmong(accepted)))
                .map(hole -> new Sighting(hole.partition, Landmark.reached(hole.to - 1)));
    }

    /// Whether one of these losses is this one.
    public boolean isAmong(List<Sighting> losses) {
        return losses.stream()
                .filter(lost -> lost.partition().equals(partition))
                .mapToLong(lost -> lost.landmark().offset())
                .anyMatch(offset -> from <= offset && offset < to);
    }
}
