package dev.tidewater.api;

/// An unchecked cast, for where signatures have checked the types already.
final class Erasure {
    private Erasure() {}

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    static <T> T erase(Object typed) {
        return (T) typed;
    }
}
