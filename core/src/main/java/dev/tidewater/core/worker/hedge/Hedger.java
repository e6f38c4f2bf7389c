package dev.tidewater.core.worker.hedge;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.Hedges;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord.Hedged;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.message.CoordinatorMessage.Hedge;
import dev.tidewater.core.message.Hedging;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.Agreement;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.schedule.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Sends a lane's records to the exchanges for bins that this writer only follows, while the leader says that their
/// owner is late. The owner still sends them too, and receivers drop the repeats. See `journal/hedging.md`.
///
/// Each step is first [Hedged] in the ledger, and sent once that record has been read back and counts.
public final class Hedger {
    /// A standby that is further behind is short of time itself, and should spend it on catching up.
    private static final long LEVEL_MS = 250;
    /// One that is further behind has done more than wait out a closing, so its events are not hurried either.
    private static final long HURRIED_MS = 750;

    /// Older records are a backlog. Receivers would have to read it twice, which can cost more than the hedge saves.
    private static final long BACKLOG_MS = 2_000;

    private record Step(Hedged claim, List<Batch> batches) {}

    /// A span becomes a fact once the barrier has passed.
    private record Probe(Hedging.Span span, long latestMs, AckBarrier sent) {}

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Cursors cursors;
    private final Outlet outlet;
    private final ControlAppender controls;
    private final List<HedgedChannel> channels = new ArrayList<>();
    /// Those whose claims have yet to be read back.
    private final List<Step> steps = new ArrayList<>();

    private final List<Probe> probes = new ArrayList<>();
    private boolean isTrusted;
    private boolean isCalled;
    /// Whether the leader has called since the last step.
    private boolean isStepDue;

