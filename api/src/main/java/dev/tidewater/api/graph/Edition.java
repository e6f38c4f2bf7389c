package dev.tidewater.api.graph;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/// The rules by which a job's codecs and built-in operators read and write. A job keeps those of the release that
/// created it, since its stored state and the replay of its input rest on them.
///
/// Jobs make codecs in static fields, where no job is at hand. So the edition goes with the class loader of a job's
/// jar.
public enum Edition {
    /// That of Tidewater 0.1.0.
    FIRST,
    CURRENT;

    private static final Set<ClassLoader> FIRST_LOADERS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private static final StackWalker CALLERS = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /// Gives this edition to a new loader's classes. Call it before any of them runs.
    public void assignTo(ClassLoader loader) {
        if (this == FIRST) {
            FIRST_LOADERS.add(loader);
        }
    }

    /// The edition of the job whose code is calling.
    public static Edition ofCaller() {
        boolean first = !FIRST_LOADERS.isEmpty()
                && CALLERS.walk(frames -> frames.anyMatch(frame ->
                        FIRST_LOADERS.contains(frame.getDeclaringClass().getClassLoader())));
        return first ? FIRST : CURRENT;
    }
}
