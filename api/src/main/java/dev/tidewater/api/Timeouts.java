package dev.tidewater.api;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// Timers that can be moved and cancelled. See [Context#setTimeout].
///
/// A timeout is an entry and a timer. To postpone or cancel it changes only the entry, and a timer that fires too
/// early is set again. So a timeout that every event puts off holds two items, however many events there are.
public final class Timeouts {
    /// Its timers have the tags from here until [TimeToLive#LEAST_TAG]. Those of expiry lie below.
    static final long FIRST_TAG = TimeToLive.LEAST_TAG - (1L << 61);

    private static final long CANCELLED = Long.MIN_VALUE;

    /// A timer at another time than `timerMs` is left from before the timeout was brought forward.
    private record Timeout(long timerMs, long dueMs) {}

    private static final MapState<Long, Timeout> BY_TAG = new MapState<>(
            "tidewater.timeouts",
            Codecs.longs(),
            Codecs.mapped(
                    Stamped.codec(Codecs.longs()),
                    stored -> new Timeout(stored.stamp(), stored.value()),
                    timeout -> new Stamped<>(timeout.timerMs, timeout.dueMs)));

    /// A function that sets timeouts lists this among its [KeyedFunction#states]. Its keys are their tags.
    public static final MapState<Long, ?> STATE = BY_TAG;

    private Timeouts() {}

    static void set(Context<?, ?> context, long dueMs, long tag) {
        if (tag < 0 || tag >= TimeToLive.LEAST_TAG - FIRST_TAG) {
            throw new IllegalArgumentException("a timeout's tag is " + tag + ", but must be from 0 to 2^61 - 1");
        }
        Timeout before = pending(context, tag);
        if (before == null || dueMs < before.timerMs) {
            context.setTimer(dueMs, FIRST_TAG + tag);
            context.put(BY_TAG, tag, new Timeout(dueMs, dueMs));
        } else {
            context.put(BY_TAG, tag, new Timeout(before.timerMs, dueMs));
        }
    }

    static void cancel(Context<?, ?> context, long tag) {
        Timeout before = pending(context, tag);
        if (before == null) {
            context.remove(BY_TAG, tag);
        } else {
            context.put(BY_TAG, tag, new Timeout(before.timerMs, CANCELLED));
        }
    }

    static OptionalLong dueMs(Context<?, ?> context, long tag) {
        Timeout timeout = context.get(BY_TAG, tag);
        return timeout == null || timeout.dueMs <= context.timeMs()
                ? OptionalLong.empty()
                : OptionalLong.of(timeout.dueMs);
    }

    /// One whose timer is certain to fire yet. A call that was rejected leaves an entry without a timer.
    private static @Nullable Timeout pending(Context<?, ?> context, long tag) {
        Timeout timeout = context.get(BY_TAG, tag);
        return timeout == null || timeout.timerMs <= context.timeMs() ? null : timeout;
    }

    /// Takes one of a timeout's timers, and returns whether the function is to be called.
    static boolean onTimer(Context<?, ?> context, long tag) {
        Timeout timeout = context.get(BY_TAG, tag);
        if (timeout == null || timeout.timerMs != context.timeMs()) {
            return false;
        }
        if (timeout.dueMs > context.timeMs()) {
            set(context, timeout.dueMs, tag);
        } else {
            context.remove(BY_TAG, tag);
        }
        return timeout.dueMs == context.timeMs();
    }

    static IllegalArgumentException undeclared() {
        return new IllegalArgumentException("a function that uses timeouts must list Timeouts.STATE in its states()");
    }
}
