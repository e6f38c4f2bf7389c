package dev.tidewater.core.adoption;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.AdoptedSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Works out where a new holder goes on. It fences the earlier ones, and finds what they copied after their last
/// position. Each partition of the adopted topic holds a prefix of its share, so its last copy says it all.
///
/// After a loss in Kafka it goes back to a position that is still true. A partition whose copies are then no such
/// prefix gets all of them again.
final class CopyRecovery implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CopyRecovery.class);
    private static final int SLICE = 1_024;

    /// What it has found.
    ///
    /// @param copiedThrough for each of the adopted topic's partitions, the last staged offset that it has, or -1
    /// @param obstacle why going on needs an operator's consent, if it does
    record Result(
            CopyPosition position,
            List<Long> copiedThrough,
            @Nullable String obstacle) {}

    private enum Step {
        FENCING,
        CHECKING,
        GOING_BACK,
        MEASURING,
        SCANNING,
        COMPARING,
        DONE
    }

    private final Log log;
    private final AdoptedSink sink;
    private final int index;
    private final CopyHeader header;
    private final CopyState claim;
    private final List<CompletableFuture<Long>> fences = new ArrayList<>();
    private final List<TargetScan> scans = new ArrayList<>();
    private Step step = Step.FENCING;

    /// The state whose position it goes on from.
    private CopyState basis;

    private List<CompletableFuture<Boolean>> losses = List.of();
    private @Nullable StateSearch<CopyState> search;

    /// Those of the adopted topic's partitions, and then that of the staged one.
    private CompletableFuture<List<Long>> ends = new CompletableFuture<>();

    private @Nullable LogReader reader;
    private long stagedFrom;
    private long comparedTo;

    /// For each scan, the staged records that it should have found.
    private List<RecordChecksums> expected = List.of();

    private @Nullable String obstacle;

    CopyRecovery(Log log, AdoptedSink sink, int index, CopyHeader header, CopyState claim) {
        this.log = log;
        this.sink = sink;
        this.index = index;
        this.header = header;
        this.claim = claim;
        this.basis = claim;
        for (Partition target : sink.targets(claim.position().ends().size())) {
            claim.unfenced().forEach(earlier -> fences.add(log.fence(target, earlier)));
        }
    }

    /// Returns whether it got anywhere.
    boolean advance() {
        return switch (step) {
            case FENCING -> Answers.haveCome(fences) && check(claim);
            case CHECKING -> Answers.haveCome(losses) && judgeBasis();
            case GOING_BACK -> {
                CopyState earlier = requireNonNull(search).result();
                yield earlier != null && check(earlier);
            }
            case MEASURING -> Answers.hasCome(ends) && beginScans();
            case SCANNING -> scan();
            case COMPARING -> compare();
            case DONE -> false;
        };
    }

    private boolean check(CopyState candidate) {
        basis = candidate;
        losses = basis.position().restsOn(sink, index).stream()
                .map(log.landmarks()::isLost)
                .toList();
        step = Step.CHECKING;
        return true;
    }

    private boolean judgeBasis() {
        if (losses.stream().anyMatch(CompletableFuture::resultNow)) {
            // The strides grow, so it goes at most a quarter further than it has to.
            search = new StateSearch<>(
                    log,
                    sink.copyLog(index),
                    basis.at() - (claim.at() - basis.at()) / 4,
                    CopyState.class,
                    CopyState.NONE);
            step = Step.GOING_BACK;
            return true;
        }
        int known = basis.position().ends().size();
        List<Partition> targets = sink.targets(known > 0 ? known : log.partitions(sink.topic()));
        ends = log.provenEnds(
                Stream.concat(targets.stream(), Stream.of(sink.staged(index))).toList());
        step = Step.MEASURING;
        return true;
    }

    private boolean beginScans() {
        CopyPosition position = basis.position();
        boolean isExact = position.ends().isEmpty() || (claim.unfenced().isEmpty() && !hasGoneBack());
        stagedFrom = position.offset();
        for (Partition target : sink.targets(ends.resultNow().size() - 1)) {
            long end = ends.resultNow().get(target.index());
            long from = isExact ? end : Math.min(end, position.ends().get(target.index()));
            scans.add(new TargetScan(log, target, new Offsets(from, end), header, stagedFrom));
        }
        step = Step.SCANNING;
        return true;
    }

    private boolean scan() {
        boolean worked = false;
        for (TargetScan scan : scans) {
            worked |= scan.advance(SLICE);
        }
        if (!scans.stream().allMatch(TargetScan::isDone)) {
            return worked;
        }
        long lastCopied = scans.stream()
                .mapToLong(scan -> scan.mayHaveMissedCopies() ? Long.MAX_VALUE - 1 : scan.copies.offset)
                .reduce(stagedFrom, Math::max);
        comparedTo = Math.min(ends.resultNow().getLast(), lastCopied + 1);
        expected = Stream.generate(RecordChecksums::new).limit(scans.size()).toList();
        reader = log.read(
                sink.staged(index),
                stagedFrom,
                Log.Isolation.REPLICATED,
                basis.position().read());
        step = Step.COMPARING;
        return true;
    }

    private boolean compare() {
        LogReader staged = requireNonNull(reader);
        long before = staged.position();
        try {
            LogRecord record;
            for (int count = 0;
                    count < SLICE && staged.position() < comparedTo && (record = staged.peek()) != null;
                    count++) {
                see(record);
                staged.advance();
            }
        } catch (TrimmedException e) {
            obstacle = "%s no longer holds offsets %d to %d, so %s may lack that output"
                    .formatted(sink.staged(index), staged.position(), e.start() - 1, sink.topic());
            stagedFrom = e.start();
            staged.close();
            reader = log.read(sink.staged(index), stagedFrom, Log.Isolation.REPLICATED);
            return true;
        }
        step = staged.position() >= comparedTo ? Step.DONE : step;
        return step == Step.DONE || staged.position() > before;
    }

    private void see(LogRecord record) {
        int target = KeyHash.partitionOf(record.keyHash(), scans.size());
        TargetScan scan = scans.get(target);
        if (record.offset() <= scan.copies.offset) {
            expected.get(target).add(record.offset(), record);
        } else if (scan.mayHaveMissedCopies()) {
            doubt(scan);
        }
    }

    private void doubt(TargetScan scan) {
        if (obstacle == null) {
            obstacle =
                    "Kafka has removed the records of %s that would show what a stopped worker had last sent there, so going on may repeat output"
                            .formatted(scan.partition);
        }
    }

    private boolean hasGoneBack() {
        return basis.at() != claim.at();
    }

    /// Where records have been removed, the last copy has to do. That is no proof after a loss, which can leave a gap,
    /// or can have taken the record of a wider placement.
    private boolean holdsPrefix(TargetScan scan) {
        RecordChecksums staged = expected.get(scan.partition.index());
        boolean lastWillDo = scan.isThinned() && !hasGoneBack() && log.partitions(sink.topic()) == scans.size();
        return lastWillDo ? scan.copies.last == staged.last : scan.copies.all == staged.all;
    }

    boolean isDone() {
        return step == Step.DONE;
    }

    /// To be called once it is done.
    Result result() {
        Map<Integer, Landmark> sent = new TreeMap<>(basis.position().sent());
        List<Long> from = new ArrayList<>();
        List<Long> copiedThrough = new ArrayList<>();
        for (TargetScan scan : scans) {
            boolean isPrefix = holdsPrefix(scan);
            if (!isPrefix && scan.isThinned() && !hasGoneBack()) {
                doubt(scan);
            } else if (!isPrefix) {
                LOG.warn(
                        "Kafka has lost records, so {} gets the output from offset {} of {} again",
                        scan.partition,
                        stagedFrom,
                        sink.staged(index));
            }
            Landmark scanned = scan.landmark();
            if (isPrefix && scanned != null) {
                sent.put(scan.partition.index(), scanned);
            }
            from.add(isPrefix ? scan.range.from() : scan.range.to());
            copiedThrough.add(isPrefix ? scan.copies.offset : -1);
        }
        Landmark read = requireNonNull(reader).landmark();
        return new Result(new CopyPosition(stagedFrom, read, from, sent), copiedThrough, obstacle);
    }

    @Override
    public void close() {
        scans.forEach(TargetScan::close);
        if (search != null) {
            search.close();
        }
        if (reader != null) {
            reader.close();
        }
    }
}
