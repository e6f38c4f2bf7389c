package dev.tidewater.core.progress;

import org.jspecify.annotations.Nullable;

/// How far a ferry has followed its `ArrivalLog`.
///
/// @param offset every entry before this has been carried out
/// @param timeMs that of the last one, or 0
public record ArrivalPlace(long offset, long timeMs) {
    static @Nullable ArrivalPlace later(@Nullable ArrivalPlace one, @Nullable ArrivalPlace other) {
        return one == null || (other != null && other.offset > one.offset) ? other : one;
    }
}
