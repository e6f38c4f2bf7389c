package dev.tidewater.core.bridge;

import static java.util.Comparator.comparingLong;

import dev.tidewater.core.bridge.Inflow.Receiver;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Migration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// Decides which of a bridged topic's partitions is read next, and how far time may go meanwhile. It holds no record
/// itself, and gives none a time. Each way of taking records throws [LogGapException] if a partition is no longer the
/// one that was being read.
final class Merge implements AutoCloseable {
    /// Each scan has a reader, with the memory of what that has fetched.
    private static final int MOST_SCANS = 8;

    /// Bounds the records that arrive in one millisecond, which have to fit the heap. Each counts as some bytes more.
    private static final int MOST_BYTES_AT_ONCE = 4 << 20;

    private static final int RECORD_BYTES = 256;

    /// What one turn has done.
    ///
    /// @param taken how many records it has handed on
    /// @param scanned how many it has only looked at
    /// @param boundMs time must stay below this
    record Turn(int taken, int scanned, long boundMs) {}

    private record Head(Inflow inflow, long timeMs) {}

    private static final Comparator<Head> EARLIEST_FIRST =
            comparingLong(Head::timeMs).thenComparingInt(head -> head.inflow.partition.index());

    private final List<Inflow> all = new ArrayList<>();
    /// The index of the partition whose turn it is.
    private int next;

    void add(Inflow inflow) {
        all.add(inflow);
    }

    void probe(long presentMs) {
        all.forEach(inflow -> inflow.probe(presentMs));
    }

    /// For some partitions, an offset up to which it has records at hand. They take turns, if there are too many.
    Map<Integer, Long> fetchedEnds() {
        Map<Integer, Long> ends = new TreeMap<>();
        long[] room = {MOST_BYTES_AT_ONCE};
        for (int left = all.size(); left > 0 && room[0] > 0; left--) {
            Inflow inflow = all.get(next);
            next = (next + 1) % all.size();
            long end = inflow.fetchedEnd((int) (room[0] / RECORD_BYTES), record -> {
                room[0] -= (long) RECORD_BYTES
                        + record.key().length()
                        + record.value().length();
                return room[0] > 0;
            });
            if (end > inflow.position()) {
                ends.put(inflow.partition.index(), end);
            }
        }
        return ends;
    }

    /// Hands on up to `limit` of the fetched records before these offsets, and returns how many.
    int takeBefore(Map<Integer, Long> ends, int limit, Receiver receiver) {
        int taken = 0;
        for (Map.Entry<Integer, Long> end : ends.entrySet()) {
            taken += end.getKey() < all.size()
                    ? all.get(end.getKey()).takeBefore(end.getValue(), limit - taken, receiver)
                    : 0;
        }
        return taken;
    }

    /// The first offset of a partition that has not been handed on.
    long positionIn(int partition) {
        return partition < all.size() ? all.get(partition).position() : 0;
    }

    /// For records that their bins put in order, so that the order here changes no result. A backlog is scanned first,
    /// and then read where it holds time back, so that few records have to wait in the bins.
    ///
    /// @param passedMs the time that the lanes have reached
    Turn takeToSort(int limit, long latenessMs, long passedMs, long presentMs, Receiver receiver) {
        int scanned = scan(false, limit, passedMs, presentMs);
        int taken = takeInTurns(Inflow::isLive, limit, receiver) + takeEarliest(limit, latenessMs, receiver);
        return new Turn(taken, scanned, least(inflow -> inflow.boundMs(latenessMs)));
    }

    /// Only finds out how far time may go, by scanning all that is left.
    Turn scanAll(int limit, long latenessMs, long passedMs, long presentMs) {
        return new Turn(0, scan(true, limit, passedMs, presentMs), least(inflow -> inflow.boundMs(latenessMs)));
    }

    private int scan(boolean scansAll, int limit, long passedMs, long presentMs) {
        int scanned = 0;
        int scans = 0;
        for (Inflow inflow : all) {
            inflow.review(presentMs);
            if (inflow.awaitsScan(scansAll) && scans++ < MOST_SCANS) {
                scanned += inflow.scan(passedMs, MOST_SCANS * limit, presentMs);
            }
        }
        return scanned;
    }

    private int takeInTurns(Predicate<Inflow> mayGo, int limit, Receiver receiver) {
        int taken = 0;
        for (int left = all.size(); left > 0 && taken < limit; left--) {
            Inflow inflow = all.get(next);
            next = (next + 1) % all.size();
            taken += mayGo.test(inflow) ? inflow.take(limit - taken, receiver) : 0;
        }
        return taken;
    }

