package dev.tidewater.broker;

import dev.tidewater.broker.MetadataLog.Place;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sets aside what cannot be read on a disk, before anybody asks about it. It deletes no record, and marks the disk
/// first, so that [Witnesses] never takes a log that was set aside for one that has nothing.
final class Triage {
    /// A note in a log's folder, of damage that the [Patrol] has found and that this disk alone does not show.
    static final String CONDEMNED = "tidewater-condemned";

    private static final Logger LOG = LoggerFactory.getLogger(Triage.class);
    private static final String STARTS = "log-start-offset-checkpoint";
    private static final List<String> OFFSET_FILES =
            List.of(Disk.RECOVERY_POINTS, Disk.HIGH_WATERMARKS, STARTS, "cleaner-offset-checkpoint");
    private static final String DAMAGED = "damaged";

    private interface Check {
        void of(LogFiles files) throws IOException;
    }

    private final Disk disk;
    private final int self;

    private Triage(Disk disk, int self) {
        this.self = self;
        this.disk = disk;
    }

    static void run(Disk disk, int self) throws IOException {
        Triage triage = new Triage(disk, self);
        for (Path dir : disk.dirs()) {
            triage.refuseIfAnothers(dir);
        }
        Set<TopicPartition> onceHeld = new HashSet<>();
        for (Path dir : disk.dirs()) {
            triage.checkIdentity(dir);
            onceHeld.addAll(listed(dir));
        }
        triage.setAsideUnless(disk.metadata().files(), triage::checkMetadata);
        triage.checkTopics();
        checkProducers(disk);
        for (Path dir : disk.dirs()) {
            checkStarts(dir);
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

    /// A lone broker has nowhere to copy a log from, so it sets nothing aside. Its indexes can still be rebuilt, though
    /// not from batches whose offsets have gone bad.
    static void runAlone(Disk disk) throws IOException {
        for (Path dir : disk.dirs()) {
            var _ = listed(dir);
        }
        for (LogFiles log : disk.topics()) {
            try {
                log.scan(0, _ -> {});
                Indexes.dropWrong(log);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot read {}, so its indexes are not checked", log.dir(), e);
            }
        }
        checkProducers(disk);
    }

    /// After a clean stop, Kafka takes a log without a snapshot to have no producers, and so no open transaction. After
    /// any other stop it finds them in the batches. A snapshot from before the last segment may be deleted unread.
    private static void checkProducers(Disk disk) throws IOException {
        for (LogFiles log : disk.topics()) {
            List<Path> segments = log.files(LogFileUtils.LOG_FILE_SUFFIX);
            if (log.isInUse()
                    && (segments.size() > 1 || (segments.size() == 1 && Files.size(segments.getFirst()) > 0))) {
                List<Path> snapshots = log.files(LogFileUtils.PRODUCER_SNAPSHOT_FILE_SUFFIX);
                if (snapshots.isEmpty() || LogFiles.base(snapshots.getLast()) < LogFiles.base(segments.getLast())) {
                    disk.forgetCleanShutdown();
                }
            }
        }
    }

    private void checkIdentity(Path dir) throws IOException {
        Path file = dir.resolve(Disk.IDENTITY);
        if (Files.exists(file) && !isOwn(identity(dir))) {
            disk.caughtUp().deny("has a damaged " + file);
            Files.move(file, dir.resolve(Disk.IDENTITY + "." + DAMAGED), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private boolean isOwn(Properties identity) {
        return identity.keySet().containsAll(Set.of("cluster.id", "version"))
                && String.valueOf(self).equals(identity.getProperty("node.id"));
    }

    /// Another id is damage, unless the disk's metadata says the same. Then the disk is mounted in the wrong place.
    private void refuseIfAnothers(Path dir) {
        Properties identity = identity(dir);
        Integer owner;
        try {
            owner = isOwn(identity) ? null : disk.metadata().owners().get(identity.getProperty("directory.id"));
        } catch (IOException | RuntimeException _) {
            return; // The disk is damaged, whoever's it is.
        }
        if (owner != null && owner != self) {
            throw new IllegalStateException(
                    "%s is the disk of broker %d, and this is broker %d. Mount the right one, or an empty one."
                            .formatted(dir, owner, self));
        }
    }

    /// Empty if it cannot be read.
    private static Properties identity(Path dir) {
        try {
            return Utils.loadProps(dir.resolve(Disk.IDENTITY).toString());
        } catch (IOException | IllegalArgumentException _) {
            return new Properties();
        }
    }

    /// The logs of which Kafka has noted an offset. It does without those notes, so a damaged one is deleted.
    private static Set<TopicPartition> listed(Path dir) throws IOException {
        Set<TopicPartition> all = new HashSet<>();
        for (Path file :
                OFFSET_FILES.stream().map(dir::resolve).filter(Files::exists).toList()) {
            try {
                all.addAll(Disk.offsets(file).keySet());
            } catch (RuntimeException e) {
                LOG.warn("Deleting {}, which cannot be read", file, e);
                Files.delete(file);
            }
        }
        return all;
    }

    /// Followers trim their logs to their leader's noted start, which has no checksum. Kafka notes a trim among the
    /// log's epochs first, so a later start is lowered to that one. At worst, trimmed records come back.
    private static void checkStarts(Path dir) throws IOException {
        Path file = dir.resolve(STARTS);
        Map<TopicPartition, Long> noted = Disk.offsets(file);
        Map<TopicPartition, Long> starts = new HashMap<>();
        for (Map.Entry<TopicPartition, Long> note : noted.entrySet()) {
            LogFiles log = new LogFiles(dir.resolve(UnifiedLog.logDirName(note.getKey())));
            Map.Entry<Long, Integer> first = log.epochs().firstEntry();
            starts.put(note.getKey(), Math.min(note.getValue(), first == null ? log.start() : first.getKey()));
        }
        if (!starts.equals(noted)) {
            LOG.warn("{} has starts that the logs do not confirm. Lowering them", file);
            Disk.writeOffsets(file, starts);
        }
    }

    private void checkTopics() throws IOException {
        Map<TopicPartition, Long> recoveryPoints = disk.recoveryPoints();
        Set<String> compacted = disk.metadata().compacted();
        // Only a controller syncs its metadata, and so has every epoch that it has led.
        Map<Place, Integer> epochs =
                self < LocalBroker.MAX_CONTROLLERS ? disk.metadata().leaderEpochs() : Map.of();
        for (LogFiles log : disk.topics()) {
            setAsideUnless(log, files -> {
                String topicId = files.topicId().orElse("");
                files.epochs();
                if (files.isInUse()) {
                    if (Files.exists(files.dir().resolve(CONDEMNED))) {
                        throw new IOException("it " + Notes.read(files.dir().resolve(CONDEMNED)));
                    }
                    TopicPartition name =
                            UnifiedLog.parseTopicPartitionName(files.dir().toFile());
                    cutOff(Segments.check(
                            files, recoveryPoints.getOrDefault(name, 0L), compacted.contains(name.topic())));
                    Indexes.dropWrong(files);
                    checkEpochLed(files, epochs.getOrDefault(new Place(topicId, name.partition()), Integer.MAX_VALUE));
                }
            });
        }
    }

    /// An epoch without a batch counts in comparisons, and only the metadata can show that it is too high.
    private static void checkEpochLed(LogFiles files, int latestKnown) throws IOException {
        LogEnd end = files.withEpochsLed(files.endFrom(Long.MAX_VALUE));
        if (end.epoch() > end.batchEpoch() && end.epoch() > latestKnown) {
            throw new IOException("it cannot have led epoch " + end.epoch() + ", which its metadata does not have");
        }
    }

    private void setAsideUnless(LogFiles files, Check check) throws IOException {
        Path folder = files.dir();
        try {
            check.of(files);
        } catch (IOException | RuntimeException e) {
            Path stray = stray(folder);
            LOG.warn("Cannot read {}. Moving it into {}", folder, stray, e);
            disk.caughtUp().deny("had a damaged folder, which is now in " + stray);
            Files.move(folder, Files.createDirectory(stray).resolve(DAMAGED));
            disk.forgetCleanShutdown();
        }
    }

    /// The log is then merely short, as after any power cut, and is filled from the longest copy.
    private void cutOff(List<Path> tail) throws IOException {
        if (!tail.isEmpty()) {
            Path folder = tail.getFirst().resolveSibling("");
            Path aside = Files.createDirectories(stray(folder).resolve(DAMAGED));
            LOG.warn("{} has a gap. Moving what follows it into {}", folder, aside);
            disk.forgetCleanShutdown();
            for (Path file : tail) {
                Files.move(file, aside.resolve(file.getFileName()));
            }
            Utils.flushDir(folder);
        }
    }

    /// Kafka opens a stray log too, but not the folders within it.
    private static Path stray(Path folder) throws IOException {
        return folder.resolveSibling(UnifiedLog.logStrayDirName(UnifiedLog.parseTopicPartitionName(folder.toFile())));
    }

    private void checkMetadata(LogFiles files) throws IOException {
        MetadataLog metadata = new MetadataLog(files);
        files.topicId();
        Segments.check(files, Long.MAX_VALUE, false);
        metadata.check();
        metadata.election();
        metadata.partitions();
        if (metadata.end().offset() > 0 && disk.clusterId() == null) {
            throw new IOException("nothing says which cluster it is of");
        }
    }
}
