package dev.tidewater.node.rejects;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidewater.core.log.Partition;
import java.util.List;

/// A record of the topic `JOB.retries`. See [RetryLog] for which count.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface RetryEntry {
    /// The id of its job, since a restored one has the same topic.
    String job();

    /// The name of the command's run that wrote it.
    String run();

    /// A record of the rejects. Its stamp tells it from another at an offset that Kafka has used again.
    ///
    /// @param print a hash of its key and value
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Place(int partition, long offset, long stampMs, long print) {}

    /// The rejects that go to one lane, in order.
    ///
    /// @param from none of them will lie before this offset
    record Part(Partition lane, long from, List<Place> rejects) {}

    /// A run takes over from all earlier ones.
    record Begun(String job, String run) implements RetryEntry {}

    /// It is about to send some rejects.
    ///
    /// @param name is in each of their headers
    record Batch(String job, String run, String name, long producer, List<Part> parts) implements RetryEntry {}

    /// The open batch has ended.
    ///
    /// @param sent how many of each part are in its lane, or may be
    record Settled(String job, String run, List<Integer> sent) implements RetryEntry {}
}
