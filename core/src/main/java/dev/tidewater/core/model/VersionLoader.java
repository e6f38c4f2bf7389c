package dev.tidewater.core.model;

import dev.tidewater.internal.graph.Graph;
import org.jspecify.annotations.Nullable;

/// Gives a worker the code of a job's later versions.
public interface VersionLoader {
    /// A version's operators, as defined under its rules, or null while they are being fetched. It never blocks, and
    /// keeps trying.
    @Nullable
    Graph find(JobVersion version);

    /// The same for an erasure.
    default @Nullable Erasure erasure(Erasure.Ref ref) {
        throw new UnsupportedOperationException("these versions have no erasures");
    }

    /// The latest version that it has found, or else the first.
    default Graph latestOr(Graph first) {
        return first;
    }
}
