package dev.tidewater.core.log;

import com.fasterxml.jackson.annotation.JsonInclude;
/// A landmark of one partition. One that the partition no longer holds is the proof of a loss.
///
/// @param expired whether it is a sink's record that retention removed before a takeover could read it

public record Sighting(
        Partition partition,
        Landmark landmark,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expired) {
    public Sighting(Partition partition, Landmark landmark) {
        this(partition, landmark, false);
    }

    /// Of a sink whose records before this offset are gone.
    public static Sighting expiredBefore(Partition sink, long start) {
        return new Sighting(sink, Landmark.reached(start - 1), true);
    }

    /// Says that it has been lost, in words for an operator.
    public String lossText() {
        if (expired) {
            return "%s has lost records: those through offset %d have expired, and a takeover needs them to tell what was sent"
                    .formatted(partition, landmark.offset());
        }
        return "%s has lost records: it has gone back behind offset %d, which had been read or acknowledged"
                .formatted(partition, landmark.offset());
    }
}
