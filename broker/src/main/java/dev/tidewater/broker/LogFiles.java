package dev.tidewater.broker;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/// Reads one log's folder without changing it, whether or not Kafka has it open. The folder need not exist.
record LogFiles(Path dir) {
    private static final int INDEX_ENTRY_BYTES = 8;

    interface Visitor {
        void accept(MemoryRecords oneBatch) throws IOException;
    }

    /// In order of their names, which begin with an offset.
    List<Path> files(String suffix) throws IOException {
        if (!Files.isDirectory(dir)) {
            return List.of();
        }
        try (Stream<Path> all = Files.list(dir)) {
            return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
        }
    }

    /// False for a log that is to be deleted, or was set aside.
    boolean isInUse() {
        return !dir.toString().endsWith(LogFileUtils.DELETE_DIR_SUFFIX)
                && !dir.toString().endsWith(LogFileUtils.STRAY_DIR_SUFFIX);
    }

    /// Empty until Kafka has noted it.
    Optional<String> topicId() {
        var file = new PartitionMetadataFile(PartitionMetadataFile.newFile(dir.toFile()), new LogDirFailureChannel(1));
        return file.exists() ? Optional.of(file.read().topicId().toString()) : Optional.empty();
    }

    long start() throws IOException {
        List<Path> segments = files(LogFileUtils.LOG_FILE_SUFFIX);
        return segments.isEmpty() ? 0 : base(segments.getFirst());
    }

    /// The leader epochs that Kafka has noted, by the offsets at which they begin.
    NavigableMap<Long, Integer> epochs() throws IOException {
        NavigableMap<Long, Integer> epochs = new TreeMap<>();
        var file = LeaderEpochCheckpointFile.newFile(dir.toFile());
        if (file.exists()) {
            for (EpochEntry entry : new LeaderEpochCheckpointFile(file, new LogDirFailureChannel(1)).read()) {
                epochs.merge(entry.startOffset(), entry.epoch(), Math::max);
            }
        }
        return epochs;
    }

    /// As Kafka last noted it, or 0.
    long highWatermark() throws IOException {
        return Disk.offsets(dir.resolveSibling(Disk.HIGH_WATERMARKS))
                .getOrDefault(UnifiedLog.parseTopicPartitionName(dir.toFile()), 0L);
    }

    /// Where the log ends once Kafka has recovered it. Kafka checks all of the segment that holds the recovery point,
    /// and cuts the log at a bad batch even if that was synced.
    LogEnd end(long recoveryPoint) throws IOException {
        return endFrom(files(LogFileUtils.LOG_FILE_SUFFIX).stream()
                .mapToLong(LogFiles::base)
                .filter(base -> base <= recoveryPoint)
                .max()
                .orElse(0));
    }

    /// @param synced an offset before which the log is taken to be sound
    LogEnd endFrom(long synced) throws IOException {
        AtomicReference<LogEnd> last = new AtomicReference<>(LogEnd.withoutBatches(start()));
        scan(synced, one -> {
            RecordBatch batch = one.firstBatch();
            int epoch = batch.partitionLeaderEpoch();
            last.set(new LogEnd(batch.nextOffset(), epoch, epoch, batch.maxTimestamp()));
        });
        return last.get();
    }

    /// A leader that was never written to has still committed all that it held, and may have told producers so.
    LogEnd withEpochsLed(LogEnd end) throws IOException {
        int epoch = epochs().headMap(end.offset(), true).values().stream().reduce(end.epoch(), Math::max);
        return new LogEnd(end.offset(), end.batchEpoch(), epoch, end.timeMs());
    }

    /// Visits the whole batches, from the one that holds `offset` or the first after it.
    void read(long offset, Visitor visitor) throws IOException {
        scan(offset, one -> {
            if (one.firstBatch().lastOffset() >= offset) {
                visitor.accept(one);
            }
        });
    }

    /// Begins a little before `offset`, or a little before the end if that comes first. It throws at a batch that
    /// [Headers] refuses, since Kafka would believe that one.
    ///
    /// @return the base of the segment in which a torn or damaged batch ended the log, if one did
    OptionalLong scan(long offset, Visitor visitor) throws IOException {
        List<Path> segments = files(LogFileUtils.LOG_FILE_SUFFIX);
        int first = 0;
        for (int i = 0; i < segments.size(); i++) {
            first = base(segments.get(i)) < offset && Files.size(segments.get(i)) > 0 ? i : first;
        }
        return scan(segments.subList(first, segments.size()), offset, visitor);
    }

    /// The same for the segments from `firstBase` on, whatever comes before them.
    OptionalLong scanSegments(long firstBase, Visitor visitor) throws IOException {
        List<Path> segments = files(LogFileUtils.LOG_FILE_SUFFIX).stream()
                .filter(segment -> base(segment) >= firstBase)
                .toList();
        return scan(segments, 0, visitor);
    }

    private OptionalLong scan(List<Path> segments, long offset, Visitor visitor) throws IOException {
        Headers headers = new Headers(this, visitor);
        for (Path segment : segments) {
            long size = Files.size(segment);
            long position = indexed(segment, offset, size);
            headers.enterSegment(base(segment), position == 0);
            try (Batches batches = open(segment, position)) {
                for (MemoryRecords one = batches.next(); one != null; one = batches.next()) {
                    headers.accept(one);
                    position += one.sizeInBytes();
                }
            }
            if (position < size) {
                headers.finish();
                return OptionalLong.of(base(segment));
            }
        }
        headers.finish();
        return OptionalLong.empty();
    }

    /// A place in the segment before `offset`. The index may be left from before a crash, so it is only a hint.
    private long indexed(Path segment, long offset, long size) throws IOException {
        long base = base(segment);
        Path index = LogFileUtils.offsetIndexFile(dir.toFile(), base).toPath();
        if (base >= offset || !Files.exists(index)) {
            return 0;
        }
        long position = 0;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(index))) {
            ByteBuffer entry = ByteBuffer.allocate(INDEX_ENTRY_BYTES);
            while (in.readNBytes(entry.array(), 0, INDEX_ENTRY_BYTES) == INDEX_ENTRY_BYTES
                    && base + entry.getInt(0) < offset
                    && entry.getInt(Integer.BYTES) > position
                    && entry.getInt(Integer.BYTES) < size) {
                position = entry.getInt(Integer.BYTES);
            }
        }
        try (Batches batches = open(segment, position)) {
            MemoryRecords one = batches.next();
            return one != null && one.firstBatch().baseOffset() <= offset ? position : 0;
        }
    }

    static Batches open(Path file, long position) throws IOException {
        return new Batches(Channels.newInputStream(FileChannel.open(file).position(position)));
    }

    static long base(Path segment) {
        return LogFileUtils.offsetFromFile(segment.toFile());
    }
}
