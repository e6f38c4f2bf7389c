package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A writer's part in one lane. It does what the lane's ledger says: load bins, start tenures and release them.
final class LaneWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LaneWorker.class);
    private static final int LEDGER_RECORDS_PER_CYCLE = 16;
    /// How long a busy lane is given to move its time on by itself.
    private static final long TICK_DELAY_MS = 2;

    private static final long TICK_INTERVAL_MS = 5;
    private static final int BINS_CHECKED_AT_ONCE = 512;

    /// Tenures that end, or are scanned for, together.
    private record Succession(int generation, long plannedMs) {}

    final LaneId id;
    final Stage stage;
    final Outlet outlet;
    final Cursors cursors;
    final BinRunner runner;
    private final Host host;
    private final LedgerReader ledgerReader;
    private final LaneLedger ledger;
    private final Appender ledgerAppender;
    private final Confirmation confirmation;
    private final Loader loader;
    private final Checkpointer checkpointer;
    private final TreeMap<Integer, Holding> holdings = new TreeMap<>();
    private final List<Handoff> handoffs = new ArrayList<>();
    private final List<SinkScan> scans = new ArrayList<>();
    /// The bins whose scan has begun, until their tenure starts.
    private final BitSet scanning = new BitSet();

    private final BitSet diverged = new BitSet();

    private int nextToCheck;
    private boolean isInformed;
    private long lastTickMs = Long.MIN_VALUE / 2;

    LaneWorker(Host host, LaneId id) {
        this.host = host;
        this.id = id;
        this.stage = host.layout().stage(id.stage());
        this.runner = new BinRunner(host.layout(), id, host.signer());
        this.outlet = new Outlet(host.log(), host.layout(), id, runner::isTimed);
        this.cursors = new Cursors(host, outlet);
        this.ledgerReader = new LedgerReader(host.log(), host.layout(), id);
        this.ledger = ledgerReader.ledger();
        this.ledgerAppender = host.log().appender(host.layout().ledger(id));
        this.confirmation = new Confirmation(host, host.layout().ledger(id));
        this.loader = new Loader(host, id, ledger, this::newCursor);
        this.checkpointer = new Checkpointer(host, id, ledger, cursors, outlet);
    }

    private Cursor newCursor(Checkpoint start) {
        Cursor cursor = new Cursor(
                host, id, runner, (at, record) -> handoffs.forEach(handoff -> handoff.onRecord(at, record)), start);
        cursors.add(cursor);
        return cursor;
    }

    boolean doWork(long nowMs) {
        boolean worked = readLedger();
        if (isEvicted()) {
            return true;
        }
        worked |= loader.doWork();
        worked |= advanceScans();
        worked |= cursors.advance();
        handoffs.removeIf(handoff -> advance(handoff, nowMs));
        record(checkpointer.advance(nowMs));
        if (nowMs - lastTickMs >= TICK_INTERVAL_MS && untilTickMs() <= 0) {
            lastTickMs = nowMs;
            appendToLane(new Control.Tick());
        }
        return worked;
    }

    private boolean readLedger() {
        int count = 0;
        for (LedgerReader.Entry entry;
                count < LEDGER_RECORDS_PER_CYCLE && !isEvicted() && (entry = ledgerReader.next()) != null;
                count++) {
            if (isInformed && !isEvicted()) {
                reconcile(entry.verdict().bins());
                if (entry.record() instanceof LedgerRecord.Published published) {
                    checkpointer
                            .onPublished(
                                    published.checkpoint().id(), entry.verdict().bins())
                            .forEach(loader::load);
                }
            }
        }
        if (!isInformed && ledgerReader.hasCaughtUp()) {
            isInformed = true;
            confirmation.renew(ledgerReader.position());
            reconcile(ledger.all());
        }
        return count > 0;
    }

    /// Brings the holdings of some bins into line with the ledger.
    private void reconcile(BinSet bins) {
        Map<Integer, IntStream.Builder> toScan = new TreeMap<>();
        Map<Succession, List<Holding>> toRelease = new LinkedHashMap<>();
        for (int bin : bins.toArray()) {
            BinStatus status = ledger.status(bin);
            Holding holding = hold(bin, status);
            if (holding == null || !status.isHeadedBy(host.writer().id())) {
                continue;
            }
            int generation = status.tenures().getFirst().generation();
            Cut cut = ledger.cut(bin);
            if (cut == null) {
                if (!scanning.get(bin)) {
                    scanning.set(bin);
                    toScan.computeIfAbsent(generation, _ -> IntStream.builder()).add(bin);
                }
                continue;
            }
            Ownership ownership = holding.ownership != null ? holding.ownership : start(holding, generation, cut);
            if (generation < status.newestGeneration() && ownership.beginHandoff()) {
                long plannedMs =
                        status.tenures().size() > 1 ? status.tenures().get(1).plannedMs() : Tenure.AT_ONCE;
                toRelease
                        .computeIfAbsent(new Succession(generation, plannedMs), _ -> new ArrayList<>())
                        .add(holding);
            }
        }
        toScan.forEach(
                (generation, which) -> scans.add(new SinkScan(host, id, ledger, generation, BinSet.of(which.build()))));
        toRelease.forEach(this::beginHandoff);
    }

    /// Takes up, keeps or drops a bin, as its pins say, and forgets a tenure that has ended.
    private @Nullable Holding hold(int bin, BinStatus status) {
        long me = host.writer().id();
        Holding holding = holdings.get(bin);
        if (!status.pins().containsKey(me)) {
            if (holding != null) {
                holdings.remove(bin);
                diverged.clear(bin);
                loader.forget(holding);
            }
            return null;
        }
        if (holding == null) {
            holding = new Holding(bin, outlet, host.held());
            holdings.put(bin, holding);
            loader.load(holding);
        }
        holding.checkpointOffset = status.current().offset();
        holding.held.dropBefore(holding.checkpointOffset);
        if (!holding.isAssigned && status.hasTenure(me) && holding.copy != null) {
            host.state().hurry(holding.copy.bin.cells());
        }
        holding.isAssigned = status.hasTenure(me);
        Tenure head = status.head();
        if (holding.ownership != null && (head == null || head.generation() != holding.ownership.generation)) {
            holding.ownership = null;
            holding.ownershipChanged();
        }
        return holding;
    }

    private Ownership start(Holding holding, int generation, Cut cut) {
        scanning.clear(holding.number);
        if (!holding.start(generation, cut)) {
            LOG.debug(
                    "Bin {} of lane {} goes back to a checkpoint for output that it no longer holds",
                    holding.number,
                    id);
            loader.load(holding);
        }
        return requireNonNull(holding.ownership);
    }

    private void beginHandoff(Succession succession, List<Holding> which) {
        Handoff handoff = new Handoff(host, outlet, succession.generation(), which, succession.plannedMs());
        handoffs.add(handoff);
        if (stage.kind() == Stage.Kind.BRIDGE) {
            handoff.stopWhereTheyStand();
        }
    }

    /// Returns whether the handoff is over.
    private boolean advance(Handoff handoff, long nowMs) {
        Control announcement = stage.kind() == Stage.Kind.BRIDGE ? null : handoff.announce(nowMs);
        if (announcement != null) {
            appendToLane(announcement);
        }
        return record(handoff.advance(nowMs));
    }

    private boolean advanceScans() {
        boolean worked = false;
        for (int i = scans.size() - 1; i >= 0; i--) {
            worked |= scans.get(i).advance();
            if (record(scans.get(i).result())) {
                scans.remove(i).close();
            }
        }
        return worked;
    }

    /// Appends a record to the ledger, if there is one, and returns whether there was.
    private boolean record(@Nullable LedgerRecord record) {
        if (record != null) {
            LedgerCodec.append(ledgerAppender, record);
        }
        return record != null;
    }

    private void appendToLane(Control control) {
        control.appendTo(laneAppender(), host.signer(), id);
    }

    private Appender laneAppender() {
        return host.log().appender(stage.partition(id.index()));
    }

    /// The first time that this writer's own bins wait for in an idle lane, or [Long#MAX_VALUE].
    long awaitedMs() {
        long awaitedMs = Long.MAX_VALUE;
        for (Cursor cursor : cursors.all()) {
            if (!cursor.sending().isEmpty()
                    && !cursor.isDeferring()
                    && (cursor.isAtEnd() || stage.kind() == Stage.Kind.EXCHANGE)) {
                awaitedMs = Math.min(awaitedMs, cursor.nextDueMs());
            }
        }
        for (Handoff handoff : handoffs) {
            awaitedMs = Math.min(awaitedMs, handoff.awaitedMs());
        }
        return awaitedMs;
    }

    /// How long until a tick would move the lane's time to where it is awaited.
    long untilTickMs() {
        long awaitedMs = stage.kind() == Stage.Kind.SOURCE ? awaitedMs() : Long.MAX_VALUE;
        if (awaitedMs == Long.MAX_VALUE || laneAppender().backlogBytes() > 0) {
            return Long.MAX_VALUE;
        }
        return awaitedMs - host.clock().wallMs() + TICK_DELAY_MS;
    }

    /// Does what need not be done in every cycle.
    void tend(boolean thoroughly) {
        confirmation.renew(ledgerReader.position());
        cursors.all().forEach(Cursor::checkWarmth);
        if (thoroughly || nextToCheck > 0) {
            checkSomeBins();
        }
    }

    private void checkSomeBins() {
        int left = BINS_CHECKED_AT_ONCE;
        for (Holding holding : holdingsFrom(nextToCheck)) {
            if (left-- == 0) {
                nextToCheck = holding.number;
                return;
            }
            check(holding);
        }
        nextToCheck = 0;
    }

    private void check(Holding holding) {
        loader.checkDamage(holding);
        diverged.set(holding.number, holding.ownership != null && holding.ownership.hasDiverged());
    }

    /// Its progress with the bins that others own, or null if there are none.
    WorkerMessage.@Nullable Followed followed() {
        int sending = cursors.all().stream()
                .mapToInt(cursor -> cursor.sending().size())
                .sum();
        if (sending == holdings.size()) {
            return null;
        }
        BinSet ready = BinSet.EMPTY;
        long missingBytes = 0;
        for (Cursor cursor : cursors.all()) {
            if (cursors.isLevel(cursor)) {
                ready = ready.union(cursor.following());
            } else {
                missingBytes += cursor.following().stream()
                        .mapToLong(bin -> requireNonNull(requireNonNull(holdings.get(bin)).copy)
                                .bin
                                .cells()
                                .missingBytes())
                        .sum();
            }
        }
        return new WorkerMessage.Followed(id, ready, missingBytes);
    }

    List<WorkerMessage.Problem> problems() {
        List<WorkerMessage.Problem> problems = new ArrayList<>();
        for (Cursor cursor : cursors.all()) {
            String problem = cursor.problem();
            if (problem != null) {
                problems.add(new WorkerMessage.Problem(
                        id, BinSet.of(cursor.members().stream().mapToInt(holding -> holding.number)), problem));
            }
        }
        scans.stream().map(SinkScan::problem).filter(Objects::nonNull).forEach(problems::add);
        if (!diverged.isEmpty()) {
            problems.add(new WorkerMessage.Problem(
                    id,
                    BinSet.copyOf(diverged),
                    "stopped: a replay gave other output than was sent, so the job is not deterministic"));
        }
        return problems;
    }

    Collection<Holding> holdings() {
        return holdings.values();
    }

    Collection<Holding> holdingsFrom(int bin) {
        return holdings.tailMap(bin).values();
    }

    @Nullable
    Holding holding(int bin) {
        return holdings.get(bin);
    }

    boolean isEvicted() {
        return ledger.isEvicted(host.writer().id());
    }

    /// Whether it may send over a new connection, as far as this lane goes.
    boolean isConfirmed() {
        return confirmation.isValid() || holdings.values().stream().noneMatch(holding -> holding.ownership != null);
    }

    /// Whether it has nothing to do until the ledger names this writer again.
    boolean isIdle() {
        return holdings.isEmpty()
                && loader.isIdle()
                && checkpointer.isIdle()
                && cursors.all().isEmpty();
    }

    /// Stops reading the ledger until [#doWork] is called again. It then goes on from the same place.
    void pause() {
        ledgerReader.pause();
    }

    /// Records this writer's own eviction, and returns a barrier behind the record.
    Barrier evictSelf(String reason) {
        record(new LedgerRecord.Evicted(LedgerRecord.NO_TERM, host.writer().id(), reason));
        return new Barrier(new Appender[] {ledgerAppender});
    }

    @Override
    public void close() {
        holdings.values().forEach(loader::forget);
        holdings.clear();
        loader.close();
        scans.forEach(SinkScan::close);
        cursors.close();
        ledgerReader.pause();
    }
}
