package dev.tidewater.core.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One thread's use of the log, under one fresh producer id. No call blocks: the adapter that drives the state
/// machine sends and receives between its steps, and retries whatever can be retried.
///
/// Callers poll the futures, and attach nothing to them.
public interface Log {
    /// How far brokers' clocks may differ.
    long SKEW_MS = 1_000;

    long producerId();

    /// Opens a reader at `offset`. Readers of one partition are independent.
    LogReader read(Partition partition, long offset, Isolation isolation);

    /// The same, for a caller that has read the partition before. The reader shows nothing if `seen` has been lost.
    default LogReader read(Partition partition, long offset, Isolation isolation, @Nullable Landmark seen) {
        return read(partition, offset, isolation);
    }

    default Landmarks landmarks() {
        return Landmarks.NONE;
    }

    /// The one appender for a partition.
    Appender appender(Partition partition);

    /// How many partitions a topic had a few seconds ago at most, or 0 while that is not known.
    int partitions(String topic);

    /// How long ago the question was asked that [#partitions] answers.
    default long partitionsAgeMs(String topic) {
        return 0;
    }

    /// Has that question asked again now.
    default void recountPartitions() {}

    /// What tells a topic from any other that has had its name, once [#partitions] is known. It never changes, since a
    /// log stops reading a topic that has been made again.
    default String topicId(String topic) {
        return topic;
    }

    /// A topic's settings as they were a few seconds ago, or null while they are being asked for.
    default @Nullable Cleanup cleanup(String topic) {
        return Cleanup.COMPACTED;
    }

    /// The brokers' limits as they were a few seconds ago.
    default FenceMemory fenceMemory() {
        return FenceMemory.KAFKA_DEFAULTS;
    }

    /// An offset that the partition's replicated end has reached. A stale leader may give a low one.
    CompletableFuture<Long> endOffset(Partition partition);

    /// The same for several partitions. It fails if any does.
    default CompletableFuture<List<Long>> endOffsets(List<Partition> partitions) {
        return allOf(partitions.stream().map(this::endOffset).toList());
    }

    /// Likewise for [#provenEnd].
    default CompletableFuture<List<Long>> provenEnds(List<Partition> partitions) {
        return allOf(partitions.stream().map(this::provenEnd).toList());
    }

    private static CompletableFuture<List<Long>> allOf(List<CompletableFuture<Long>> ends) {
        return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> ends.stream().map(CompletableFuture::resultNow).toList());
    }

    /// The replicated end, with all that was acknowledged before the call below it. For a caller that concludes
    /// something from a record's absence. It waits while an in-sync replica, or any two replicas, are silent.
    default CompletableFuture<Long> provenEnd(Partition partition) {
        return endOffset(partition);
    }

    /// Where the leader's own log ends, proved as for [#provenEnd]. Records before that may not be replicated yet, and
    /// some may never be.
    default CompletableFuture<Long> leadersEnd(Partition partition) {
        return provenEnd(partition);
    }

    /// Stops another producer id from ever appending to a partition. The result is the offset of a marker that has
    /// been read back from the replicated log: none of that producer's records is, or will be, after it. The future
    /// fails only if retrying cannot help.
    CompletableFuture<Long> fence(Partition partition, long producerId);

    /// Why an appender has stopped for good, such as a fence, or null. Other appenders and all readers go on.
    @Nullable
    String failure();

    /// For how long the oldest unanswered append, overdue fetch or overdue proof of an end has waited, or 0. What a
    /// quota explains does not count.
    long stalledMs();

    /// Whether every live broker has answered some request that was sent within so long. A stall is then Kafka's own,
    /// as when appends wait for a slow replica.
    default boolean hasHeardAllBrokers(long withinMs) {
        return false;
    }

    /// Whether a broker that limits new connections has lately let one of this log's in, after a wait in its queue.
    default boolean isQueuingForBroker() {
        return false;
    }

    /// The addresses of the live brokers that have never answered this log, or have left it unanswered for some
    /// seconds. Repeated calls have them asked again, whether or not it needs them.
    default List<String> silentBrokers() {
        return List.of();
    }

    /// The addresses of the brokers for which the proof of an end, or of a loss, has waited some seconds.
    default List<String> silentFollowers() {
        return List.of();
    }

    /// Those for which [#leadersEnd] has waited some seconds, since each may have acknowledged records on its own.
    default List<DeadReplica> awaitedDead() {
        return List.of();
    }

    /// The partitions in which a reader waits at an open transaction, and for how long each has.
    default Map<Partition, Long> withheldMs() {
        return Map.of();
    }

    /// Why it cannot connect to a broker that is said to be up, such as a refused login.
    default @Nullable String connectionFailure() {
        return null;
    }

    /// The longest wait that a broker's quota has lately imposed, or 0.
    default long throttledMs() {
        return 0;
    }

    /// The memory held by records that have been fetched and not yet passed.
    default long fetchedBytes() {
        return 0;
    }

    /// Fetches input, and sends what follows from it, on a beat. Repeated calls follow the wall clock's drift.
    default void keep(Beat beat) {}

    /// What it has cost since the last call.
    default Map<Cost, Long> takeCosts() {
        return Map.of();
    }

    /// About how far the clock that stamps records is ahead of this machine's, or 0 if that is not known.
    default long clockOffsetMs() {
        return 0;
    }

    /// The same for each broker that has lately stamped one of its appends, by the broker's id.
    default Map<Integer, Long> clockOffsetsMs() {
        return Map.of();
    }

    /// Whether [#clockOffsetMs] rests on an append that was stamped since this machine's clock was last set.
    default boolean knowsClock() {
        return true;
    }

    /// Whether a reader waits for open transactions.
    enum Isolation {
        /// Stops before the first open transaction. For input.
        COMMITTED,
        /// Reads to the replicated end, whatever transactions are open. For ledgers and scans of sinks.
        /// It cannot tell which transactions aborted, so it leaves out the records of all.
        REPLICATED
    }
}
