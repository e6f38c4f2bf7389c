package dev.tidewater.core.schema;

import java.util.List;

/// What the leader shows of a job's schemas.
///
/// @param known the ids whose schemas the job has stored
/// @param givenUp those that some version rejects
/// @param givenUpAbove some version rejects all ids above each of these
/// @param failedRequests to the registry, since this coordinator started
public record SchemasView(
        List<Integer> known,
        List<SchemaFact.Registered> sinks,
        List<Integer> givenUp,
        List<Integer> givenUpAbove,
        List<Awaited> awaited,
        long failedRequests) {
    public static final SchemasView NONE = new SchemasView(List.of(), List.of(), List.of(), List.of(), List.of(), 0);

    /// An id that inputs wait for.
    ///
    /// @param isDenied whether the registry still says that it has no such schema, after a follower's usual lag
    public record Awaited(int id, long waitedMs, boolean isDenied, String reason) {}
}
