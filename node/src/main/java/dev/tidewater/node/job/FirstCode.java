package dev.tidewater.node.job;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// Finds the code that a job was created with, on which all of its versions build. It is the configured jar while that
/// is the same, and otherwise the store's copy. So a node may start from an image that has only a later jar.
public final class FirstCode {
    /// The store does not give the jar, which may change.
    public static final class NotAtHand extends UserError {
        NotAtHand(JobRecord job, UserError cause) {
            super(
                    ("The settings do not name the jar that the job '%s' was created with (%s). %s If the store lacks it,"
                                    + " run `tidewater create` or a coordinator once with that jar.")
                            .formatted(job.name(), job.fingerprint(), cause.getMessage()),
                    cause);
        }
    }

    private FirstCode() {}

    /// Loads it as the job's first version runs it.
    public static JobCode of(JobRecord job, Config config) {
        return of(job, config, config.find(Setting.JOB).isEmpty() ? null : new Trial(JobCode.load(config)), null);
    }

    /// The same for a caller that has loaded any configured code.
    ///
    /// @param copies a folder for the store's jar, or null for the temporary one
    public static JobCode of(JobRecord job, Config config, @Nullable Trial configured, @Nullable Path copies) {
        if (configured != null) {
            if (configured.fingerprint().equals(job.fingerprint())) {
                return configured.hosted(job);
            }
            configured.discard();
        }
        JobJar jar = job.fingerprint().equals(JobCode.BUILT_IN) ? null : fetch(job, config, copies);
        return new Trial(new JobCode.Origin(job.name(), job.fingerprint(), jar)).hosted(job);
    }

    private static JobJar fetch(JobRecord job, Config config, @Nullable Path copies) {
        byte[] jar;
        try {
            jar = new VersionFiles(job.store(config)).get(VersionFiles.nameOfFirst(job.fingerprint()));
        } catch (UserError e) {
            throw new NotAtHand(job, e);
        }
        try {
            return JobJar.copyOf(
                    new ByteArrayInputStream(jar),
                    copies == null ? Path.of(System.getProperty("java.io.tmpdir")) : copies);
        } catch (IOException e) {
            throw JobCode.cannotLoad("the store", e);
        }
    }
}
