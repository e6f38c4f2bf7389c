package dev.tidewater.node.job;

import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Rules;
import org.jspecify.annotations.Nullable;

/// Code that was loaded to learn the job's name, before it is known how the job is hosted. If it has to be loaded
/// again, the first load is let go before, so the heap need not hold the job's static data twice. Keep no other
/// reference to it.
public final class Trial {
    private final JobCode.Origin origin;
    private @Nullable JobCode tried;

    public Trial(JobCode code) {
        origin = code.origin();
        tried = code;
    }

    Trial(JobCode.Origin origin) {
        this.origin = origin;
    }

    String fingerprint() {
        return origin.fingerprint();
    }

    /// Lets the first load go, before other code is loaded in its place.
    void discard() {
        tried = null;
    }

    public String name() {
        return origin.name();
    }

    /// The code as a job's first version runs it.
    public JobCode hosted(JobRecord job) {
        return hosted(Hosting.of(job), job.spec().format());
    }

    JobCode ofNewJob() {
        return hosted(Hosting.USUAL, Rules.NEWEST);
    }

    JobCode hosted(Hosting wanted, int rules) {
        JobEnvironment.checkCharset();
        if (tried != null && tried.hosting().equals(wanted) && tried.rules() == rules) {
            return tried;
        }
        tried = null;
        wanted.install();
        return origin.load(wanted, rules);
    }
}
