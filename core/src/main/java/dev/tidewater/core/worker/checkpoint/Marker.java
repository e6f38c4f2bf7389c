package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.ledger.OpenSenders;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Records [Mark]s of a writer's bins in one lane, so that a takeover has only their last second or so to find in the
/// sinks, to send again and to compare, however old their checkpoint is. See `journal/marks.md`.
///
/// Idle bins are marked too when others have appended to their sinks, since those records will expire. So are bins with
/// a follower at each checkpoint, since the follower may take over only if there is a mark to compare it with.
public final class Marker {
    /// A mark holds the thread and has to fit in a record, so a cursor with more bins marks them in turns.
    private static final int MOST_BINS = 1024;
    /// A mark takes about 20 bytes for each bin or strand. With so many new records in each, that is under 1% of the
    /// output.
    private static final int RECORDS_PER_BIN = 32;
    /// With fewer, it waits for up to so many intervals.
    private static final int MOST_STRETCH = 5;

    /// The time between marks while a resize may be waiting for them.
    private static final long FINAL_MS = 20;

    private sealed interface Phase {}

    private record Resting(long untilMs) implements Phase {}

    /// The sinks' ends are asked for before the bins are counted, so that no later output can lie before them.
    private record Locating(CompletableFuture<List<Long>> sinkEnds) implements Phase {}

    private record Sending(List<LedgerRecord.Marked> records, AckBarrier sent) implements Phase {}

    private final WriterContext context;
    private final LaneId lane;
    private final Stage stage;
    private final LaneLedger ledger;
    private final Cursors cursors;
    private final Outlet outlet;
    private final ControlAppender controls;
    private final Unrecorded unmarked;
    private List<Long> lastSinkEnds = List.of();
    private long term;
    private Phase phase = new Resting(Long.MIN_VALUE);
    private long markedMs;
    /// When it last asked for the sinks' ends.
    private long lookedMs;
    /// Whether bins with a follower have been captured since it last counted, or bins have stopped.
    private boolean isUrgent;
    /// Where the next turn begins.
    private int nextBin;

    public Marker(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            Cursors cursors,
            Outlet outlet,
            ControlAppender controls,
            BinChanges changes) {
        this.context = context;
        this.lane = lane;
        this.stage = context.layout().stage(lane.stage());
        this.ledger = ledger;
        this.cursors = cursors;
        this.outlet = outlet;
        this.controls = controls;
        this.unmarked = new Unrecorded(cursors, changes, stage.binsPerLane());
        this.markedMs = context.clock().nowMs();
        this.lookedMs = markedMs;
    }

    /// Whether the lane has marks. A bridge's counts say nothing about what has been sent.
    static boolean isMarked(Stage stage) {
        return stage.kind() != Stage.Kind.BRIDGE && Marks.fit(stage);
    }

    /// Whether the lane has no marks, but records them all the same for [LaneLedger#counts].
    private boolean isOnlyCounted() {
        return !Marks.fit(stage)
                && stage.kind() != Stage.Kind.BRIDGE
                && ledger.rewinds().lastRollback() != null;
    }

    /// Has a mark follow a checkpoint's capture, so that it is usually in the ledger first.
    void onCaptured(List<Holding> holdings) {
        isUrgent |= isMarked(stage) && holdings.stream().anyMatch(this::isFollowed);
    }

    private boolean owesFinalCounts(long nowMs) {
        return phase instanceof Resting
                && nowMs - Math.max(lookedMs, markedMs) >= FINAL_MS
                && cursors.all().stream()
                        .anyMatch(cursor ->
                                cursor.hasStopped() && cursor.sending().stream().anyMatch(ledger::lacksFinalCount));
    }

    public void advance(long nowMs) {
        isUrgent |= ledger.saving() != null && ledger.rewinds().lastRollback() != null && owesFinalCounts(nowMs);
        switch (phase) {
            case Resting(long untilMs)
            when nowMs >= untilMs || isUrgent ->
                phase = (isMarked(stage) || isOnlyCounted()) && (isUrgent || isWorthwhile(nowMs))
                        ? locate(nowMs)
                        : rest(nowMs);
            case Locating(var sinkEnds)
            when sinkEnds.isDone() -> {
                phase = sinkEnds.isCompletedExceptionally() ? rest(nowMs) : count(sinkEnds.resultNow(), nowMs);
                isUrgent = false;
            }
            case Sending(var records, AckBarrier sent)
            when sent.hasPassed() -> {
                records.forEach(controls::record);
                markedMs = nowMs;
                phase = rest(nowMs);
            }
            case Resting _, Locating _, Sending _ -> {}
        }
    }

