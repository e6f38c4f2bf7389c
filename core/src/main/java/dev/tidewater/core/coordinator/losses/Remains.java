package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bridge.Survivors;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// What is left of the job's logs and checkpoints. It asks each question once.
///
/// Until the answer has come it gives a hopeful one. So a caller works out its whole result, and does so again until
/// that has raised no new question.

final class Remains {
    private final Log log;
    private final RestorePoints points;
    private final Map<List<List<Footing>>, LogbookStore> stores = new HashMap<>();
    private final Map<Sighting, CompletableFuture<Boolean>> areLost = new HashMap<>();
    private final Map<Partition, CompletableFuture<Long>> ends = new HashMap<>();
    private final Map<Partition, Map<Long, CompletableFuture<Optional<Landmark>>>> batches = new HashMap<>();
    private final Map<List<List<Footing>>, CompletableFuture<List<LaneId>>> files = new HashMap<>();
    private final List<CompletableFuture<BinSet>> binQuestions = new ArrayList<>();
    private final List<CompletableFuture<?>> unanswered = new ArrayList<>();
    private final Map<FirstRecord.Question, FirstRecord> searches = new LinkedHashMap<>();
    private final Map<Survivors.Question, Survivors> comparisons = new LinkedHashMap<>();

    Remains(Log log, RestorePoints points) {
        this.points = points;
        this.log = log;
    }

    /// Gives the result once it rests on answers alone, and null until then.
    ///
    /// @throws CompletionException if a partition cannot be asked, or the work throws that on true answers
    <T> @Nullable T workOut(Function<Remains, T> work) {
        searches.values().forEach(FirstRecord::advance);
        comparisons.values().forEach(Survivors::advance);
        if (!unanswered.stream().allMatch(CompletableFuture::isDone)) {
            return null;
        }
        unanswered.clear();
        try {
            T result = work.apply(this);
            return isCertain() ? result : null;
        } catch (CompletionException e) {
            if (isCertain()) {
                throw e;
            }
            return null;
        }
    }

    /// Whether all that it has said in this attempt is true.
    boolean isCertain() {
        return unanswered.isEmpty();
    }

    boolean hasLost(Sighting seen) {
        return answer(areLost.computeIfAbsent(seen, points::isLost), false);
    }

    /// Whether a landmark that was lost is there again. Only its content proves that, since a log that has grown again
    /// has its offset too, and may have its epoch.
    boolean hasRegained(Sighting lost) {
        Landmark wanted = lost.landmark();
        return batchAt(lost.partition(), wanted.offset())
                .filter(there -> wanted.whole() && there.whole() && !wanted.isContradictedBy(there))
                .isPresent();
    }

    /// Says where the files of another layout's points are.
    void findFilesIn(LogbookStore store, List<RestorePoint> others) {
        others.forEach(point -> stores.put(point.footings(), store));
    }

    List<LaneId> damagedLanes(RestorePoint point) {
        LogbookStore other = stores.get(point.footings());
        return answer(files.computeIfAbsent(point.footings(), _ -> points.damagedLanes(point, other)), List.of());
    }

    /// It asks one such question at a time, since each can take long.
    BinSet damagedBins(RestorePoint point, LaneId lane) {
        if (!damagedLanes(point).contains(lane) || !isCertain()) {
            return BinSet.EMPTY;
        }
        CompletableFuture<BinSet> question =
                points.damagedBins(lane, point.footing(lane), stores.get(point.footings()));
        binQuestions.add(question);
        return answer(question, BinSet.EMPTY);
    }

    int partitions(String topic) {
        return log.partitions(topic);
    }

    long end(Partition partition) {
        return answer(ends.computeIfAbsent(partition, log::provenEnd), 0L);
    }

    /// The first offset from one on that has not been trimmed.
    long firstFrom(Partition partition, long offset) {
        long low = offset;
        long high = end(partition);
        for (long probe = low; low < high; probe = (low + high) / 2) {
            if (batchAt(partition, probe).isPresent()) {
                high = probe;
            } else {
                low = probe + 1;
            }
        }
        return low;
    }

    /// A range that has the hole at an offset, and can have no other. If there is no hole, it has no whole batch.
    Offsets holeAround(Partition partition, long offset) {
        long end = end(partition);
        if (offset >= end || !isCertain()) {
            return new Offsets(offset, offset);
        }
        Optional<Long> next = batchAt(partition, offset).map(Landmark::offset);
        if (next.isEmpty() && batchAt(partition, end - 1).isPresent()) {
            return new Offsets(offset, offset); // It has been trimmed.
        }
        long low = 0;
        long high = offset;
        while (low < high && isCertain()) {
            long probe = (low + high) / 2;
            if (batchAt(partition, probe).map(Landmark::offset).equals(next)) {
                high = probe;
            } else {
                low = probe + 1;
            }
        }
        return new Offsets(low, next.orElse(end));
    }

    /// The same offsets of a sink, without the markers of fences that they begin with.
    Offsets withoutMarkers(Outcome.Sent sent) {
        return new Offsets(
                first(sent.sink(), sent.offsets(), new FirstRecord.Any()).offset(),
                sent.offsets().to());
    }

    /// The first record of a kind from an offset on, or else the partition's end.
    FirstRecord.Found first(Partition partition, long from, FirstRecord.Kind kind) {
        Offsets rest = new Offsets(firstFrom(partition, Math.min(from, end(partition))), end(partition));
        return isCertain() ? first(partition, rest, kind) : FirstRecord.Found.at(rest.to());
    }

    private FirstRecord.Found first(Partition partition, Offsets among, FirstRecord.Kind kind) {
        FirstRecord search = searches.computeIfAbsent(
                new FirstRecord.Question(partition, among, kind), asked -> new FirstRecord(log, asked));
        return answer(search.found, FirstRecord.Found.at(among.to()));
    }

    Survivors.Answer survivors(Layout layout, Survivors.Question question) {
        Survivors.Answer hoped = new Survivors.Answer(question.from(), question.from());
        // Each holds many copies, so they take turns.
        return isCertain()
                ? answer(
                        comparisons
                                .computeIfAbsent(question, _ -> new Survivors(log, layout, question))
                                .answer(),
                        hoped)
                : hoped;
    }

    void close() {
        comparisons.values().forEach(Survivors::close);
        searches.values().forEach(FirstRecord::close);
        binQuestions.forEach(question -> question.cancel(false));
        files.values().forEach(question -> question.cancel(false));
    }

    /// The timestamp of the partition's last batch, or 0.
    long lastStampMs(Partition partition) {
        long end = end(partition);
        return end == 0
                ? 0
                : batchAt(partition, end - 1)
                        .filter(Landmark::whole)
                        .map(Landmark::timestampMs)
                        .orElse(0L);
    }

    /// The timestamp of the batch at an offset, or [Long#MAX_VALUE] at the partition's end.
    long stampMs(Partition partition, long offset) {
        return batchAt(partition, offset).map(Landmark::timestampMs).orElse(Long.MAX_VALUE);
    }

    private Optional<Landmark> batchAt(Partition partition, long offset) {
        return answer(
                batches.computeIfAbsent(partition, _ -> new HashMap<>())
                        .computeIfAbsent(offset, _ -> log.landmarks().at(partition, offset)),
                Optional.of(Landmark.reached(offset)));
    }

    private <T> T answer(CompletableFuture<T> question, T hoped) {
        if (question.isDone()) {
            return question.join();
        }
        unanswered.add(question);
        return hoped;
    }
}
