package dev.tidewater.api.graph;

import java.util.function.BinaryOperator;

/// A merge that gives the bytes of its aggregate's `add` however values are ordered and grouped, never fails, and keeps
/// totals small. Workers send totals only for such a one, since the receiver of a total cannot check it, or tell which
/// of its values to reject.
///
/// No trial shows that a function is one, so it is for the engine's own aggregates, and not for jobs.
public interface ProvenMerge<A> extends BinaryOperator<A> {
    /// Wraps around, so no order overflows sooner than another.
    ProvenMerge<Long> SUM = Long::sum;
}
