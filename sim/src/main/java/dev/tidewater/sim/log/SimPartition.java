package dev.tidewater.sim.log;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.RewoundException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/// The replicated part of one partition, with what its leader knows of each producer. An append that a failover
/// would undo looks to a client like one that never arrived, so the unreplicated tail needs no model.
public final class SimPartition {
    private static final long NO_TRANSACTION = Long.MAX_VALUE;
    private static final long MOST_STALE_MS = 10_000;

    private final Partition name;
    private final Scheduler scheduler;
    private final LongSupplier fenceMemoryNs;
    private final Lineage lineage = new Lineage();
    /// For each producer, the offset of its last record.
    private final Map<Long, Long> lastOffsets = new TreeMap<>();

    private final Map<Long, Long> fenceOffsets = new HashMap<>();
    private final Map<Long, Long> nextSequences = new HashMap<>();
    private final Map<Long, Long> fencedAtNs = new HashMap<>();
    private final List<Consumer<Stored>> observers = new ArrayList<>();
    private final List<Hole> holes = new ArrayList<>();
    /// By the end at the time of each trimming, the start before it.
    private final NavigableMap<Long, Long> startsUntil = new TreeMap<>();

    private final BitSet aborted = new BitSet();
    /// A loss replaces it, so that readers keep what they have fetched.
    private List<Stored> records = new ArrayList<>();

    private List<Runnable> waitingFetches = new ArrayList<>();
    private LongUnaryOperator clock = LongUnaryOperator.identity();
    /// What outside producers' clocks show, while the topic is set to keep their stamps.
    private @Nullable LongUnaryOperator producersClock;

    private boolean isCompactable;
    private long start;
    private long end;
    private long readersOvertaken;
    private long transactionStart = NO_TRANSACTION;

    SimPartition(Partition name, Scheduler scheduler, LongSupplier fenceMemoryNs) {
        this.name = name;
        this.scheduler = scheduler;
        this.fenceMemoryNs = fenceMemoryNs;
    }

    public Partition name() {
        return name;
    }

    /// Every visible record that there has been, trimmed or not.
    public List<Stored> records() {
        return Collections.unmodifiableList(records);
    }

    public List<Stored> recordsFrom(long offset) {
        return List.copyOf(records.subList(indexOf(offset), records.size()));
    }

    /// The first record from an offset on.
    public Stored at(long offset) {
        return records.get(indexOf(offset));
    }

    /// The offset after the last hidden record before this one, or 0.
    long hiddenTo(long offset) {
        long to = aborted.isEmpty() ? 0 : aborted.previousSetBit(Math.toIntExact(offset) - 1) + 1L;
        return !isCompactable
                ? to
                : holes.stream()
                        .filter(hole -> hole.from() < offset)
                        .mapToLong(Hole::to)
                        .reduce(to, Math::max);
    }

    /// Has readers take its holes for compaction.
    public void setCompactable() {
        isCompactable = true;
    }

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    /// Tells of each record at the moment when it becomes part of the log.
    public void observe(Consumer<Stored> observer) {
        observers.add(observer);
    }

    /// Sets what the leader's clock shows, given the true time.
    public void setClock(LongUnaryOperator shownMs) {
        clock = shownMs;
    }

    /// Has records keep their producers' stamps, as `CreateTime` does, or with null has the leader stamp them again.
    public void setProducersClock(@Nullable LongUnaryOperator shownMs) {
        producersClock = shownMs;
    }

    /// How far the stamp in its answer to an append is ahead of the true time, if there is one.
    OptionalLong stampAheadMs() {
        return producersClock == null
                ? OptionalLong.of(clock.applyAsLong(scheduler.wallMs()) - scheduler.wallMs())
                : OptionalLong.empty();
    }

    /// Appends for an outside producer.
    public void produce(Payload payload) {
        add(requireNonNullElse(producersClock, clock).applyAsLong(scheduler.wallMs()), Stored.OUTSIDER, payload);
    }

    /// Appends a record of an earlier log, at its own offset if that is still free.
    public void replay(long offset, long timestampMs, Payload payload) {
        end = Math.max(end, offset);
        add(timestampMs, Stored.OUTSIDER, payload);
    }

