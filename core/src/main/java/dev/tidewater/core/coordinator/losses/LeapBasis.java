package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.logbook.RestorePoint;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/// Finds what a job goes back to when its time is set back.
final class LeapBasis {
    private LeapBasis() {}

    /// Takes the newest point from before every leap. A job that leapt under an earlier release has none, but may still
    /// have all of its input.
    ///
    /// @throws CompletionException if it has neither
    static PointBasis choose(List<RestorePoint> newestFirst, List<Lane> lanes, Damage damage, Remains remains) {
        List<RestorePoint> candidates = Stream.concat(
                        newestFirst.stream().filter(point -> precedesLeaps(point, damage)),
                        JobStart.asPoint(damage.layout(), lanes).stream())
                .toList();
        try {
            return PointBasis.choose(candidates, damage, remains);
        } catch (CompletionException e) {
            if (e.getCause() != null) {
                throw e;
            }
        }
        throw new CompletionException(
                "no restore point from before the leap is left, and the job cannot be computed again from"
                        + " its start. Nothing has been changed. See `tidewater savepoint offline --help` for another way back",
                null);
    }

    static boolean precedesLeaps(RestorePoint point, Damage damage) {
        return damage.leaps()
                .mapToLong(leap -> requireNonNull(leap.ceilingMs()))
                .distinct()
                .allMatch(presentMs -> isNoLaterThan(point, presentMs));
    }

    private static boolean isNoLaterThan(RestorePoint point, long presentMs) {
        return point.footings().stream()
                .flatMap(List::stream)
                .flatMap(Footing::checkpoints)
                .allMatch(each -> each.latestMs() <= presentMs + AgreedClock.TOLERANCE_MS);
    }
}
