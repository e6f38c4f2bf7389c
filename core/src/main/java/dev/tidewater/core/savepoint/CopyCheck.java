package dev.tidewater.core.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.Stretch;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.RecordPrint;
import dev.tidewater.core.wire.RollbackHeader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Compares a lane's last copy from each bridged partition before a savepoint with its original. The copies witness
/// what a ferry had read, even if it has ended since.
final class CopyCheck {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final int STEP_OFFSETS = 2_048;
    /// The logbook's landmarks have to vouch for a partition whose last copy lies further back.
    private static final int MOST_STEPS = 32;

    private record Copy(long originOffset, RecordPrint print) {}

    /// @param ends the partitions' proven ones
    /// @param isRekeyed whether the copies have other keys than their originals
    /// @param rollback copies from before this one may be of records whose loss was accepted
    record Originals(String topic, Map<Integer, Long> ends, boolean isRekeyed, int rollback) {}

    private final Log log;
    private final Partition lane;
    private final Originals originals;
    private final CompletableFuture<Long> laneEnd;
    /// Those that have yet to be compared, by their partitions.
    private final NavigableMap<Integer, Copy> copies = new TreeMap<>();

    private long unreadTo;
    private int stepsLeft = MOST_STEPS;
    private boolean isComparing;
    private @Nullable Stretch stretch;
    private @Nullable Sighting lost;

    CopyCheck(Log log, Partition lane, long readOffset, Originals originals) {
        this.log = log;
        this.lane = lane;
        this.unreadTo = readOffset;
        this.originals = originals;
        this.laneEnd = log.provenEnd(lane);
    }

    /// Goes as far as it can without waiting, and returns whether it has ended.
    boolean advance() {
        if (!laneEnd.isDone()) {
            return false;
        }
        unreadTo = Math.min(unreadTo, laneEnd.join()); // The lane's own landmark shows if it has lost copies.

        while (stretch != null || (stretch = next()) != null) {
            try {
                stretch.read(STEP_OFFSETS + 1, isComparing ? this::compare : this::note);
                if (!stretch.isDone()) {
                    return false;
                }
            } catch (LogGapException _) {
                // A log that goes back during the survey has lost one of its new landmarks too.
            }
            close();
            if (isComparing) {
                copies.pollFirstEntry();
            }
        }
        return true;
    }

    private @Nullable Stretch next() {
        isComparing |= unreadTo <= 0
                || stepsLeft == 0
                || copies.size() == originals.ends().size();
        if (!isComparing) {
            Offsets step = new Offsets(Math.max(0, unreadTo - STEP_OFFSETS), unreadTo);
            unreadTo = step.from();
            stepsLeft--;
            return new Stretch(log, lane, step);
        }
        if (lost != null || copies.isEmpty()) {
            return null;
        }
        Sighting original = awaited();
        long offset = original.landmark().offset();
        if (offset >= originals.ends().getOrDefault(copies.firstKey(), 0L)) {
            lost = original;
            return null;
        }
        return new Stretch(log, original.partition(), new Offsets(offset, offset + 1), Log.Isolation.COMMITTED);
    }

    private void note(LogRecord record) {
        Slice header = record.header(ORIGIN_HEADER);
        Origin origin = header == null ? null : Origin.claimedBy(header);
        if (origin == null
                || RollbackHeader.of(record) < originals.rollback()
                || !originals.ends().containsKey(origin.lane().index())) {
            return;
        }
        long offset = Origin.plainOffset(origin.offset());
        Copy known = copies.get(origin.lane().index());
        // Of two copies from one offset, the bins have taken the first.
        if (known == null || known.originOffset() < offset) {
            copies.put(origin.lane().index(), new Copy(offset, RecordPrint.of(record, true)));
        }
    }

    private void compare(LogRecord original) {
        if (!copies.firstEntry()
                .getValue()
                .print()
                .mayBeCopyOf(RecordPrint.of(original, false), originals.isRekeyed())) {
            lost = awaited();
        }
    }

    private Sighting awaited() {
        return new Sighting(
                new Partition(originals.topic(), copies.firstKey()),
                Landmark.reached(copies.firstEntry().getValue().originOffset()));
    }

    /// Empty unless an original is beyond its partition's end, or another record has its offset.
    Optional<Sighting> lost() {
        return Optional.ofNullable(lost);
    }

    void close() {
        if (stretch != null) {
            stretch.close();
            stretch = null;
        }
    }
}
