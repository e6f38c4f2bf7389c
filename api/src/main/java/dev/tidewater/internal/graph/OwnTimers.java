package dev.tidewater.internal.graph;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;

/// A built-in operator with timers that call none of the job's functions, except through what they emit.
///
/// The engine may rehearse such a timer before its key's earlier ones, to fetch its cells. What it emits is dropped
/// then, so the job's code meets nothing that is out of order.
public interface OwnTimers {
    /// Whether the timer with this tag is one of those.
    default boolean isOwnTimer(long tag) {
        return true;
    }

    /// Whether any of its timers can emit a value.
    default boolean emitsOnTimers() {
        return true;
    }

    /// The time of a timer once a leap is undone. It may be too early for one that would set itself again.
    default long timerWithout(Leap leap, long timeMs, long tag) {
        return leap.dueMs(timeMs);
    }

    /// A state's stored value once a leap is undone.
    default byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        return value;
    }

    /// See [FixedWindows#sharesValues].
    default boolean sharesValues() {
        return false;
    }

    /// Whether what it emits comes from a function of the job's own.
    default boolean wrapsJobsFunction() {
        return false;
    }

    /// Whether any timer of a function, built in or not, can emit a value.
    static boolean emitsOnTimers(KeyedFunction<?, ?, ?> function) {
        return function instanceof OwnTimers own ? own.emitsOnTimers() : hasOnTimer(function);
    }

    /// Whether a function's class has an `onTimer` of its own.
    static boolean hasOnTimer(KeyedFunction<?, ?, ?> function) {
        try {
            return !function.getClass()
                    .getMethod("onTimer", long.class, Context.class)
                    .getDeclaringClass()
                    .equals(KeyedFunction.class);
        } catch (NoSuchMethodException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
