package dev.tidewater.core.model;

import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.stream.IntStream;

/// Somebody else's topic, to which a job's output is copied. Its two own topics outlast resizes and restores.
///
/// @param staged the ordinary sink that the lanes write
/// @param copyLog says how far each partition of that has been copied
/// @param partitions of those two
public record AdoptedSink(String topic, String staged, String copyLog, int partitions) {
    public Partition staged(int index) {
        return new Partition(staged, index);
    }

    public Partition copyLog(int index) {
        return new Partition(copyLog, index);
    }

    /// The first so many of the adopted topic's partitions.
    public List<Partition> targets(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Partition(topic, index))
                .toList();
    }
}
