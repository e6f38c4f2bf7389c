package dev.tidewater.api.graph;

/// An aggregate's merge has thrown, or has given a total that depends on how values were ordered or grouped.
public final class BadMergeException extends IllegalStateException {
    BadMergeException(String message) {
        super(message);
    }

    BadMergeException(RuntimeException thrown) {
        super("merge threw " + thrown, thrown);
    }
}
