package dev.tidewater.testkit;

/// Is shown all that a [Reference] remembers. Operators are given by their numbers, and states by the names of
/// their cells, also those that have been dropped. See [dev.tidewater.internal.graph.Numbering].
public interface StateVisitor {
    /// Shows an entry of a map state, or with an empty `entry` a value state.
    void onValue(int node, String state, byte[] key, byte[] entry, byte[] value);

    void onTimer(int node, byte[] key, long timeMs, long tag);
}