    private Phase rest(long nowMs) {
        return new Resting(nowMs + context.settings().markMs());
    }

    private Phase locate(long nowMs) {
        lookedMs = nowMs;
        return new Locating(context.log().endOffsets(stage.sinks(lane.index())));
    }

    /// A new term has the ledger forget the counts of a lane that has no marks.
    private void updateUnmarked() {
        unmarked.update();
        if (term != ledger.term()) {
            term = ledger.term();
            unmarked.addAll();
        }
    }

    private boolean isWorthwhile(long nowMs) {
        updateUnmarked();
        long bins = 0;
        long records = 0;
        boolean hasAny = false;
        boolean hasMoved = false;
        for (Cursor cursor : cursors.all()) {
            for (Holding holding : turnOf(cursor)) {
                if (lacksCover(holding)) {
                    return true;
                }
                long more = unmarkedRecords(holding);
                bins += Math.clamp(more, -1, stage.strands());
                records += more;
                hasAny = true;
                hasMoved |= hasMoved(cursor, holding);
            }
        }
        if (!hasAny) {
            endTurn();
            return nowMs - lookedMs >= MOST_STRETCH * context.settings().markMs()
                    && cursors.all().stream()
                            .anyMatch(cursor -> !unmarked.of(cursor).equals(cursor.sending()));
        }
        return records > RECORDS_PER_BIN * bins
                || nowMs - (bins > 0 || hasMoved ? markedMs : lookedMs)
                        >= MOST_STRETCH * context.settings().markMs()
                || cursors.sendingCount() > MOST_BINS;
    }

    private boolean hasMoved(Cursor cursor, Holding holding) {
        Mark.Place last = ledger.counts().place(holding.number);
        return cursor.position() > Math.max(holding.checkpointOffset(), last == null ? 0 : last.offset());
    }

    private boolean isFollowed(Holding holding) {
        return ledger.status(holding.number).pins().size() > 1;
    }

    private boolean lacksCover(Holding holding) {
        if (isOnlyCounted()) {
            return ledger.counts().place(holding.number) == null;
        }
        Checkpoint current = ledger.status(holding.number).current();
        return current.takenMs() != 0 && isFollowed(holding) && !ledger.marks().covers(holding.number, current);
    }

    private boolean hasNews(Cursor cursor, Holding holding, List<Long> sinkEnds) {
        Checkpoint current = ledger.status(holding.number).current();
        List<Long> known = ledger.counts().covers(holding.number, current)
                ? requireNonNull(ledger.counts().place(holding.number)).sinkOffsets()
                : current.sinkOffsets();
        return unmarkedRecords(holding) > 0
                || hasMoved(cursor, holding)
                || lacksCover(holding)
                || IntStream.range(0, known.size()).anyMatch(sink -> sinkEnds.get(sink) > known.get(sink));
    }

    private long unmarkedRecords(Holding holding) {
        long records = 0;
        for (int series = 0; series < stage.series().count(); series++) {
            records += binOf(holding).produced(series) - ledger.counts().records(holding.number, series);
        }
        return records;
    }

    /// A stale broker may report ends before which the ledger has already let the sinks be trimmed.
    List<Long> notBehindLedger(List<Long> sinkEnds, List<Holding> holdings) {
        return IntStream.range(0, sinkEnds.size())
                .mapToObj(sink -> Math.max(
                        sinkEnds.get(sink),
                        holdings.stream()
                                .mapToLong(holding -> recordedOffset(holding.number, sink))
                                .min()
                                .orElse(0)))
                .toList();
    }

    private long recordedOffset(int bin, int sink) {
        Mark.Place place = ledger.marks().place(bin);
        return Math.max(
                ledger.status(bin).current().sinkOffsets().get(sink),
                place == null ? 0 : place.sinkOffsets().get(sink));
    }

    private Phase count(List<Long> sinkEnds, long nowMs) {
        updateUnmarked();
        if (isUrgent || !sinkEnds.equals(lastSinkEnds)) {
            lastSinkEnds = sinkEnds;
            unmarked.addAll();
        }
        List<LedgerRecord.Marked> records = new ArrayList<>();
        List<Holding> unchanged = new ArrayList<>();
        for (Cursor cursor : cursors.all()) {
            List<Holding> holdings = turnOf(cursor);
            if (holdings.stream().anyMatch(holding -> isUrgent || hasNews(cursor, holding, sinkEnds))) {
                holdings.forEach(holding -> ownershipOf(holding).onMarked(binOf(holding)));
                Mark mark = Mark.of(
                        BinSet.of(holdings.stream().mapToInt(holding -> holding.number)),
                        new Mark.Place(
                                cursor.position(),
                                context.presentMs(),
                                notBehindLedger(sinkEnds, holdings),
                                reachedMs(cursor),
                                exchangeOffsets()),
                        holdings.stream().flatMap(this::progressOf).toList());
                records.add(new LedgerRecord.Marked(context.writer().id(), ledger.generation(), mark));
            } else {
                unchanged.addAll(holdings);
            }
        }
        endTurn();
        unchanged.forEach(holding -> unmarked.remove(holding.number));
        return records.isEmpty() ? rest(nowMs) : new Sending(records, outlet.barrier());
    }

