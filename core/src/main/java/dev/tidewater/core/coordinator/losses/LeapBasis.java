package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.logbook.RestorePoint;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/// Finds what a job goes back to when its time is set back.
final class LeapBasis {
    private LeapBasis() {}

    /// Takes the newest point from before every leap. A job that leapt under an earlier release has none, but may still
    /// have all of its input. A point from about the leap's end comes last, since the tables' changes have to count
    /// before that end.
    ///
    /// @throws CompletionException if it has neither
    static PointBasis choose(List<RestorePoint> newestFirst, List<Lane> lanes, Damage damage, Remains remains) {
        Optional<LeapTrace> trace = LeapTrace.find(damage, remains);
        List<RestorePoint> candidates = Stream.concat(
                        newestFirst.stream().filter(point -> precedesLeaps(point, damage)),
                        JobStart.asPoint(damage.layout(), lanes).stream())
                .sorted(Comparator.comparing(
                        point -> trace.isPresent() && !trace.get().spares(Math.max(point.takenMs(), latestMs(point)))))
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
                .allMatch(presentMs -> latestMs(point) <= presentMs + AgreedClock.TOLERANCE_MS);
    }

    private static long latestMs(RestorePoint point) {
        return point.footings().stream()
                .flatMap(List::stream)
                .flatMap(Footing::checkpoints)
                .mapToLong(Checkpoint::latestMs)
                .max()
                .orElse(0);
    }
}
