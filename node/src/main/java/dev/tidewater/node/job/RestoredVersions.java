package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Restoration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/// Numbers the versions that a restored job has from its start, in the order of their times. They are the upgrades
/// that it takes over, and the erasures that have come since its savepoint. Those keep their times, since the job
/// reads the keys' input from before them again.
final class RestoredVersions {
    private final VersionStore store;
    private final Queue<Erasure> erasures;
    private final Consumer<String> progress;
    private final List<JobVersion> versions = new ArrayList<>();

    /// @param erasures oldest first
    RestoredVersions(VersionStore store, List<Erasure> erasures, Consumer<String> progress) {
        this.store = store;
        this.erasures = new ArrayDeque<>(erasures);
        this.progress = progress;
    }

    /// Those that a version of this time follows.
    List<JobVersion> before(long fromMs) {
        while (!erasures.isEmpty() && erasures.element().timeMs() <= fromMs) {
            Erasure erasure = erasures.remove();
            JobVersion newest = JobVersion.newestOf(versions);
            int number = newest.number() + 1;
            versions.add(newest.as(number, erasure.timeMs())
                    .erasing(store.store(erasure.again(erasure.timeMs(), newest.erasure()), number)));
            progress.accept("Keys were erased after the savepoint, %d at %s. This job erases them at that time too."
                    .formatted(erasure.keys().size(), Instant.ofEpochMilli(erasure.timeMs())));
        }
        return List.copyOf(versions);
    }

    JobVersion addUpgrade(String id, long fromMs) {
        JobVersion newest = JobVersion.newestOf(before(fromMs));
        versions.add(new JobVersion(newest.number() + 1, id, fromMs).erasing(newest.erasure()));
        return versions.getLast();
    }

    /// The job's record with all of them.
    JobRecord addedTo(JobRecord job) {
        Restoration start = requireNonNull(job.spec().restoration());
        JobSpec awaiting =
                job.spec().restoredBy(start.with(job.spec().beginning().awaiting(before(Long.MAX_VALUE))));
        return job.with(new JobRecord.Incarnation(awaiting, job.topics()), null);
    }
}