    /// It goes by the answers to this writer's own appends. Asking would cost a request to each of those brokers.
    private Map<Integer, List<Long>> exchangeOffsets() {
        Map<Integer, List<Long>> offsets = new TreeMap<>();
        for (Channel channel : stage.channels()) {
            if (channel instanceof Channel.Exchange(int to) && ledger.format() >= OpenSenders.FORMAT) {
                Stage exchange = context.layout().stage(to);
                offsets.put(
                        to,
                        IntStream.range(0, exchange.lanes())
                                .mapToObj(index -> context.log()
                                        .appender(exchange.partition(index))
                                        .lastAcknowledged()
                                        .map(last -> last.offset() + 1)
                                        .orElse(0L))
                                .toList());
            }
        }
        return offsets;
    }

    private long reachedMs(Cursor cursor) {
        return ledger.rewinds().lastRollback() == null
                ? 0
                : IntStream.range(0, stage.channels().size())
                        .mapToLong(cursor::frontierMs)
                        .min()
                        .orElseThrow();
    }

    /// The time that a cursor's next mark waits for, or [Long#MAX_VALUE]. After a rollback even an idle lane's marks
    /// have to pass the doubted output's time, since only that shows which of it is abandoned for good.
    public long awaitedMs(Cursor cursor) {
        Rollback last = ledger.rewinds().lastRollback();
        return last == null || cursor.timeMs() > last.doubtedThroughMs()
                ? Long.MAX_VALUE
                : cursor.timeMs() + MOST_STRETCH * context.settings().markMs();
    }

    /// It says only what the ledger does not know yet. A mark that is still on its way there just makes it say more.
    /// A lane that is only counted has no marks to build on, so each says all about its bins.
    private Stream<Mark.Progress> progressOf(Holding holding) {
        Bin bin = binOf(holding);
        List<Mark.Count> counts = new ArrayList<>();
        for (int series = 0; series < stage.series().count(); series++) {
            long marked = ledger.marks().records(holding.number, series);
            // After a migration, the same records can have another digest.
            if (bin.produced(series) > marked
                    || (bin.produced(series) == marked
                            && bin.digest(series) != ledger.marks().digest(holding.number, series))) {
                counts.add(Mark.Count.of(stage.series(), series, bin.produced(series), bin.digest(series)));
            }
        }
        return counts.isEmpty()
                ? Stream.empty()
                : Stream.of(
                        new Mark.Progress(holding.number, ownershipOf(holding).timeMs(), counts));
    }

    private List<Holding> turnOf(Cursor cursor) {
        return inTurn(unmarked.of(cursor))
                .mapToObj(bin -> requireNonNull(cursor.member(bin)))
                .filter(this::canMark)
                .sorted(Comparator.comparingInt(holding -> holding.number))
                .toList();
    }

    private IntStream inTurn(BinSet bins) {
        return IntStream.concat(
                        IntStream.iterate(bins.firstFrom(nextBin), bin -> bin >= 0, bin -> bins.firstFrom(bin + 1)),
                        bins.stream().takeWhile(bin -> bin < nextBin))
                .limit(MOST_BINS);
    }

    private void endTurn() {
        BinSet sending = cursors.all().stream().map(unmarked::of).reduce(BinSet.EMPTY, BinSet::union);
        nextBin = inTurn(sending).reduce(nextBin, (_, bin) -> bin) + 1;
    }

    /// The copy's counts are then those of what has been sent. A bin that has a successor is about to have a cut.
    private boolean canMark(Holding holding) {
        Holding.Copy copy = requireNonNull(holding.copy());
        return ownershipOf(holding).isLevelWith(copy)
                && copy.cursor.position() >= holding.checkpointOffset()
                && ledger.status(holding.number).tenures().size() == 1;
    }

    private static Bin binOf(Holding holding) {
        return requireNonNull(holding.copy()).bin;
    }

    private static Ownership ownershipOf(Holding holding) {
        return requireNonNull(holding.ownership());
    }
}
