package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Stretch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Tells a hole in a compacted sink from compaction, during one pass.
///
/// What is missing has been lost if it lies behind two records with one key that are both still there, and too young
/// to be compacted. Neither sign would do alone. A wrong clock has Kafka compact young records, and a replica that has
/// been away keeps its own old records in front of a copy of what the others have compacted.
final class CompactedHoles {
    /// Two offsets with the same key, and the timestamp at the second.
    private record Witness(long first, long second, long stampMs) {}

    private final Log log;
    private final Partition sink;
    private final LongSupplier youngAfterMs;
    private final Consumer<Hole> onHole;
    private final Map<ByteBuffer, Long> offsetsByKey = new HashMap<>();
    /// Offsets behind the witness that the reader has not shown.
    private final Deque<Offsets> unseen = new ArrayDeque<>();

    private final List<Hole> suspects = new ArrayList<>();
    private @Nullable Witness witness;
    private @Nullable CompletableFuture<Optional<Landmark>> probe;
    private @Nullable Stretch rereading;
    private boolean isWitnessThere;
    private long next;

    /// @param youngAfterMs gives the time after which Kafka has compacted nothing, by the topic's settings
    CompactedHoles(Log log, Partition sink, LongSupplier youngAfterMs, Consumer<Hole> onHole) {
        this.youngAfterMs = youngAfterMs;
        this.log = log;
        this.sink = sink;
        this.onHole = onHole;
    }

    void beginStretch(long from) {
        offsetsByKey.clear();
        witness = witness != null && isYoung(witness.stampMs()) ? witness : null;
        next = from;
    }

    void note(LogRecord record) {
        passTo(record.offset());
        next = record.offset() + 1;
        if ((witness == null || record.offset() < witness.second())
                && !record.key().isNull()
                && isYoung(record.timestampMs())) {
            Long first = offsetsByKey.put(ByteBuffer.wrap(record.key().toArray()), record.offset());
            witness = first == null ? witness : new Witness(first, record.offset(), record.timestampMs());
        }
    }

    private boolean isYoung(long stampMs) {
        return stampMs > youngAfterMs.getAsLong();
    }

    /// @param compactedTo see [Stretch#compactedTo]. From there on, only markers and aborted records are unseen.
    void endStretch(long to, long compactedTo) {
        passTo(to);
        unseen.removeIf(gap -> gap.from() >= compactedTo);
    }

    private void passTo(long offset) {
        if (next < offset && witness != null && witness.second() < next) {
            unseen.add(new Offsets(next, offset));
        }
    }

    /// Judges a stretch that has been read, and returns whether that is over. The witness is read again last, since
    /// Kafka may have compacted it meanwhile.
    boolean judge() {
        if (!unseen.isEmpty()) {
            probeUnseen();
            return false;
        }
        Witness known = witness;
        if (known == null || suspects.isEmpty()) {
            return true;
        }
        if (rereading == null) {
            isWitnessThere = false;
            rereading = new Stretch(log, sink, new Offsets(known.first(), known.first() + 1));
        }
        rereading.read(2, _ -> isWitnessThere = true);
        if (!rereading.isDone()) {
            return false;
        }
        if (isWitnessThere && isYoung(known.stampMs())) {
            suspects.forEach(onHole);
        } else {
            witness = null;
        }
        suspects.clear();
        rereading = null;
        return true;
    }

    /// A marker is a batch of its own, and so ends at its offset.
    private void probeUnseen() {
        if (probe == null) {
            probe = log.landmarks().at(sink, unseen.getFirst().from());
        }
        if (probe.isDone()) {
            Offsets gap = unseen.removeFirst();
            Optional<Landmark> batch = probe.isCompletedExceptionally() ? Optional.empty() : probe.resultNow();
            probe = null;
            if (batch.isPresent()) {
                long last = batch.get().offset();
                if (last > gap.from()) {
                    suspects.add(new Hole(sink, gap.from(), Math.min(last, gap.to())));
                }
                if (last + 1 < gap.to()) {
                    unseen.addFirst(new Offsets(last + 1, gap.to()));
                }
            }
        }
    }

    void close() {
        if (rereading != null) {
            rereading.close();
            rereading = null;
        }
    }
}
