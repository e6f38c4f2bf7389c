package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.jspecify.annotations.Nullable;

/// Reads a whole log, and finds the first bad batch of each segment.
final class Flaws {
    private static final String UNREADABLE = "a batch is damaged";

    /// @param position how many of the segment's bytes are sound
    /// @param offset the first that those do not hold
    /// @param following the next segment's base, if there is one
    record Flaw(
            long base, long position, long offset, @Nullable Long following, String reason) {
        /// Whether a crash amid an append looks the same.
        boolean mayBeTornEnd() {
            return following == null && reason.equals(UNREADABLE);
        }
    }

    /// @param end the offset after the last sound batch
    record Reading(List<Flaw> flaws, long end, @Nullable Gap lastGap) {}

    private record Sound(long bytes, long end) {}

    private final LogFiles log;
    private final LogFiles.Visitor onBatch;
    private final OffsetSums sums;
    private final NavigableMap<Long, Long> sizes = new TreeMap<>();
    private final Map<Long, Sound> sound = new HashMap<>();
    private long next;
    private @Nullable Gap lastGap;

    private Flaws(LogFiles log, LogFiles.Visitor onBatch) throws IOException {
        this.log = log;
        this.onBatch = onBatch;
        next = log.start();
        sums = new OffsetSums(log);
        for (Path segment : log.files(LogFileUtils.LOG_FILE_SUFFIX)) {
            sizes.put(LogFiles.base(segment), Files.size(segment));
        }
    }

    /// A torn end counts as a flaw too. Only the caller knows how far the log must reach.
    static Reading read(LogFiles log, LogFiles.Visitor onBatch) throws IOException {
        return new Flaws(log, onBatch).read();
    }

    private Reading read() throws IOException {
        Map<Long, Flaw> flaws = new TreeMap<>();
        Flaw flaw = firstFrom(0);
        while (flaw != null) {
            flaws.put(flaw.base(), flaw);
            Long following = flaw.following();
            flaw = following == null ? null : firstFrom(following);
        }
        for (long base : sums.finish()) {
            flaws.put(base, new Flaw(base, 0, base, sizes.higherKey(base), "a batch's offset has changed"));
        }
        return new Reading(
                List.copyOf(flaws.values()),
                sizes.isEmpty() ? 0 : soundOf(sizes.lastKey()).end(),
                lastGap);
    }

    private @Nullable Flaw firstFrom(long firstBase) throws IOException {
        String reason = UNREADABLE;
        try {
            if (log.scanSegments(firstBase, this::accept).isEmpty()) {
                return null;
            }
        } catch (Headers.Damage e) {
            reason = String.valueOf(e.getMessage());
        }
        for (Map.Entry<Long, Long> segment : sizes.tailMap(firstBase, true).entrySet()) {
            long base = segment.getKey();
            Sound part = soundOf(base);
            if (part.bytes() < segment.getValue()) {
                return new Flaw(base, part.bytes(), part.end(), sizes.higherKey(base), reason);
            }
        }
        return null; // It lies in what Kafka has appended since.
    }

    private Sound soundOf(long base) {
        return sound.getOrDefault(base, new Sound(0, base));
    }

    private void accept(MemoryRecords one) throws IOException {
        RecordBatch batch = one.firstBatch();
        Long base = sizes.floorKey(batch.baseOffset());
        if (base != null) {
            sound.put(base, new Sound(soundOf(base).bytes() + batch.sizeInBytes(), batch.nextOffset()));
        }
        if (batch.baseOffset() > next) {
            lastGap = new Gap(next, batch.baseOffset());
        }
        next = batch.nextOffset();
        sums.add(batch);
        onBatch.accept(one);
    }
}
