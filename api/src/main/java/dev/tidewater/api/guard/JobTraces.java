package dev.tidewater.api.guard;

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
            // A job's loader has no name, and only the JDK's classes are in modules.
            boolean isOfJdk = frame.getModuleName() != null;
            boolean isOwn = !isOfJdk && frame.getClassLoaderName() == null;
            if (isOwn || (isOfJdk && (!hasEngine || ownEnd > 0))) {
                kept.add(frame);
                ownEnd = isOwn ? kept.size() : ownEnd;
            } else if (!isOfJdk) {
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
