package dev.tidewater.core.worker.combine;

import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.guard.Guard;

/// How one version of the job adds up an exchange's values.
final class Recipe {
    final int version;
    final Combination combination;
    private final ClassLoader loader;
    private final Guard guard = Guard.ofThisThread();
    /// See [Guard#announce].
    private long call = Long.MIN_VALUE;

    Recipe(int version, Combination combination, ClassLoader loader) {
        this.version = version;
        this.combination = combination;
        this.loader = loader;
    }

    /// Calls the job's code, and returns whether that went well. What is wrong with a value is for its stage to judge.
    boolean attempt(Runnable work) {
        JobEnvironment.switchTo(loader);
        call = guard.announce();
        return guard.run(work) == null;
    }

    /// Whether the thread is in an attempt. Another thread may ask.
    boolean isInCall() {
        return guard.isIn(call);
    }
}
