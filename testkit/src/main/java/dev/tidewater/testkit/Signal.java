package dev.tidewater.testkit;

/// What Tidewater has signed on a record of a source, as far as it concerns its time.
public sealed interface Signal {
    Signal NONE = new None();

    record None() implements Signal {}

    /// The record is the copy of a misplaced one that had this time.
    record Dated(long timeMs) implements Signal {}

    /// The record is a bridge's copy of the fifth format, which counts at `ownMs` unless the lane has reached that.
    ///
    /// @param rejectsLate whether it is then rejected, or counts at once
    record Bridged(long ownMs, boolean rejectsLate) implements Signal {
        /// It waits for its lane's next millisecond.
        public static final Bridged AFTER_ARRIVAL = new Bridged(Long.MAX_VALUE, false);

        public static final Bridged ON_ARRIVAL = new Bridged(Long.MIN_VALUE, false);
    }

    /// The record is the copy of a misplaced one, but was not made for this job and lane.
    ///
    /// @param fromRules the first rules that reject it
    record ForeignCopy(int fromRules) implements Signal {}

    /// The copies of all misplaced records before this time are earlier in the lane.
    record Frontier(long timeMs) implements Signal {}

    /// Another lane has met a misplaced record.
    record Await() implements Signal {}

    /// A new job's source has had no misplaced record for a while.
    record Proceed() implements Signal {}
}
