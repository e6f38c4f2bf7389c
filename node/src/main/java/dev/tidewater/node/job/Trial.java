package dev.tidewater.node.job;

import dev.tidewater.api.graph.Rules;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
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

    public String name() {
        return origin.name();
    }

    /// The code as a job's first version runs it.
    public JobCode hosted(JobSpec spec) {
        return hosted(Hosting.of(spec), spec.format());
    }

    /// The same for a new job, or for one of the first format.
    JobCode hosted(Hosting wanted) {
        return hosted(wanted, wanted == Hosting.EXPOSED ? Formats.FIRST : Rules.NEWEST);
    }

    private JobCode hosted(Hosting wanted, int rules) {
        wanted.check();
        if (tried != null && tried.hosting() == wanted && tried.rules() == rules) {
            return tried;
        }
        tried = null;
        wanted.install();
        return origin.load(wanted, rules);
    }
}
