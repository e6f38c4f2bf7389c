package dev.tidewater.testkit;

import dev.tidewater.internal.graph.JobEnvironment;
import java.util.function.Supplier;

/// Gives a job under test the time zone and locale that it has on workers, and leaves the test its own. They belong to
/// the whole process, and tests may run side by side, so the last call to end puts them back.
final class FixedDefaults {
    private static int calls;
    private static JobEnvironment outside = JobEnvironment.FIXED;

    private FixedDefaults() {}

    static <T> T during(Supplier<T> call) {
        enter();
        try {
            return call.get();
        } finally {
            leave();
        }
    }

    private static synchronized void enter() {
        JobEnvironment.checkCharset();
        if (calls++ == 0) {
            outside = JobEnvironment.current();
            JobEnvironment.FIXED.install();
        }
    }

    private static synchronized void leave() {
        if (--calls == 0) {
            outside.install();
        }
    }
}
