package dev.tidewater.internal.guard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Cuts a stack trace down to one call of a job's code. The engine has several ways to make the same call, so its
/// frames would make a replay differ. The loader has a job's classes call this, and the JSON codec does.
public final class JobTraces {
    /// Stands for all that is left out, so that code which asks for its caller finds one.
    private static final StackTraceElement ENGINE =
            new StackTraceElement("engine", null, null, "Tidewater", "call", null, -1);

    private enum Owner {
        JOB,
        /// Such a frame is kept only if the job's own code has called it.
        LIBRARY,
        TIDEWATER;

        /// A job's loader has no name, and may have copies of the codecs. Only the JDK's classes are in modules.
        static Owner of(StackTraceElement frame) {
            if (frame.getModuleName() != null) {
                return LIBRARY;
            }
            if (frame.getClassLoaderName() != null || frame.getClassName().startsWith("dev.tidewater.api.")) {
                return TIDEWATER;
            }
            return FormatLibraries.have(frame.getClassName()) ? LIBRARY : JOB;
        }
    }

    private JobTraces() {}

    public static StackTraceElement @Nullable [] ownOf(StackTraceElement @Nullable [] trace) {
        // A trace from another program, which came as input, stays whole.
        if (trace == null
                || Stream.of(trace).noneMatch(frame -> frame.getClassName().startsWith("dev.tidewater."))) {
            return trace;
        }
        List<StackTraceElement> kept = new ArrayList<>();
        int ownEnd = 0;
        boolean hasEngine = false;
        for (StackTraceElement frame : trace) {
            Owner owner = Owner.of(frame);
            if (owner == Owner.JOB || (owner == Owner.LIBRARY && (!hasEngine || ownEnd > 0))) {
                kept.add(frame);
                ownEnd = owner == Owner.JOB ? kept.size() : ownEnd;
            } else if (owner == Owner.TIDEWATER) {
                hasEngine = true;
                if (ownEnd > 0) {
                    break;
                }
                kept.clear();
            }
        }
        if (!hasEngine) {
            return trace;
        }
        kept.subList(ownEnd, kept.size()).clear();
        kept.add(ENGINE);
        return kept.toArray(StackTraceElement[]::new);
    }

    /// Cuts all the traces that an exception is about to print.
    public static void cut(@Nullable Object printer) {
        if (printer instanceof Throwable exception) {
            cut(exception, Collections.newSetFromMap(new IdentityHashMap<>()));
        }
    }

    private static void cut(@Nullable Throwable exception, Set<Throwable> seen) {
        if (exception != null && seen.add(exception)) {
            exception.setStackTrace(ownOf(exception.getStackTrace()));
            cut(exception.getCause(), seen);
            for (Throwable suppressed : exception.getSuppressed()) {
                cut(suppressed, seen);
            }
        }
    }
}
