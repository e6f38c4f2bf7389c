package dev.tidewater.core.model;

/// The job's own topic that holds the lanes for which a source has no partition. Their records are forwarded to them.
///
/// Tidewater adds no partition to a topic that users' producers write, since Kafka can lose the first batch that a
/// producer sends there. See `journal/annexes.md`.
///
/// @param firstLane is also how many partitions the source has. Each lane has the partition with its own number, so
///     those before this one stay empty.
public record Annex(String topic, int firstLane) {
    /// The name that an incarnation gives to a source's annex. Later resizes keep it.
    public static String topicFor(String job, String source, int incarnation) {
        return JobSpec.numbered(job + ".lanes." + source, incarnation);
    }
}
