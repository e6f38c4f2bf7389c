package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sets aside what cannot be read on a disk, before anybody asks about it. It deletes no record, and marks the disk
/// first, so that [Witnesses] never takes a log that was set aside for one that has nothing.
final class Triage {
    private static final Logger LOG = LoggerFactory.getLogger(Triage.class);
    private static final List<String> OFFSET_FILES = List.of(
            "recovery-point-offset-checkpoint",
            "replication-offset-checkpoint",
            "log-start-offset-checkpoint",
            "cleaner-offset-checkpoint");
    private static final String DAMAGED = "damaged";

    private final Disk disk;

    private Triage(Disk disk) {
        this.disk = disk;
    }

    static void run(Disk disk, int self) throws IOException {
        Triage triage = new Triage(disk);
        Set<TopicPartition> onceHeld = new HashSet<>();
        for (Path dir : disk.dirs()) {
            triage.checkIdentity(dir);
            onceHeld.addAll(listed(dir));
            for (Path folder : folders(dir)) {
                triage.checkLog(folder);
            }
        }
        for (Partition partition : disk.metadata().partitions()) {
            if (partition.replicas().contains(self)
                    && onceHeld.contains(partition.name())
                    && !Files.exists(disk.folder(partition))
                    && disk.lack() == null) {
                disk.caughtUp().deny("has lost the folder " + disk.folder(partition));
            }
        }
    }

    private void checkIdentity(Path dir) throws IOException {
        Path file = dir.resolve(Disk.IDENTITY);
        if (Files.exists(file) && !isReadable(file)) {
            disk.caughtUp().deny("has a damaged " + file);
            Files.move(file, dir.resolve(Disk.IDENTITY + "." + DAMAGED), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private static boolean isReadable(Path identity) {
        try {
            return Utils.loadProps(identity.toString())
                    .keySet()
                    .containsAll(Set.of("cluster.id", "node.id", "version"));
        } catch (IOException | IllegalArgumentException _) {
            return false;
        }
    }

    /// The logs of which Kafka has noted an offset. It does without those notes, so a damaged one is deleted.
    private static Set<TopicPartition> listed(Path dir) throws IOException {
        Set<TopicPartition> all = new HashSet<>();
        for (Path file :
                OFFSET_FILES.stream().map(dir::resolve).filter(Files::exists).toList()) {
            try {
                all.addAll(new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1))
                        .read()
                        .keySet());
            } catch (RuntimeException e) {
                LOG.warn("Deleting {}, which cannot be read", file, e);
                Files.delete(file);
            }
        }
        return all;
    }

    private static List<Path> folders(Path dir) throws IOException {
        return new LogFiles(dir).files("").stream().filter(Files::isDirectory).toList();
    }

    private void checkLog(Path folder) throws IOException {
        try {
            LogFiles files = new LogFiles(folder);
            files.topicId();
            files.withEpochsLed(LogEnd.NOTHING);
            checkSegments(files);
            if (files.equals(disk.metadata().files())) {
                checkMetadata();
            }
        } catch (IOException | RuntimeException e) {
            // Kafka opens a stray log too, but not the folders within it.
            Path stray = folder.resolveSibling(
                    UnifiedLog.logStrayDirName(UnifiedLog.parseTopicPartitionName(folder.toFile())));
            LOG.warn("Cannot read {}. Moving it into {}", folder, stray, e);
            disk.caughtUp().deny("had a damaged folder, which is now in " + stray);
            Files.move(folder, Files.createDirectory(stray).resolve(DAMAGED));
            disk.forgetCleanShutdown();
        }
    }

    /// Kafka would take the log for a trimmed one, and as its leader have the other copies trimmed to match.
    private static void checkSegments(LogFiles files) throws IOException {
        String name = files.dir().toString();
        Optional<Path> index = files.orphanedIndex();
        if (index.isPresent()
                && !name.endsWith(LogFileUtils.DELETE_DIR_SUFFIX)
                && !name.endsWith(LogFileUtils.STRAY_DIR_SUFFIX)) {
            throw new IOException("the segment of " + index.get() + " is missing");
        }
    }

    private void checkMetadata() throws IOException {
        MetadataLog metadata = disk.metadata();
        metadata.check();
        metadata.election();
        metadata.partitions();
        if (metadata.end().offset() > 0 && disk.clusterId() == null) {
            throw new IOException("nothing says which cluster it is of");
        }
    }
}
