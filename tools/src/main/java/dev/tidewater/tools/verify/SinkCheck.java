package dev.tidewater.tools.verify;

import dev.tidewater.api.Headers;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Outgoing;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/// Compares one lane's records in one sink with the reference's, strand by strand, reading the sink in step with it.
final class SinkCheck implements AutoCloseable {
    /// How far the reference may run ahead of a sink that has nothing more to give yet.
    private static final long MAX_LEAD = 500_000;

    private final Layout layout;
    private final Stage stage;
    private final LaneId lane;
    private final Partition partition;
    private final Logs.Cursor cursor;
    private final Duration patience;
    private final int sink;
    /// See [#placeOf].
    private final BinOutput[] bins;

    private final boolean isCompacted;
    private final Compaction compaction;

    /// See [SavedStart].
    private final long firstMs;

    private final long[] sentBefore;
    private final FormerOutput former;
    private final Set<Integer> undone;
    private final TenureCheck.Writes writes;
    private @Nullable Finding stranger;
    private long expected;
    private long found;
    private long nextOffset;

    /// In a compacted sink, how many of the offsets before the next have no record, where compaction may be the cause.
    private long vacancies;

    private boolean isPastCompaction;
    private boolean gaveUp;

    SinkCheck(Scope scope, LaneId lane, Partition partition, TenureCheck.Writes writes) {
        this.layout = scope.layout();
        this.stage = layout.stage(lane.stage());
        this.lane = lane;
        this.partition = partition;
        this.patience = scope.patience();
        this.writes = writes;
        this.former = new FormerOutput(layout, stage, partition);
        undone = scope.undone();
        cursor = scope.logs().open(partition, layout.spec().startOffset(partition));
        sink = stage.sinks(lane.index()).indexOf(partition);
        bins = new BinOutput[stage.binsPerLane() * stage.series().strandsIn(sink)];
        firstMs = scope.saved().get().map(saved -> saved.firstMs(lane.stage())).orElse(Long.MIN_VALUE);
        sentBefore =
                scope.saved().get().map(saved -> saved.sentBefore(lane, sink)).orElseGet(() -> new long[bins.length]);
        Rollbacks rollbacks = scope.rollbacksOf(lane);
        isCompacted = layout.graph().wiring().compacts(partition.topic());
        compaction = scope.compaction().get();
        nextOffset = layout.spec().startOffset(partition);
        Arrays.setAll(bins, _ -> newBin(rollbacks));
    }

    private BinOutput newBin(Rollbacks rollbacks) {
        if (isCompacted) {
            return new CompactedOutput(
                    partition, rollbacks, () -> vacancies, firstMs == Long.MIN_VALUE && nextOffset == 0);
        }
        return rollbacks.isEmpty() ? new Sequence() : new StandingOutput(partition, rollbacks);
    }

    /// All the bins' first strands come first, then their second ones, and so on.
    static int placeOf(Stage stage, int bin, int strand) {
        return strand * stage.binsPerLane() + bin;
    }

    private int placeOf(byte @Nullable [] key) {
        return placeOf(stage, Homes.bin(stage, lane.index(), key), Homes.strand(stage, sink, key));
    }

    /// It is -1 unless the header names one of the lane's.
    private int placeOf(OutputPosition position) {
        int bin = stage.binNamedBy(position.bin(), lane.index());
        int place = placeOf(stage, bin, stage.strandNamedBy(position.bin()));
        return bin >= 0 && bin < stage.binsPerLane() && place < bins.length ? place : -1;
    }

    private String nameOf(int place) {
        String bin = partition + ", bin " + stage.binNumber(lane.index(), place % stage.binsPerLane());
        return stage.series().isDivided(sink) ? bin + ", strand " + place / stage.binsPerLane() : bin;
    }

    Partition partition() {
        return partition;
    }

    /// Earlier output is not compared. It is [Long#MIN_VALUE] if all is.
    long firstMs() {
        return firstMs;
    }

    long position() {
        return cursor.position();
    }

    void expect(byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs) {
        if (!gaveUp && timeMs >= firstMs) {
            bins[placeOf(key)].expect(key, value, headers, timeMs);
            expected++;
        }
    }

    /// Reads until the sink is level with the reference or, if it is not far behind, has nothing at hand.
    void keepUp() {
        Patience wait = new Patience(patience);
        while (found + vacancies < expected && !gaveUp) {
            boolean farBehind = expected - found - vacancies > MAX_LEAD;
            if (!read(farBehind ? Patience.POLL : Duration.ZERO) && !farBehind) {
                return;
            }
            gaveUp = wait.isOver(cursor.position());
        }
    }

    /// Takes in the counts by which consumers tell which output stands.
    void onCounts(LaneLedger ledger) {
        for (int i = 0; i < bins.length; i++) {
            int bin = i % stage.binsPerLane();
            int series = stage.series().of(sink, i / stage.binsPerLane());
            Mark.Place place = ledger.counts().place(bin);
            if (place != null && bins[i] instanceof StandingOutput standing) {
                standing.onCount(new StandingOutput.Count(ledger.counts().records(bin, series), place.reachedMs()));
            }
        }
    }

