package dev.tidewater.tools.verify;

import dev.tidewater.api.Headers;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Compares one bin's records in one sink with the reference's.
interface BinOutput {
    /// Takes in the reference's next record.
    void expect(byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs);

    /// Takes in the sink's next record.
    void find(Emission record, int generation);

    long matched();

    /// Whether records are due that may yet come.
    boolean isWaiting();

    /// Whether the ordinals that were found are known to have a gap or a repeat, which is wrong whatever was expected.
    default boolean hasBrokenOrdinals() {
        return false;
    }

    /// The first difference, once nothing more is expected or awaited.
    ///
    /// @param beyondEnd whether a record may come from input that the reference has not been given
    Optional<Finding> judge(String where, Predicate<Emission> beyondEnd);
}
