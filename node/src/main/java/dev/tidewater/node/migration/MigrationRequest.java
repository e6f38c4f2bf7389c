package dev.tidewater.node.migration;

import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.OldJob;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What an operator asks of `tidewater migrate`.
///
/// @param mendedJar code to take the place of the newest version's, or null
/// @param converted the classes that may be converted although the job could rest on how they were kept
/// @param acceptsChanges whether the replay may give other values than were sent
/// @param mayRepeatRejects whether a bridge's rejects that cannot be counted are sent again
/// @param environment that of the job's workers; asked only for a job that Tidewater 0.1.0 created
public record MigrationRequest(
        boolean isDryRun,
        @Nullable Path mendedJar,
        Set<String> converted,
        boolean acceptsChanges,
        boolean mayRepeatRejects,
        Supplier<JobEnvironment> environment) {
    /// The mended jar, if the job's nodes now have to start with it.
    public Optional<Path> firstCodeOf(JobRecord job, Config config) {
        return Optional.ofNullable(mendedJar)
                .filter(jar ->
                        !isDryRun && OldJob.load(config, jar).fingerprint().equals(job.fingerprint()));
    }
}