    /// Uses up offsets, as markers and aborted records do.
    public void skip(int offsets) {
        lineage.onAppend(end, clock.applyAsLong(scheduler.wallMs()));
        end += offsets;
        answerFetches();
    }

    /// Holds readers of committed records at an offset, as an open transaction does.
    public void holdAt(long offset) {
        transactionStart = offset;
        answerFetches();
    }

    public boolean isHeld() {
        return transactionStart != NO_TRANSACTION;
    }

    public void release() {
        holdAt(NO_TRANSACTION);
    }

    /// Hides the records between two offsets from readers, as the abort of their transaction does.
    public void abort(int from, int to) {
        aborted.set(from, to);
    }

    public boolean isAborted(Stored record) {
        return aborted.get(Math.toIntExact(record.offset()));
    }

    /// As Kafka does, it refuses an offset beyond its end, which a loss can leave somebody with.
    public void trim(long offset) {
        if (offset > start && offset <= end) {
            startsUntil.putIfAbsent(end, start);
            start = offset;
        }
    }

    /// Loses all from an offset on, fences included. Returns the last record of each producer that has lost any.
    Map<Long, Landmark> goBackTo(long offset) {
        scheduler.note(() -> name + " goes back from " + end + " to " + offset);
        Map<Long, Landmark> lost = new TreeMap<>();
        lastOffsets.forEach((producer, last) -> {
            if (last >= offset) {
                lost.put(producer, lineage.at(last));
            }
        });
        lastOffsets.keySet().removeAll(lost.keySet());
        fenceOffsets.values().removeIf(marker -> marker >= offset);
        fencedAtNs.keySet().retainAll(fenceOffsets.keySet());
        records = new ArrayList<>(records.subList(0, indexOf(offset)));
        aborted.clear(Math.toIntExact(offset), Integer.MAX_VALUE);
        lineage.goBackTo(offset);
        if (start > offset) {
            // A disk that lacks those records has not heard of their trimming either.
            NavigableMap<Long, Long> later = startsUntil.tailMap(offset, true);
            start = later.firstEntry().getValue();
            later.clear();
        }
        end = offset;
        answerFetches();
        return lost;
    }

    /// Loses the records between two offsets, and keeps its end, as when a segment is gone.
    public void loseBetween(long from, long to) {
        holes.add(new Hole(name, from, to));
        records = new ArrayList<>(records);
        records.subList(indexOf(from), indexOf(to)).clear();
    }

    /// The holes that begin between two offsets.
    List<Hole> holesBetween(long from, long to) {
        return holes.isEmpty() || isCompactable
                ? List.of()
                : holes.stream()
                        .filter(hole -> from <= hole.from() && hole.from() < to)
                        .toList();
    }

    /// The first offset from this one on that is in no hole.
    private long pastHoles(long offset) {
        for (Hole hole : holes) {
            if (hole.from() <= offset && offset < hole.to()) {
                return pastHoles(hole.to());
            }
        }
        return offset;
    }

    /// Null outside the log.
    @Nullable
    Landmark landmarkAt(long offset) {
        return offset >= start && pastHoles(offset) < end ? lineage.at(pastHoles(offset)) : null;
    }

    /// That of a producer's last record, if the log still has it.
    @Nullable
    Landmark lastOf(long producer) {
        Long offset = lastOffsets.get(producer);
        return offset == null ? null : lineage.at(offset);
    }

    public boolean hasLost(Landmark seen) {
        return seen.offset() >= end
                || (seen.offset() >= start && seen.isContradictedBy(lineage.at(pastHoles(seen.offset()))));
    }

    /// The list that holds its records until its next loss.
    List<Stored> life() {
        return records;
    }

