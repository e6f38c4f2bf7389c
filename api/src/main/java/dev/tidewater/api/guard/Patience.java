package dev.tidewater.api.guard;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/// Halves the time that is allowed in a method whenever a call is stopped there. However many inputs loop in one place,
/// they then cost twice the usual limit in all, and the least limit each.
final class Patience {
    /// After so long with no stop in a method, it has the usual limit again.
    static final Duration MEMORY = Duration.ofMinutes(5);

    /// A hang costs a process, so its limit stays above a second.
    private static final int MOST_HANG_HALVINGS = 2;

    private static final Pattern ENGINE = Pattern.compile("dev\\.tidewater\\.(api|core|state|testkit)\\.");

    private record Stop(long limitNs, long atNs) {}

    private final Map<String, Stop> stops = new ConcurrentHashMap<>();

    long limitNs(StackTraceElement[] stack, Limits limits, long nowNs) {
        stops.values().removeIf(stop -> nowNs - stop.atNs() > MEMORY.toNanos());
        Stop last = stops.get(methodOf(stack));
        long mostNs = limits.time().toNanos();
        return last == null
                ? mostNs
                : Math.clamp(last.limitNs() / 2, limits.leastTime().toNanos(), mostNs);
    }

    void onStopped(StackTraceElement[] stack, long limitNs, long nowNs) {
        stops.put(methodOf(stack), new Stop(limitNs, nowNs));
    }

    /// Takes in that so many calls have lately hung in a method, in other processes.
    void onHung(String method, int times, long nowNs) {
        stops.put(method, new Stop(Limits.USUAL.time().toNanos() >> Math.min(times - 1, MOST_HANG_HALVINGS), nowNs));
    }

    /// The innermost one that is neither Java's nor the engine's.
    static String methodOf(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getModuleName() == null
                    && !ENGINE.matcher(frame.getClassName()).lookingAt()) {
                return frame.getClassName() + "." + frame.getMethodName();
            }
        }
        return "";
    }
}
