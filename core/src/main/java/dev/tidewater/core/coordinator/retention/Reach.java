package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.logbook.Seal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// Picks the older restore points, which let a job go back as far as `ms`.
///
/// They are the first of each fifth of that time, and of each of the last two hours. All times are [Seal#ledMs].
public record Reach(long ms) {
    private static final long HOUR_MS = 3_600_000;
    private static final int PARTS = 5;

    /// The last of them has to lie beyond the reach, but none is older than this.
    public long greatestAgeMs() {
        return ms + ms / (PARTS - 1);
    }

    /// @param points oldest first
    Stream<Seal> among(List<Seal> points, long nowMs) {
        return Stream.concat(
                        firstOfEach(Math.max(1, ms / PARTS), nowMs - ms, points),
                        ms / PARTS > HOUR_MS ? firstOfEach(HOUR_MS, nowMs - HOUR_MS, points) : Stream.empty())
                .filter(point -> nowMs - point.ledMs() < greatestAgeMs());
    }

    /// Back to the newest one that is no later than `fromMs`.
    private static Stream<Seal> firstOfEach(long periodMs, long fromMs, List<Seal> points) {
        List<Seal> firsts = new ArrayList<>();
        for (Seal point : points) {
            if (firsts.isEmpty() || firsts.getLast().ledMs() / periodMs != point.ledMs() / periodMs) {
                if (point.ledMs() <= fromMs) {
                    firsts.clear();
                }
                firsts.add(point);
            }
        }
        return firsts.stream();
    }
}
