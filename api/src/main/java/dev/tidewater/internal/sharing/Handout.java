package dev.tidewater.internal.sharing;

/// One value on its way to its readers, who take it in turn.
public interface Handout<T> {
    /// The value for the next reader.
    ///
    /// @throws IllegalArgumentException if it has been changed, and cannot be remade
    T next();

    /// Says that the last reader has returned.
    default void finish() {}
}
