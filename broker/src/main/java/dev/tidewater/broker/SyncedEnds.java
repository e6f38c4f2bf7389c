package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/// How far a lone broker's logs must reach, by Kafka's notes. No other leader can have had it cut them.
final class SyncedEnds {
    private static final List<String> NOTES = List.of(Disk.RECOVERY_POINTS, Disk.HIGH_WATERMARKS);

    private SyncedEnds() {}

    /// It has the logs whose folders are gone too, but none that was empty or whose topic has been deleted.
    static Map<LogFiles, Long> of(Disk disk) throws IOException {
        Set<String> unsynced = disk.metadata().unsynced();
        boolean hasMetadata = disk.metadata().end().offset() > 0;
        Set<TopicPartition> known =
                disk.metadata().partitions().stream().map(Partition::name).collect(Collectors.toSet());
        Map<LogFiles, Long> ends = new HashMap<>();
        if (hasMetadata) {
            // It has no notes, but its index leads past a bad batch.
            LogFiles metadata = disk.metadata().files();
            ends.put(metadata, metadata.endFrom(Long.MAX_VALUE).offset());
        }
        for (Path dir : disk.logDirs()) {
            for (String note : NOTES) {
                for (var noted : Disk.offsets(dir.resolve(note)).entrySet()) {
                    TopicPartition name = noted.getKey();
                    LogFiles log = new LogFiles(dir.resolve(UnifiedLog.logDirName(name)));
                    boolean wasSynced = note.equals(Disk.RECOVERY_POINTS) || !unsynced.contains(name.topic());
                    boolean isDeleted = (hasMetadata && !known.contains(name)) || isNewer(log, dir.resolve(note));
                    if (noted.getValue() > 0 && wasSynced && !isDeleted) {
                        ends.merge(log, noted.getValue(), Math::max);
                    }
                }
            }
        }
        return ends;
    }

    /// The note is then about an earlier topic of that name.
    private static boolean isNewer(LogFiles log, Path note) throws IOException {
        Path identity = PartitionMetadataFile.newFile(log.dir().toFile()).toPath();
        return Files.exists(identity)
                && Files.getLastModifiedTime(identity).compareTo(Files.getLastModifiedTime(note)) > 0;
    }

    /// Kafka then checks the whole log when it starts, and notes its end anew.
    static void forget(LogFiles log) throws IOException {
        for (String note : NOTES) {
            Path file = log.dir().resolveSibling(note);
            Map<TopicPartition, Long> offsets = new HashMap<>(Disk.offsets(file));
            if (offsets.remove(UnifiedLog.parseTopicPartitionName(log.dir().toFile())) != null) {
                Disk.writeOffsets(file, offsets);
            }
        }
    }
}
