package dev.tidewater.node.job;

import dev.tidewater.api.Job;
import dev.tidewater.api.graph.Edition;
import dev.tidewater.api.graph.JobEnvironment;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import java.io.IOException;

/// What a job's code finds around it. A replay must give what was sent, so a job keeps the kind that it was created
/// with.
public enum Hosting {
    /// The same on every machine, and as in the job's tests.
    ISOLATED,
    /// For jobs of the first format: the machine's time zone and locale, the engine's classes before the jar's, and
    /// the first [Edition] of the codecs.
    EXPOSED;

    private static final JobEnvironment MACHINE = JobEnvironment.current();
    private static final ClassLoader ENGINE = Job.class.getClassLoader();

    public static Hosting of(JobSpec spec) {
        return spec.format() == Formats.FIRST ? EXPOSED : ISOLATED;
    }

    /// Sets the defaults of the whole process. Libraries note them when they are first used, so call this early.
    public void install() {
        (this == ISOLATED ? JobEnvironment.FIXED : MACHINE).install();
    }

    /// Refuses a process in which the job's results would differ from another's.
    void check() {
        if (this == ISOLATED) {
            JobEnvironment.checkCharset();
        }
    }

    ClassLoader open(JobJar jar, int rules) throws IOException {
        if (this == EXPOSED) {
            ClassLoader loader = new JarLoader(jar, ENGINE);
            Edition.FIRST.assignTo(loader);
            return loader;
        }
        FixedOrder.fixCalendarHashes();
        return new JobLoader(jar, ENGINE, rules);
    }

    /// The context class loader for the code of a jar that was opened with this one.
    ClassLoader contextOf(ClassLoader jar) {
        return this == ISOLATED ? jar : ENGINE;
    }
}
