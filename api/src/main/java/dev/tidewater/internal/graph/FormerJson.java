package dev.tidewater.internal.graph;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/// How much of its JSON a job from before 0.6.0 keeps as it was, though it has the sixth [Rules].
public enum FormerJson {
    NONE,

    /// All that its stored keys may rest on, for good: a missing `Optional` is null, and JSON inside a codec of the
    /// job's own is written as before.
    KEYS,

    /// Also its topics' dates, and which fields of a subclass its sinks write. The operator's next upgrade ends this.
    KEYS_AND_TOPICS;

    private static final Map<ClassLoader, FormerJson> OF_JARS = Collections.synchronizedMap(new WeakHashMap<>());

    /// Call it before any of the loader's classes runs.
    public void assignTo(ClassLoader jar) {
        if (this != NONE) {
            OF_JARS.put(jar, this);
            HiddenFields.tolerateIn(jar);
        }
    }

    /// That of the jar which is calling. It is slow, so a codec asks once, when it is made.
    public static FormerJson ofCaller() {
        return OF_JARS.isEmpty() ? NONE : Rules.ofCallingJar(OF_JARS, NONE);
    }

    public FormerJson afterUpgrade() {
        return this == NONE ? NONE : KEYS;
    }
}
