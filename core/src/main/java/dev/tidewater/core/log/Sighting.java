package dev.tidewater.core.log;

/// A landmark of one partition. One that the partition no longer holds is the proof of a loss.
public record Sighting(Partition partition, Landmark landmark) {
    /// Says that it has been lost, in words for an operator.
    public String lossText() {
        return "%s has lost records: it has gone back behind offset %d, which had been read or acknowledged"
                .formatted(partition, landmark.offset());
    }
}