    /// Reads to `end`, and then on until all that is due has come or the patience is over.
    ///
    /// @param beyondEnd whether a record may come from input that the reference has not been given
    void finish(long end, Predicate<Emission> beyondEnd, Verdict.Builder verdict) {
        Patience reading = new Patience(patience);
        while (cursor.position() < end && !gaveUp) {
            read(Patience.POLL);
            reading.demand(cursor.position(), partition);
        }
        // Only matches are progress here: other bins' newer records may arrive for ever.
        Patience waiting = new Patience(patience);
        while (!gaveUp && Arrays.stream(bins).anyMatch(BinOutput::isWaiting) && !waiting.isOver(matched())) {
            read(Patience.POLL);
        }
        if (stranger != null) {
            verdict.add(stranger);
        }
        former.judge().ifPresent(verdict::add);
        for (int bin = 0; bin < bins.length; bin++) {
            bins[bin]
                    .judge(nameOf(bin), beyondEnd)
                    .ifPresent(bins[bin].hasBrokenOrdinals() ? verdict::add : verdict::addDifference);
        }
    }

    long matched() {
        return Arrays.stream(bins).mapToLong(BinOutput::matched).sum();
    }

    private boolean read(Duration timeout) {
        List<ConsumerRecord<byte[], byte[]>> records = cursor.poll(timeout);
        records.forEach(this::onRecord);
        passTo(cursor.position());
        return !records.isEmpty();
    }

    private void passTo(long offset) {
        vacancies += isCompacted && !isPastCompaction ? offset - nextOffset : 0;
        nextOffset = offset;
    }

    private void onRecord(ConsumerRecord<byte[], byte[]> record) {
        passTo(record.offset());
        nextOffset++;
        isPastCompaction = isPastCompaction || (isCompacted && compaction.endsAt(record));
        OutputPosition position = positionOf(record);
        if (!undone.isEmpty() && takesUndone(record, position)) {
            return;
        }
        if (position == null && restores(record)) {
            return;
        }
        if (position != null && isAnothers(record, position)) {
            return;
        }
        int bin = position == null ? -1 : placeOf(position);
        if (position != null && position.stage() == stage.index() && bin >= 0) {
            if (position.timeMs() >= firstMs || position.ordinal() >= sentBefore[bin]) {
                found++;
                bins[bin].find(
                        new Emission(
                                record.key(),
                                record.value(),
                                record.headers().toArray().length == 1
                                        ? Headers.NONE
                                        : Outgoing.jobsOwn(new StockRecord(record).headers()),
                                position.timeMs(),
                                position.ordinal() - sentBefore[bin],
                                record.offset()),
                        position.generation());
            }
            writes.add(bin, position, record.offset());
        } else if (stranger == null) {
            stranger = new Finding(
                    Finding.Kind.SURPLUS,
                    record.timestamp(),
                    partition.toString(),
                    "the record at offset " + record.offset() + ", key " + Emission.show(record.key())
                            + ", has no header that names a bin of this lane");
        }
    }

    /// Takes in a record if an undone layout has sent it. Its bin's number means nothing to this layout, so a compacted
    /// sink goes by its key.
    private boolean takesUndone(ConsumerRecord<byte[], byte[]> record, @Nullable OutputPosition position) {
        OutputPosition at = position != null ? position : OutputPosition.restoredBy(new StockRecord(record));
        if (at == null || !undone.contains(at.incarnation())) {
            return false;
        }
        byte[] key = record.key();
        if (key != null
                && Homes.lane(key, stage.lanes()) == lane.index()
                && bins[placeOf(key)] instanceof CompactedOutput output) {
            Headers headers = Outgoing.jobsOwn(new StockRecord(record).headers());
            output.findUndone(new Emission(key, record.value(), headers, at.timeMs(), at.ordinal(), record.offset()));
        }
        return true;
    }

    /// Takes in a record if it gives a compacted sink's key its former value.
    private boolean restores(ConsumerRecord<byte[], byte[]> record) {
        OutputPosition next = OutputPosition.restoredBy(new StockRecord(record));
        int bin = next == null ? -1 : placeOf(next);
        if (next != null && isSiblings(next.bin())) {
            return true;
        }
        if (next == null || bin < 0 || !(bins[bin] instanceof CompactedOutput output)) {
            return false;
        }
        Headers headers = Outgoing.jobsOwn(new StockRecord(record).headers());
        output.findRestored(new Emission(record.key(), record.value(), headers, 0, next.ordinal(), record.offset()));
        return true;
    }

    /// All stages write to the rejects, and after a resize several lanes may write to any partition. Each one's check
    /// reads its own records there, and leaves those of a former layout to [FormerOutput].
    private boolean isAnothers(ConsumerRecord<byte[], byte[]> record, OutputPosition position) {
        if (position.stage() == stage.index()) {
            return former.takes(record, position) || isSiblings(position.bin());
        }
        return layout.stages().stream()
                .anyMatch(each -> each.index() == position.stage()
                        && each.sinks(partition.index()).contains(partition));
    }

    private boolean isSiblings(int strandNumber) {
        int from = stage.binNamedBy(strandNumber) / stage.binsPerLane();
        return from != lane.index()
                && from >= 0
                && from < stage.lanes()
                && stage.sinks(from).contains(partition);
    }

    static @Nullable OutputPosition positionOf(ConsumerRecord<byte[], byte[]> record) {
        Header header = record.headers().lastHeader(OutputPosition.HEADER);
        try {
            return header == null ? null : OutputPosition.read(Slice.of(header.value()));
        } catch (RuntimeException unreadable) {
            return null;
        }
    }

    @Override
    public void close() {
        cursor.close();
    }
}
