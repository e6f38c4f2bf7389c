package dev.tidewater.internal.graph;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/// Numbers the rules by which the engine, the built-in operators and the codecs compute. Each version of a job has one
/// number. A job begins with that of the release which created it, and gets a later one only with a new version, so a
/// replay gives what was sent.
public final class Rules {
    /// Those of Tidewater 0.1.0. Releases 0.2.0 and 0.3.0 have the numbers 2 and 3.
    public static final int FIRST = 1;

    /// Those of Tidewater 0.4.0.
    public static final int FOURTH = 4;

    /// Those of Tidewater 0.5.0.
    public static final int FIFTH = 5;

    /// Those of Tidewater 0.6.0.
    public static final int SIXTH = 6;

    /// Those of Tidewater 0.7.0.
    public static final int SEVENTH = 7;

    public static final int NEWEST = SEVENTH;

    private static final ScopedValue<Integer> DEFINING = ScopedValue.newInstance();
    private static final Map<ClassLoader, Integer> OF_JARS = Collections.synchronizedMap(new WeakHashMap<>());
    private static final StackWalker CALLERS = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private Rules() {}

    /// Runs code that defines a version of a job which has these rules.
    public static <T> T during(int rules, Supplier<T> definition) {
        return ScopedValue.where(DEFINING, rules).call(definition::get);
    }

    /// Gives rules to a new loader's classes, whose static fields may make codecs at any time. Call it before any runs.
    public static void assign(int rules, ClassLoader jar) {
        OF_JARS.put(jar, rules);
    }

    /// The rules of the version that is being defined, or else whose jar is calling, or else the newest. It is slow, so
    /// an operator or a codec asks once, when it is made.
    public static int ofCaller() {
        return DEFINING.isBound() ? DEFINING.get() : ofCallingJar(OF_JARS, NEWEST);
    }

    static <T> T ofCallingJar(Map<ClassLoader, T> byJar, T otherwise) {
        return CALLERS.walk(frames -> frames.map(
                        frame -> byJar.get(frame.getDeclaringClass().getClassLoader()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(otherwise));
    }
}
