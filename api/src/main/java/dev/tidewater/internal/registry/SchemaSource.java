package dev.tidewater.internal.registry;

/// Tells one version of a job what the registry's ids mean. Every process gets the same answers, for good, or else has
/// to wait. Threads share it, and call it for each record.
public interface SchemaSource {
    /// The schema that a record with this id was written with.
    ///
    /// @throws SchemaAwaited if the answer is not at hand
    /// @throws IllegalArgumentException from [#givenUp], if the operator has decided so
    SchemaText schemaOf(int id);

    /// The id that a sink writes.
    ///
    /// @throws SchemaAwaited if the answer is not at hand
    int idOf(SinkSchema schema);

    /// Its text is the reason of a reject, and so part of the job's output.
    static IllegalArgumentException givenUp(int id) {
        return new IllegalArgumentException("its schema id, " + id + ", is unknown, and has been given up");
    }
}
