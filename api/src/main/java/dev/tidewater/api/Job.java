package dev.tidewater.api;

/// A stream job. A jar names its job in `META-INF/services/dev.tidewater.api.Job`.
///
/// Everything that a job computes must follow from its input and parameters alone: no wall clock, unseeded
/// randomness or I/O. Workers replay input to move and to recover state.
public interface Job {
    /// Prefixes the job's own topics, such as `NAME.rejects`.
    String name();

    /// Declares the job's sources, operators and sinks.
    void define(Flow flow, Params params);
}
