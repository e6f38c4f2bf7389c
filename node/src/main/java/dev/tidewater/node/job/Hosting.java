package dev.tidewater.node.job;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.internal.graph.FormerJson;
import dev.tidewater.internal.graph.JobEnvironment;
import java.util.Objects;

/// What a job's record says about the surroundings of its code. They are the same on every machine.
///
/// @param isOfFirstFormat see [dev.tidewater.api.Flow#graphOfFirstFormat]
/// @param hasPlainSets see [Conversion#hasPlainSets]
public record Hosting(
        JobEnvironment environment, boolean isOfFirstFormat, boolean hasPlainSets, FormerJson formerJson) {
    /// That of a new job, and of the job's tests.
    public static final Hosting USUAL = new Hosting(JobEnvironment.FIXED, false);

    /// What this process started with. Release 0.1.0 let jobs see that.
    public static final JobEnvironment MACHINE = JobEnvironment.current();

    public Hosting(JobEnvironment environment, boolean isOfFirstFormat) {
        this(environment, isOfFirstFormat, isOfFirstFormat);
    }

    public Hosting(JobEnvironment environment, boolean isOfFirstFormat, boolean hasPlainSets) {
        this(
                environment,
                isOfFirstFormat,
                hasPlainSets,
                isOfFirstFormat ? FormerJson.KEYS_AND_TOPICS : FormerJson.NONE);
    }

    /// That of a version which the operator has made under the sixth rules or later.
    Hosting afterUpgrade() {
        return new Hosting(environment, isOfFirstFormat, hasPlainSets, formerJson.afterUpgrade());
    }

    private static FormerJson formerJsonOf(JobRecord job) {
        Restoration start = job.spec().restoration();
        if (job.spec().format() < Formats.SIXTH) {
            return FormerJson.KEYS_AND_TOPICS;
        }
        return start == null ? FormerJson.NONE : Objects.requireNonNullElse(start.formerJson(), FormerJson.NONE);
    }

    static Hosting of(JobRecord job) {
        Conversion conversion = job.conversion();
        return new Hosting(
                conversion == null ? JobEnvironment.FIXED : conversion.environment(),
                job.spec().format() == Formats.FIRST || conversion != null,
                conversion != null && conversion.hasPlainSets(),
                formerJsonOf(job));
    }

    /// Sets the defaults of the whole process. Libraries note them when they are first used, so call this early.
    public void install() {
        environment.install();
    }
}