    /// What a fetch is answered with if its offset is not in the log or the reader's landmark is lost, or null.
    @Nullable
    LogGapException gapAt(long offset, @Nullable Landmark seen) {
        if (seen != null && hasLost(seen)) {
            return new RewoundException(new Sighting(name, seen));
        }
        if (offset >= start && offset <= end) {
            return null;
        }
        if (offset > end) {
            return new RewoundException(new Sighting(name, Landmark.reached(offset - 1)));
        }
        String text = "%s holds offsets %d to %d, but %d is needed".formatted(name, start, end, offset);
        readersOvertaken++;
        return new TrimmedException(text, start);
    }

    /// How many fetches have asked for records that had been trimmed.
    public long readersOvertaken() {
        return readersOvertaken;
    }

    /// Whether the producer was ever fenced here, even if the broker has forgotten.
    public boolean wasFenced(long producer) {
        return fencedAtNs.containsKey(producer);
    }

    /// As a broker does when a producer has been silent for long.
    void forgetBatches(long producer) {
        nextSequences.remove(producer);
    }

    /// Appends a batch unless it is a repeat. Returns false if its producer is fenced.
    ///
    /// @param datesMs the records' own timestamps, if they have any
    boolean append(long producer, long sequence, List<Payload> batch, List<Long> datesMs) {
        Long fencedNs = fencedAtNs.get(producer);
        if (fencedNs != null && scheduler.nowNs() - fencedNs < fenceMemoryNs.getAsLong()) {
            return false;
        }
        if (sequence >= nextSequences.getOrDefault(producer, 0L)) {
            nextSequences.put(producer, sequence + batch.size());
            long timestampMs = clock.applyAsLong(scheduler.wallMs());
            for (int index = 0; index < batch.size(); index++) {
                boolean isDated = producersClock != null && !datesMs.isEmpty();
                add(isDated ? datesMs.get(index) : timestampMs, producer, batch.get(index));
            }
            lastOffsets.put(producer, end - 1);
        }
        return true;
    }

    /// Returns the marker's offset.
    public long fence(long producer) {
        scheduler.note(() -> name + "@" + end + " fences #" + producer);
        fencedAtNs.put(producer, scheduler.nowNs());
        fenceOffsets.putIfAbsent(producer, end);
        nextSequences.remove(producer);
        skip(1);
        return end - 1;
    }

    long end(Isolation isolation) {
        return isolation == Isolation.COMMITTED ? Math.min(end, transactionStart) : end;
    }

    /// The end that the most outdated leader knows.
    long oldEnd() {
        long sinceMs = scheduler.wallMs() - MOST_STALE_MS;
        for (int index = records.size() - 1; index >= 0; index--) {
            if (records.get(index).timestampMs() < sinceMs) {
                return records.get(index).offset() + 1;
            }
        }
        return 0;
    }

    /// The index among [#records] of the first one at or after an offset.
    int indexOf(long offset) {
        return indexOf(records, offset);
    }

    static int indexOf(List<Stored> records, long offset) {
        int low = 0;
        for (int high = records.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (records.get(middle).offset() < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /// The offset after so many records from one on, or [Long#MAX_VALUE] if that takes in all.
    long endOfFetch(long offset, int count) {
        int beyond = indexOf(offset) + count;
        return beyond < records.size() ? records.get(beyond).offset() : Long.MAX_VALUE;
    }

    public long bytesBetween(long from, long to) {
        long bytes = 0;
        for (int index = indexOf(from);
                index < records.size() && records.get(index).offset() < to;
                index++) {
            bytes += records.get(index).payload().bytes();
        }
        return bytes;
    }

    /// Runs a fetch once more when the partition has changed.
    void park(Runnable fetch) {
        waitingFetches.add(fetch);
    }

    private void add(long timestampMs, long producer, Payload payload) {
        lineage.onAppend(end, timestampMs);
        Stored record = new Stored(end++, timestampMs, producersClock == null, producer, payload);
        records.add(record);
        observers.forEach(observer -> observer.accept(record));
        answerFetches();
    }

    private void answerFetches() {
        if (!waitingFetches.isEmpty()) {
            List<Runnable> due = waitingFetches;
            waitingFetches = new ArrayList<>();
            scheduler.after(0, () -> due.forEach(Runnable::run));
        }
    }

    @Override
    public String toString() {
        return name.toString();
    }
}
