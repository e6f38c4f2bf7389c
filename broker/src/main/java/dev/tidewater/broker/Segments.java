package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/// Reads a whole log, and throws if it lacks anything but its end. Comparing ends would not show that. Kafka would take
/// the log for a trimmed or compacted one, and as its leader hand it on as such.
final class Segments {
    /// A segment or one of its indexes, also after Kafka has renamed it.
    private static final String ANY_PART = "(log|index|timeindex)(\\..+)?";

    private static final String RENAMED_PART = "(log|index|timeindex)\\..+";
    private static final String ANY_LOG = "log(\\..+)?";

    private final LogFiles files;
    private final OffsetSums sums;
    private final NavigableSet<Long> bases;
    /// The segments at whose base no batch has ended.
    private final NavigableSet<Long> unjoined;

    /// The first offset of each range that no batch holds, and the offset after it.
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private long next;
    /// A topic that is no longer compacted keeps its gaps. Compaction shows in gaps within segments, and in the renamed
    /// files of one that it was removing.
    private boolean wasCompacted;

    private Segments(LogFiles files) throws IOException {
        this.files = files;
        sums = new OffsetSums(files);
        bases = named(files, "log");
        next = files.start();
        unjoined = new TreeSet<>(bases.tailSet(next, false));
        wasCompacted = !bases.containsAll(named(files, RENAMED_PART).tailSet(next, false));
    }

    /// Returns the files that lie beyond a gap in the unsynced part, the last first. A power cut can leave such a gap,
    /// which Kafka would not notice.
    ///
    /// @param recoveryPoint Kafka itself cuts the log at a bad batch from that offset's segment on
    static List<Path> check(LogFiles files, long recoveryPoint, boolean compacted) throws IOException {
        Segments segments = new Segments(files);
        segments.checkNames();
        return segments.checkBatches(recoveryPoint, compacted);
    }

    /// The gaps between a log's segments, up to the first batch that cannot be read. There are none if it shows signs
    /// of compaction.
    static NavigableMap<Long, Long> gaps(LogFiles files) throws IOException {
        Segments segments = new Segments(files);
        files.scan(0, segments::accept);
        Long following = segments.bases.higher(segments.next);
        if (following != null) {
            segments.gaps.put(segments.next, following);
        }
        return segments.wasCompacted ? new TreeMap<>() : segments.gaps;
    }

    /// Kafka notes a log's new start among its epochs, then renames a segment and its indexes, and only then deletes
    /// them. Compaction keeps the first segment's name.
    private void checkNames() throws IOException {
        NavigableSet<Long> orphans = named(files, "(time)?index");
        orphans.removeAll(named(files, ANY_LOG));
        if (!orphans.isEmpty()) {
            throw new IOException("the segment at offset " + orphans.first() + " is missing");
        }
        Map.Entry<Long, Integer> first = files.epochs().firstEntry();
        if (first != null && named(files, ANY_PART).floor(first.getKey()) == null) {
            throw new IOException("the segment with offset " + first.getKey() + " is missing");
        }
    }

    private List<Path> checkBatches(long recoveryPoint, boolean compacted) throws IOException {
        OptionalLong torn = files.scan(0, this::accept);
        NavigableSet<Long> changed = sums.finish();
        if (!changed.isEmpty()) {
            throw new IOException("a batch's offset has changed in the segment at offset " + changed.first());
        }
        Long afterTorn = bases.higher(torn.orElse(Long.MAX_VALUE));
        if (afterTorn != null && afterTorn <= recoveryPoint) {
            throw new IOException("a batch after offset " + next + " is damaged");
        }
        Long afterGap = compacted || wasCompacted ? afterListedLoss() : unjoined.ceiling(0L);
        if (afterGap == null || afterGap > torn.orElse(Long.MAX_VALUE)) {
            return List.of();
        }
        if (afterGap <= recoveryPoint) {
            throw new IOException("records before offset " + afterGap + " are missing");
        }
        return files.files("").reversed().stream()
                .filter(file -> isNamed(file, ".+") && LogFiles.base(file) >= afterGap)
                .toList();
    }

    /// The segment after the first one that is lost.
    private @Nullable Long afterListedLoss() throws IOException {
        Long lost = lostFromList(files).ceiling(files.start());
        return lost == null ? null : bases.higher(lost);
    }

    /// Whether the log has a [SegmentList]. One that lacks a segment is out of date, as after a crash amid a roll.
    static boolean isListed(LogFiles files) throws IOException {
        return SegmentList.read(files.dir()).keySet().containsAll(named(files, "log"));
    }

    /// The bases of the segments that are gone, or shorter than their list says.
    static NavigableSet<Long> lostFromList(LogFiles files) throws IOException {
        NavigableMap<Long, Long> lost = SegmentList.read(files.dir());
        if (!isListed(files)) {
            return new TreeSet<>();
        }
        for (Path file : files.files("")) {
            if (isNamed(file, ANY_LOG) && Files.size(file) >= lost.getOrDefault(LogFiles.base(file), 0L)) {
                lost.remove(LogFiles.base(file));
            }
        }
        return lost.navigableKeySet();
    }

    private void accept(MemoryRecords one) {
        RecordBatch batch = one.firstBatch();
        sums.add(batch);
        wasCompacted |= (batch.baseOffset() != next && !bases.contains(batch.baseOffset()))
                || batch.countOrNull() < batch.nextOffset() - batch.baseOffset();
        if (!wasCompacted && batch.baseOffset() > next) {
            gaps.put(next, batch.baseOffset());
        }
        next = batch.nextOffset();
        unjoined.remove(next);
    }

    /// The offsets in the names of the files whose suffixes match.
    private static NavigableSet<Long> named(LogFiles files, String suffixes) throws IOException {
        return files.files("").stream()
                .filter(file -> isNamed(file, suffixes))
                .map(LogFiles::base)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isNamed(Path file, String suffixes) {
        return file.getFileName().toString().matches("\\d{20}\\." + suffixes);
    }
}
