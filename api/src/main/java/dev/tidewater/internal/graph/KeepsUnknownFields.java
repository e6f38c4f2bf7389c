package dev.tidewater.internal.graph;

/// A codec whose values keep the fields that it does not know, so that a later version finds them in state.
public interface KeepsUnknownFields {
    /// A codec around another does so only if that one does.
    default boolean keepsUnknownFields() {
        return true;
    }
}
