package dev.tidewater.internal.graph;

import dev.tidewater.api.Aggregate;
import java.util.function.BinaryOperator;

/// A merge that gives the bytes of its aggregate's `add` however values are ordered and grouped, never fails, and
/// keeps totals small. Whether the aggregate fails on a value depends on that value alone. Workers send totals only
/// for such a one, since the receiver of a total cannot check it, or tell which of its values to reject.
///
/// No trial shows that a function is one, so it is for the engine's own aggregates, and not for jobs.
public final class ProvenMerge<A> implements BinaryOperator<A> {
    private final Aggregate<?, A> provenFor;
    private final BinaryOperator<A> both;

    private ProvenMerge(Aggregate<?, A> provenFor, BinaryOperator<A> both) {
        this.provenFor = provenFor;
        this.both = both;
    }

    public static <V, A> Aggregate<V, A> addTo(Aggregate<V, A> aggregate, BinaryOperator<A> both) {
        return aggregate.withMerge(new ProvenMerge<>(aggregate, both));
    }

    /// Whether an aggregate has one. It proves nothing if a job has put it together with other parts.
    public static <A> boolean isIn(Aggregate<?, A> aggregate) {
        return aggregate.merge() instanceof ProvenMerge<A> merge
                && merge.provenFor.withMerge(merge).equals(aggregate);
    }

    @Override
    public A apply(A one, A other) {
        return both.apply(one, other);
    }
}
