package dev.tidewater.broker;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/// A broker's own folders.
record Disk(List<Path> logDirs, Path metadataDir) {
    static final String IDENTITY = "meta.properties";
    static final String RECOVERY_POINTS = "recovery-point-offset-checkpoint";
    static final String HIGH_WATERMARKS = "replication-offset-checkpoint";

    static Disk of(Properties settings) {
        List<Path> dirs = Stream.of(settings.getProperty("log.dirs").split(","))
                .map(dir -> Path.of(dir.strip()))
                .toList();
        return new Disk(
                dirs,
                Path.of(settings.getProperty("metadata.log.dir", dirs.getFirst().toString())));
    }

    /// Takes the lock that Kafka takes, until the result is closed.
    FileChannel lock() throws IOException {
        Path file = Files.createDirectories(logDirs.getFirst()).resolve(".lock");
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    @Nullable
    String clusterId() throws IOException {
        Path file = metadataDir.resolve(IDENTITY);
        return Files.exists(file) ? Utils.loadProps(file.toString()).getProperty("cluster.id") : null;
    }

    List<Path> dirs() {
        return Stream.concat(Stream.of(metadataDir), logDirs.stream())
                .distinct()
                .toList();
    }

    /// The metadata's too.
    List<LogFiles> logs() throws IOException {
        List<LogFiles> all = new ArrayList<>();
        for (Path dir : dirs()) {
            new LogFiles(dir)
                    .files("").stream()
                            .filter(Files::isDirectory)
                            .map(LogFiles::new)
                            .forEach(all::add);
        }
        return all;
    }

    List<LogFiles> topics() throws IOException {
        List<LogFiles> all = new ArrayList<>(logs());
        all.remove(metadata().files());
        return all;
    }

    MetadataLog metadata() {
        return new MetadataLog(new LogFiles(metadataDir.resolve(Topic.CLUSTER_METADATA_TOPIC_PARTITION.toString())));
    }

    /// How the disk is known to lack what the broker once held, as the end of a sentence. Null proves nothing, since
    /// an old disk looks like a current one.
    @Nullable
    String lack() throws IOException {
        List<Path> blank = dirs().stream()
                .filter(dir -> !Files.exists(dir.resolve(IDENTITY)))
                .toList();
        Optional<String> marked = caughtUp().lack();
        if (marked.isPresent()) {
            return marked.get();
        }
        if (blank.isEmpty()) {
            return null;
        }
        return blank.equals(dirs()) ? Report.EMPTY : "has nothing in " + blank.getFirst();
    }

    CaughtUp caughtUp() {
        return new CaughtUp(metadataDir);
    }

    /// Without the marker, Kafka checks the logs' ends and does not count on this broker to have what it once had.
    void forgetCleanShutdown() throws IOException {
        for (Path dir : logDirs) {
            delete(dir.resolve(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME));
        }
    }

    static void delete(Path file) throws IOException {
        if (Files.deleteIfExists(file)) {
            Utils.flushDir(file.getParent());
        }
    }

    /// Where the partition is, or else where it is to go. What is there may be an earlier topic of the same name.
    Path folder(Partition partition) {
        String name = UnifiedLog.logDirName(partition.name());
        return logDirs.stream()
                .map(dir -> dir.resolve(name))
                .filter(Files::exists)
                .findFirst()
                .orElse(logDirs.get(Math.floorMod(name.hashCode(), logDirs.size()))
                        .resolve(name));
    }

    boolean holds(Partition partition) {
        Path folder = folder(partition);
        return Files.exists(folder)
                && new LogFiles(folder)
                        .topicId()
                        .map(partition.topicId()::equals)
                        .orElse(true);
    }

    List<LogEnd> ends(List<Partition> partitions) throws IOException {
        Map<TopicPartition, Long> synced = recoveryPoints();
        List<LogEnd> ends = new ArrayList<>();
        for (Partition partition : partitions) {
            LogFiles files = new LogFiles(folder(partition));
            ends.add(
                    holds(partition)
                            ? files.withEpochsLed(files.end(synced.getOrDefault(partition.name(), 0L)))
                            : LogEnd.NOTHING);
        }
        return ends;
    }

    /// For each log, an offset before which all of it is on disk.
    Map<TopicPartition, Long> recoveryPoints() throws IOException {
        Map<TopicPartition, Long> all = new HashMap<>();
        for (Path dir : logDirs) {
            all.putAll(offsets(dir.resolve(RECOVERY_POINTS)));
        }
        return all;
    }

    static void writeOffsets(Path file, Map<TopicPartition, Long> offsets) throws IOException {
        new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1)).write(offsets);
    }

    /// Reads one of Kafka's notes of an offset for each log. The file need not exist.
    static Map<TopicPartition, Long> offsets(Path file) throws IOException {
        return Files.exists(file)
                ? new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1)).read()
                : Map.of();
    }
}
