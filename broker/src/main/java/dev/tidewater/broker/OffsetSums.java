package dev.tidewater.broker;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells whether a batch of a log with gaps has changed its offset since the log was last read whole. Within a gap,
/// its neighbours cannot show that, so each reading leaves a sum of every segment's offsets for the next one.
///
/// A sum counts only for the same batches in the same file, so it does not matter what Kafka has done in between.
final class OffsetSums {
    static final String FILE = "tidewater-offsets";

    private static final Logger LOG = LoggerFactory.getLogger(OffsetSums.class);

    /// Of a segment's first `bytes`. Each sum changes with any one of its terms.
    private record Sum(long inode, long bytes, long checksums, long offsets) {
        Sum and(Sum next) {
            return new Sum(inode, bytes + next.bytes, 31 * checksums + next.checksums, 31 * offsets + next.offsets);
        }

        boolean contradicts(Sum other) {
            return inode == other.inode
                    && bytes == other.bytes
                    && checksums == other.checksums
                    && offsets != other.offsets;
        }

        String line(long base) {
            return "%d %d %d %d %d".formatted(base, inode, bytes, checksums, offsets);
        }
    }

    private final Path file;
    private final NavigableMap<Long, Long> inodes = new TreeMap<>();
    private final Map<Long, Sum> noted = new HashMap<>();
    private final Map<Long, Sum> found = new TreeMap<>();
    private final NavigableSet<Long> changed = new TreeSet<>();
    private long next;
    private boolean hasGaps;

    OffsetSums(LogFiles log) throws IOException {
        file = log.dir().resolve(FILE);
        next = log.start();
        for (Path segment : log.files(LogFileUtils.LOG_FILE_SUFFIX)) {
            inodes.put(LogFiles.base(segment), (Long) Files.getAttribute(segment, "unix:ino"));
        }
        for (String line : Notes.read(file).lines().toList()) {
            try {
                long[] words = Stream.of(line.split(" ", -1))
                        .mapToLong(Long::parseLong)
                        .toArray();
                noted.put(words[0], new Sum(words[1], words[2], words[3], words[4]));
            } catch (NumberFormatException | IndexOutOfBoundsException _) {
                LOG.warn("Ignoring a damaged line of {}", file);
            }
        }
    }

    /// To be called for every batch, from the log's first on.
    void add(RecordBatch batch) {
        hasGaps |= batch.baseOffset() != next;
        next = batch.nextOffset();
        Map.Entry<Long, Long> segment = inodes.floorEntry(batch.baseOffset());
        if (segment != null) {
            Sum own = new Sum(segment.getValue(), batch.sizeInBytes(), batch.checksum(), batch.baseOffset());
            Sum sum = found.merge(segment.getKey(), own, Sum::and);
            if (sum.contradicts(noted.getOrDefault(segment.getKey(), sum))) {
                changed.add(segment.getKey());
            }
        }
    }

    /// The bases of the segments in which an offset has changed. If there are none, this reading's sums are noted.
    NavigableSet<Long> finish() {
        String text = found.entrySet().stream()
                .map(each -> each.getValue().line(each.getKey()))
                .collect(joining("\n"));
        try {
            if (hasGaps && changed.isEmpty() && !text.equals(Notes.read(file))) {
                Notes.write(file, text);
            }
        } catch (IOException e) {
            LOG.warn("Cannot write {}", file, e); // A full disk is no damage to the log.
        }
        return changed;
    }
}
