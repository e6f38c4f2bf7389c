package dev.tidewater.core.restore;

import java.util.Map;
import java.util.Set;

/// What an operator says of the topics of a restore, which would otherwise be refused.
///
/// @param newInput the inputs of which the savepoint covers no record
/// @param earlyInput what becomes of a new input's records from before the savepoint's time
/// @param movesKeys whether keys may change their partitions, in the sinks that are not compacted
/// @param lostOutput the sinks that may go on without output that they have lost
/// @param wholeTables the shared tables whose new topics hold all rows, where the savepoint has none
public record Allowances(
        Set<String> newInput,
        Map<String, Early> earlyInput,
        boolean movesKeys,
        Set<String> lostOutput,
        Set<String> wholeTables) {
    public static final Allowances NONE = new Allowances(Set.of(), Map.of(), false, Set.of(), Set.of());

    public enum Early {
        /// They count at the savepoint's time, in the order of their offsets.
        COUNT,
        /// They are late, and go the way that the job has declared for that.
        LATE
    }
}