    public Hedger(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            BinRunner runner,
            Cursors cursors,
            Outlet outlet,
            ControlAppender controls) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.cursors = cursors;
        this.outlet = outlet;
        this.controls = controls;
        List<Channel> all = context.layout().stage(lane.stage()).channels();
        for (int channel = 0; channel < all.size(); channel++) {
            if (all.get(channel) instanceof Channel.Exchange(int exchange)) {
                channels.add(new HedgedChannel(
                        runner, channel, exchange, watch(context.layout().stage(exchange))));
            }
        }
    }

    private AppendWatch watch(Stage exchange) {
        return new AppendWatch(IntStream.range(0, exchange.lanes())
                .mapToObj(index -> context.log().appender(exchange.partition(index)))
                .toList());
    }

    /// See [dev.tidewater.core.message.CoordinatorMessage.Roles#isTrusted].
    public void setTrusted(boolean trusted) {
        isTrusted = trusted;
    }

    /// A job that is about to stop or to change its layout gains nothing by it.
    private boolean mayHedge() {
        return isTrusted
                && !channels.isEmpty()
                && ledger.format() >= Hedges.FORMAT
                && !ledger.hasDrifted()
                && !ledger.awaitsTakeover()
                && (ledger.saving() == null || !ledger.saving().order().stops());
    }

    /// A replay after a rollback is its owner's alone.
    private boolean isFit(Cursor cursor) {
        Rollback last = ledger.rewinds().lastRollback();
        return cursor.isKeepingUp() && (last == null || cursor.frontierMs() > last.doubtedThroughMs());
    }

    public Optional<Hedging.Offer> offer() {
        if (!mayHedge()) {
            return Optional.empty();
        }
        return cursors.all().stream()
                .filter(this::isFit)
                .map(Cursor::following)
                .reduce(BinSet::union)
                .filter(bins -> !bins.isEmpty())
                .map(bins -> new Hedging.Offer(lane, bins));
    }

    public void heed(Hedge call) {
        for (HedgedChannel channel : channels) {
            if (channel.exchange == call.exchange()) {
                channel.heed(call, cursors.all(), context.clock().nowMs());
                isCalled = true;
                isStepDue = true;
            }
        }
    }

    /// Has the standbys' events run promptly while a channel is called for that no closing holds up. The others are
    /// called for in most closings, which a standby would only slow by hurrying.
    public void submit(long nowMs) {
        if (!isCalled) {
            return;
        }
        List<HedgedChannel> called =
                channels.stream().filter(channel -> channel.call(nowMs) != null).toList();
        isCalled = !called.isEmpty();
        for (Cursor cursor : cursors.all()) {
            boolean isUrgent = cursor.isStandby()
                    && isFit(cursor)
                    && cursor.behindMs() <= HURRIED_MS
                    && called.stream().anyMatch(channel -> channel.passesWindows() && channel.concerns(cursor));
            cursor.setHedging(isUrgent);
            if (isUrgent && !context.state().isFull()) {
                context.scheduler().submit(Share.HEDGES, cursor::advanceHedged);
            }
        }
    }

    /// Follows the cursors' turn.
    public void advance(long nowMs) {
        if (isStepDue && steps.isEmpty() && mayHedge() && !outlet.isCongested()) {
            isStepDue = false;
            cursors.all().stream()
                    .filter(cursor -> isFit(cursor) && cursor.behindMs() <= LEVEL_MS)
                    .forEach(cursor -> claim(cursor, nowMs));
        }
    }

    private void claim(Cursor cursor, long nowMs) {
        List<Batch> batches = channels.stream()
                .flatMap(channel -> gather(channel, cursor, nowMs).stream())
                .toList();
        if (!batches.isEmpty()) {
            Hedged claim = new Hedged(
                    context.writer().id(),
                    ledger.rejections().total(),
                    batches.stream().map(Batch::bins).reduce(BinSet.EMPTY, BinSet::union),
                    cursor.frontierMs(),
                    batches.stream().mapToLong(batch -> batch.beforeMs).max().orElseThrow(),
                    batches.stream().flatMap(batch -> batch.lasts().stream()).toList(),
                    batches.stream().map(Batch::extent).toList());
            controls.record(claim);
            steps.add(new Step(claim, batches));
        }
    }

    private Optional<Batch> gather(HedgedChannel channel, Cursor cursor, long nowMs) {
        Hedge call = channel.call(nowMs);
        if (call == null || !channel.gainsBy(cursor, call, nowMs)) {
            return Optional.empty();
        }
        Batch batch = new Batch(channel, call.fromMs(), channel.frontierMs(cursor));
        for (int bin : call.bins().intersect(cursor.following()).toArray()) {
            Holding holding = requireNonNull(cursor.member(bin));
            Cut marked = ledger.marks().cut(bin);
            if (holding.agreement() == Agreement.AGREES && holding.holdsAllAfter(marked)) {
                batch.add(holding, marked);
            }
            if (batch.bytes() > channel.allowedBytes(nowMs) || batch.ageMs() > BACKLOG_MS) {
                channel.onTooMuch(nowMs);
                return Optional.empty();
            }
        }
        return batch.bins().isEmpty() ? Optional.empty() : Optional.of(batch);
    }

    /// Takes in each record that is read from the ledger.
    public void onRecord(LedgerReader.Entry entry) {
        if (!steps.isEmpty() && entry.record().equals(steps.getFirst().claim())) {
            Step step = steps.removeFirst();
            if (entry.verdict().valid()) {
                step.batches().forEach(this::send);
            }
        }
    }

    private void send(Batch batch) {
        batch.sendTo(outlet);
        WorkerMessage.Frontier frontier = new WorkerMessage.Frontier(
                batch.to.exchange, lane, batch.bins(), batch.beforeMs, outlet.rollbackNumber());
        probes.add(new Probe(
                new Hedging.Span(batch.fromMs, frontier), batch.latestMs(), outlet.barrier(batch.to.channel, 0)));
    }

    /// Adds to a report what has become a fact since the last one, and the times that its records wait for.
    public void report(List<Hedging.Span> spans, List<WorkerMessage.Want> wants) {
        while (!probes.isEmpty() && probes.getFirst().sent().hasPassed()) {
            Probe proven = probes.removeFirst();
            spans.add(proven.span());
            if (proven.latestMs() > 0) {
                wants.add(new WorkerMessage.Want(proven.span().frontier().exchange(), proven.latestMs()));
            }
        }
    }

    /// For a lane that stops reading its ledger, and may then pass over the claims.
    public void pause() {
        steps.clear();
    }
}
