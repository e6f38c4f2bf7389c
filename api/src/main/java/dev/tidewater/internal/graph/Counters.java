package dev.tidewater.internal.graph;

/// What [dev.tidewater.api.Context#count] accepts.
public final class Counters {
    private static final int LONGEST_NAME = 100;

    private Counters() {}

    public static void check(String name, long amount) {
        if (name.isEmpty() || name.length() > LONGEST_NAME) {
            throw new IllegalArgumentException("a counter's name must have 1 to " + LONGEST_NAME + " characters");
        }
        if (amount < 0) {
            throw new IllegalArgumentException("the counter '" + name + "' can only rise, but was given " + amount);
        }
    }
}
