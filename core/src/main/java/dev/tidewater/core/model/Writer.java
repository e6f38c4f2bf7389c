package dev.tidewater.core.model;

/// One incarnation of one of a worker's threads. Bins are held by writers.
///
/// @param id its Kafka producer id, which no other writer has had
public record Writer(long id, String worker, int thread) {
    @Override
    public String toString() {
        return worker + "." + thread + "#" + id;
    }
}
