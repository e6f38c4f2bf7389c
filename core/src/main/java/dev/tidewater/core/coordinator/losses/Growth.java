package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What partitions that were added to a source mean for a job, which has no lanes for them. It goes back to before
/// their first record and stops there, so that a restored job can read them. See `journal/bugs/lanes-2.md`.
final class Growth {
    /// A savepoint needs all lanes in one version, and those may begin it at times so far apart.
    private static final long UPGRADE_MS = 10_000;

    private Growth() {}

    /// One sighting for each source that the log shows to have grown.
    static Stream<Sighting> seenIn(Layout layout, Log log) {
        return layout.stages().stream()
                .filter(stage -> layout.hasGrown(stage, log))
                .map(stage -> Sighting.added(new Partition(stage.topic(), stage.partitions())));
    }

    /// The time at which the job is to stop, or [Long#MAX_VALUE]. No record in an added partition is or will be
    /// earlier.
    ///
    /// @param earlierMs where an earlier acceptance has had it stop, likewise
    /// @param isTooLate whether a stop at some time could find only some lanes in a version
    static long stopMs(
            List<Logbook.Found> losses,
            long earlierMs,
            List<JobVersion> upgrades,
            BiPredicate<JobVersion, Long> isTooLate,
            Remains remains) {
        long stopMs = losses.stream()
                .filter(found -> found.lost().added())
                .mapToLong(found -> Math.min(
                        found.wallMs() - AgreedClock.TOLERANCE_MS,
                        firstStampMs(found.lost().partition(), remains)))
                .reduce(earlierMs, Math::min);
        // After an acceptance the lanes have gone back, and no longer tell when they began a version.
        boolean isNew = stopMs < earlierMs;
        for (JobVersion version : upgrades.reversed()) {
            if (version.fromMs() < stopMs
                    && (stopMs - version.fromMs() < UPGRADE_MS || (isNew && isTooLate.test(version, stopMs)))) {
                stopMs = version.fromMs();
            }
        }
        return stopMs;
    }

    private static long firstStampMs(Partition first, Remains remains) {
        return IntStream.range(first.index(), remains.partitions(first.topic()))
                .mapToObj(index -> new Partition(first.topic(), index))
                .mapToLong(added -> remains.stampMs(added, remains.firstFrom(added, 0)))
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
