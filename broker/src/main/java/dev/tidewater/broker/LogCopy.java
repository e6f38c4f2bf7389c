package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/// Brings a log on this disk up to a peer's longer copy, as a follower would, while Kafka does not run here. It cuts
/// off only what contradicts that copy, so a crash on the way loses nothing.
final class LogCopy {
    /// The topic's own settings are not known here, and apply once Kafka runs.
    private static final LogConfig CONFIG = new LogConfig(Map.of(TopicConfig.SEGMENT_BYTES_CONFIG, 128 << 20));

    private static final int NEVER = Integer.MAX_VALUE;

    private final UnifiedLog log;
    private final Partition partition;
    private final Peer source;

    private LogCopy(UnifiedLog log, Partition partition, Peer source) {
        this.log = log;
        this.partition = partition;
        this.source = source;
    }

    /// Returns whether there was anything to copy.
    ///
    /// @param end where the source's copy ends
    static boolean run(Disk disk, Partition partition, Peer source, LogEnd end)
            throws IOException, InterruptedException {
        disk.forgetCleanShutdown();
        Path folder = disk.folder(partition);
        if (Files.exists(folder) && !disk.holds(partition)) {
            Files.move(folder, folder.resolveSibling(UnifiedLog.logStrayDirName(partition.name())));
        }
        KafkaScheduler scheduler = new KafkaScheduler(1);
        scheduler.startup();
        try (BrokerTopicStats stats = new BrokerTopicStats();
                UnifiedLog log = UnifiedLog.create(
                        folder.toFile(),
                        CONFIG,
                        0,
                        disk.recoveryPoints().getOrDefault(partition.name(), 0L),
                        scheduler,
                        stats,
                        Time.SYSTEM,
                        NEVER,
                        new ProducerStateManagerConfig(NEVER, false),
                        NEVER,
                        new LogDirFailureChannel(1),
                        false,
                        Optional.of(Uuid.fromString(partition.topicId())))) {
            // Otherwise these gauges would stand in for those of the log that Kafka opens later.
            log.removeLogMetrics();
            boolean copied = new LogCopy(log, partition, source).copy(end);
            log.flush(true);
            Utils.flushDir(folder);
            Utils.flushDir(folder.getParent());
            if (log.logEndOffset() < end.offset()) {
                throw new IOException("the copy of %s ended at %d, not %d"
                        .formatted(partition.name(), log.logEndOffset(), end.offset()));
            }
            return copied;
        } finally {
            scheduler.shutdown();
        }
    }

    private boolean copy(LogEnd end) throws IOException {
        // The source began a later epoch where this copy goes on in an earlier one, whose tail was never acknowledged.
        boolean copied = end.offset() >= log.logStartOffset()
                && end.offset() < log.logEndOffset()
                && log.leaderEpochCache().epochForOffset(end.offset()).orElse(end.epoch()) < end.epoch()
                && log.truncateTo(end.offset());
        boolean endsAfterGap = false;
        try (Peer.Tail tail = source.tail(partition, commonOffset(end))) {
            if (tail.start() > log.logEndOffset()) {
                log.truncateFullyAndStartAt(tail.start(), Optional.empty());
                copied = true;
            }
            for (MemoryRecords one = tail.batches().next();
                    one != null;
                    one = tail.batches().next()) {
                RecordBatch batch = one.firstBatch();
                if (batch.baseOffset() < log.logEndOffset()) {
                    if (batch.lastOffset() < log.logStartOffset() || holds(batch)) {
                        continue;
                    }
                    log.truncateTo(batch.baseOffset());
                }
                endsAfterGap = batch.baseOffset() > log.logEndOffset();
                log.appendAsFollower(one, batch.partitionLeaderEpoch());
                copied = true;
            }
        }
        if (endsAfterGap) {
            log.roll(); // The new segment's name shows [Headers] that the gap is compaction's.
        }
        return copied;
    }

    /// An offset up to which both copies agree. It goes back by one epoch at a time.
    private long commonOffset(LogEnd end) throws IOException {
        long offset = Math.min(log.logEndOffset(), end.offset()) - 1;
        while (offset >= log.logStartOffset()) {
            try (Peer.Tail tail = source.tail(partition, offset)) {
                MemoryRecords one = tail.batches().next();
                if (one == null || offset < tail.start() || holds(one.firstBatch())) {
                    break;
                }
            }
            long disputed = offset;
            offset = log.leaderEpochCache().epochEntries().stream()
                            .mapToLong(EpochEntry::startOffset)
                            .filter(start -> start <= disputed)
                            .max()
                            .orElse(0)
                    - 1;
        }
        return Math.max(0, offset);
    }

    /// An epoch has one leader, so an epoch and an offset name a batch, and all before it too.
    private boolean holds(RecordBatch batch) {
        return batch.lastOffset() < log.logEndOffset()
                && log.leaderEpochCache().epochForOffset(batch.lastOffset()).orElse(LogEnd.NO_EPOCH)
                        == batch.partitionLeaderEpoch();
    }
}