    private int takeEarliest(int limit, long latenessMs, Receiver receiver) {
        Inflow earliest = null;
        for (Inflow inflow : all) {
            if (inflow.trustedMs() == 0) {
                return 0;
            }
            if (inflow.hasScanned()
                    && (earliest == null || inflow.boundMs(latenessMs) < earliest.boundMs(latenessMs))) {
                earliest = inflow;
            }
        }
        return earliest == null ? 0 : earliest.take(limit, receiver);
    }

    /// For records that count as they come. It hands on the partitions' heads by their times, each once no other
    /// partition can be expected to get an earlier one. Returns how many.
    int takeInOrder(int limit, long presentMs, LongUnaryOperator timeOf, Receiver receiver) {
        all.forEach(inflow -> inflow.review(presentMs));
        Queue<Head> heads = new PriorityQueue<>(EARLIEST_FIRST);
        ToLongFunction<Inflow> findHead = inflow -> {
            OptionalLong stampMs = inflow.headStampMs();
            if (stampMs.isEmpty()) {
                return inflow.trustedMs();
            }
            heads.add(new Head(inflow, timeOf.applyAsLong(stampMs.getAsLong())));
            return Long.MAX_VALUE;
        };
        long quietMs = least(findHead);
        int taken = 0;
        while (taken < limit && !heads.isEmpty() && heads.element().timeMs() <= Math.max(0, quietMs)) {
            Inflow first = heads.remove().inflow();
            taken += first.take(1, receiver);
            quietMs = Math.min(quietMs, findHead.applyAsLong(first));
        }
        return taken;
    }

    /// For the rows of a table that is loaded first, which count in the order of their copies. It hands on the least
    /// timestamp among the partitions' heads, once each partition that has more such rows shows one.
    ///
    /// @param end gives the offset before which a partition's rows are loaded first
    /// @return how many it has handed on, or empty if none is left
    OptionalInt takeLoaded(int limit, long presentMs, ToLongFunction<Partition> end, Receiver receiver) {
        Queue<Head> heads = new PriorityQueue<>(EARLIEST_FIRST);
        Predicate<Inflow> findsHead = inflow -> {
            OptionalLong stampMs = inflow.headStampMs();
            if (inflow.position() >= end.applyAsLong(inflow.partition)) {
                return true;
            }
            stampMs.ifPresent(ms -> heads.add(new Head(inflow, ms)));
            // One that has been drained before that end has lost records.
            return stampMs.isPresent() || inflow.trustedMs() > 0;
        };
        boolean knowsAll = true;
        for (Inflow inflow : all) {
            inflow.review(presentMs);
            knowsAll &= findsHead.test(inflow);
        }
        if (knowsAll && heads.isEmpty()) {
            return OptionalInt.empty();
        }
        int taken = 0;
        while (knowsAll && taken < limit && !heads.isEmpty()) {
            Inflow first = heads.remove().inflow();
            taken += first.take(1, receiver);
            knowsAll = findsHead.test(first);
        }
        return OptionalInt.of(taken);
    }

    /// Has each partition look for its next record, which shows whether it stands at a [Gap].
    void survey() {
        for (Inflow inflow : all) {
            var _ = inflow.headStampMs();
        }
    }

    /// Whether it has handed on all before these offsets of the first partitions.
    boolean hasReached(List<Long> ends) {
        return IntStream.range(0, ends.size()).allMatch(index -> all.get(index).position() >= ends.get(index));
    }

    /// 0 while it knows of no partition.
    private long least(ToLongFunction<Inflow> timeMs) {
        long leastMs = all.isEmpty() ? 0 : Long.MAX_VALUE;
        for (Inflow inflow : all) {
            leastMs = Math.min(leastMs, timeMs.applyAsLong(inflow));
        }
        return leastMs;
    }

    /// Up to when it has watched every partition without an outage.
    long watchedMs() {
        return least(Inflow::trustedMs);
    }

    /// Whether some partition has yet to reach the offset that a migration noted as its end.
    boolean isBefore(Migration migration) {
        return all.stream().anyMatch(inflow -> inflow.position() < migration.end(inflow.partition) && !inflow.atEnd());
    }

    /// Whether it has handed on all that there is.
    boolean isLevel() {
        return all.stream().allMatch(Inflow::atEnd);
    }

    /// For each partition, the first offset that has not been handed on.
    Map<Integer, Long> positions() {
        Map<Integer, Long> positions = new TreeMap<>();
        all.forEach(inflow -> positions.put(inflow.partition.index(), inflow.position()));
        return positions;
    }

    @Override
    public void close() {
        all.forEach(Inflow::close);
    }
}
