package dev.tidewater.broker;

import dev.tidewater.broker.Flaws.Flaw;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a lone broker from starting without records that it held. Kafka would take them for trimmed, compacted or
/// never written.
///
/// It goes by each log's [SegmentList], or else by the gaps between its segments, and by its [Flaws] and [SyncedEnds].
/// Kafka writes the list anew when it opens the log, so a loss that an operator has given up is not found again.
final class LostSegments {
    private static final Logger LOG = LoggerFactory.getLogger(LostSegments.class);
    private static final Duration POLL = Duration.ofMillis(100);

    /// @param records the offsets that it held, in words
    /// @param flaw where the segment has to be cut, if it has
    record Lost(
            LogFiles log,
            long base,
            String records,
            @Nullable Flaw flaw) {
        Lost(LogFiles log, long base, String records) {
            this(log, base, records, null);
        }

        static Lost between(LogFiles log, long base, @Nullable Long next) {
            return new Lost(log, base, offsets(base, next));
        }

        static Lost at(LogFiles log, Flaw flaw) {
            return new Lost(log, flaw.base(), offsets(flaw.offset(), flaw.following()) + ": " + flaw.reason(), flaw);
        }

        private static String offsets(long first, @Nullable Long next) {
            return "offsets " + first + (next == null ? " and later" : " to " + (next - 1));
        }

        Path file() {
            return Files.exists(log.dir())
                    ? LogFileUtils.logFile(log.dir().toFile(), base).toPath()
                    : log.dir();
        }
    }

    private LostSegments() {}

    /// It does not look again while it waits, since a file that is being put back may not be whole yet.
    static void awaitWaiver(List<Lost> lost, Disk disk, int self, Waivers waivers, Notice notice)
            throws IOException, InterruptedException {
        if (lost.isEmpty()) {
            return;
        }
        String reason = explain(lost, self);
        while (!waivers.brokers().contains(self)) {
            notice.post(reason);
            Thread.sleep(POLL);
        }
        waivers.end(Set.of(self));
        notice.withdraw();
        // Kafka then cuts off a torn batch, which readers could not pass, and learns its producers from what is left.
        disk.forgetCleanShutdown();
        for (Lost each : lost) {
            LOG.warn("Going on without what {} has lost: {}", each.file(), each.records());
            Disk.delete(LogFileUtils.offsetIndexFile(each.log().dir().toFile(), each.base())
                    .toPath());
            SyncedEnds.forget(each.log());
            Flaw flaw = each.flaw();
            if (flaw != null) {
                cut(each.file(), flaw);
            }
        }
    }

    /// It keeps a copy of the whole file, under a name that Kafka ignores.
    private static void cut(Path segment, Flaw flaw) throws IOException {
        Path copy = segment.resolveSibling("tidewater-damaged-" + flaw.offset());
        Utils.flushFileIfExists(Files.copy(segment, copy, StandardCopyOption.REPLACE_EXISTING));
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.truncate(flaw.position()).force(true);
        }
    }

    static List<Lost> find(Disk disk) throws IOException {
        Map<LogFiles, Long> synced = syncedEnds(disk);
        Set<LogFiles> logs = new LinkedHashSet<>(disk.logs());
        logs.addAll(synced.keySet());
        List<Lost> all = new ArrayList<>();
        for (LogFiles log : logs.stream().filter(LogFiles::isInUse).toList()) {
            NavigableMap<Long, Lost> bySegment = new TreeMap<>();
            if (isListed(log)) {
                for (long base : Segments.lostFromList(log)) {
                    bySegment.put(
                            base,
                            Lost.between(log, base, SegmentList.read(log.dir()).higherKey(base)));
                }
            } else {
                gaps(disk, log).forEach((first, next) -> bySegment.put(first, Lost.between(log, first, next)));
            }
            lostBatches(log, synced.getOrDefault(log, 0L)).forEach(lost -> bySegment.putIfAbsent(lost.base(), lost));
            all.addAll(bySegment.values());
        }
        LogFiles metadata = disk.metadata().files();
        if (disk.caughtUp().isNoted() && !synced.isEmpty() && metadata.files("").isEmpty()) {
            all.add(new Lost(metadata, 0, "the list of topics, without which all of them are lost"));
        }
        return all;
    }

    private static Map<LogFiles, Long> syncedEnds(Disk disk) {
        try {
            return SyncedEnds.of(disk);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tell how far the logs reached", e); // The metadata is damaged, which is found by itself.
            return Map.of();
        }
    }

    private static List<Lost> lostBatches(LogFiles log, long syncedEnd) throws IOException {
        Flaws.Reading reading;
        try {
            reading = Flaws.read(log, _ -> {});
        } catch (RuntimeException e) {
            LOG.warn("Cannot read the batches of {}, which is left to Kafka", log.dir(), e);
            return List.of();
        }
        List<Flaw> flaws = reading.flaws().stream()
                .filter(flaw -> flaw.offset() < syncedEnd || !flaw.mayBeTornEnd())
                .toList();
        List<Lost> lost =
                new ArrayList<>(flaws.stream().map(flaw -> Lost.at(log, flaw)).toList());
        if (reading.end() < syncedEnd) {
            List<Path> segments = log.files(LogFileUtils.LOG_FILE_SUFFIX);
            long last = segments.isEmpty() ? 0 : LogFiles.base(segments.getLast());
            lost.add(new Lost(log, last, Lost.offsets(reading.end(), null)));
        }
        return lost;
    }

    private static boolean isListed(LogFiles log) throws IOException {
        try {
            return Segments.isListed(log);
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            LOG.warn("The list of segments in {} is damaged", log.dir(), e);
            return false;
        }
    }

    /// A log that cannot be read is left to [Admission] and to Kafka.
    private static Map<Long, Long> gaps(Disk disk, LogFiles log) {
        try {
            Map<Long, Long> gaps = Segments.gaps(log);
            String topic =
                    UnifiedLog.parseTopicPartitionName(log.dir().toFile()).topic();
            return gaps.isEmpty() || disk.metadata().compacted().contains(topic) ? Map.of() : gaps;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot look for gaps in {}", log.dir(), e);
            return Map.of();
        }
    }

    private static String explain(List<Lost> lost, int self) {
        return "Files are gone, damaged or cut short, and no other broker has a copy: %s. Stop this broker and put them back. If you cannot, 'tidewater go-on-without %d' gives up the records that are missing."
                .formatted(
                        String.join(
                                ", ",
                                lost.stream()
                                        .map(each -> each.file() + " (" + each.records() + ")")
                                        .toList()),
                        self);
    }
}
