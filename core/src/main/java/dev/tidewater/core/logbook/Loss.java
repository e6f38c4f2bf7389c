package dev.tidewater.core.logbook;

import dev.tidewater.core.log.Sighting;
import org.jspecify.annotations.Nullable;

/// A log that has gone back, as operators see it.
///
/// @param offset one that was lost. Others before and after it may be lost too.
/// @param acceptedMs null while the loss stops bins
public record Loss(
        String topic,
        int partition,
        long offset,
        long foundMs,
        @Nullable Long acceptedMs,
        String text) {
    public static Loss of(Logbook.Found found, @Nullable Long acceptedMs) {
        Sighting lost = found.lost();
        return new Loss(
                lost.partition().topic(),
                lost.partition().index(),
                lost.landmark().offset(),
                found.wallMs(),
                acceptedMs,
                lost.lossText());
    }
}
