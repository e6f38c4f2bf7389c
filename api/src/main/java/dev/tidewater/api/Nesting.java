package dev.tidewater.api;

/// Limits how deep the ready-made codecs follow a value, so that no outcome depends on how much stack a thread has
/// left.
public final class Nesting {
    /// The most objects, lists and maps that may lie inside each other. Protobuf's own limit is 100.
    public static final int LIMIT = 200;

    private Nesting() {}

    /// The depth inside an object, list or map that is at `depth`. A whole value is at 0.
    ///
    /// @throws IllegalArgumentException beyond the limit
    public static int inside(int depth) {
        if (depth >= LIMIT) {
            throw tooDeep(LIMIT);
        }
        return depth + 1;
    }

    public static IllegalArgumentException tooDeep(int limit) {
        return new IllegalArgumentException("the value is nested more than " + limit + " deep, or contains itself");
    }
}
