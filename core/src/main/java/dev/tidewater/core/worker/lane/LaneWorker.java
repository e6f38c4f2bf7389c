package dev.tidewater.core.worker.lane;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bridge.SizeLimit;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.OutgrownException;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.VersionSpan;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.table.TableCache;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.checkpoint.BinLoader;
import dev.tidewater.core.worker.checkpoint.Checkpointer;
import dev.tidewater.core.worker.checkpoint.Exports;
import dev.tidewater.core.worker.checkpoint.Marker;
import dev.tidewater.core.worker.checkpoint.Repinner;
import dev.tidewater.core.worker.checkpoint.Saver;
import dev.tidewater.core.worker.checkpoint.StandbyRenewal;
import dev.tidewater.core.worker.combine.Combiner;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.cursor.SpareForwarder;
import dev.tidewater.core.worker.hedge.Hedger;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.DoubtedSinks;
import dev.tidewater.core.worker.output.EvictionCheck;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.reject.Rejecter;
import dev.tidewater.core.worker.tenure.Ceasing;
import dev.tidewater.core.worker.tenure.LaneHoldings;
import dev.tidewater.core.worker.tenure.Tenures;
import dev.tidewater.internal.guard.Hang;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A writer's part in one lane. It reads the lane's ledger, gives each of its parts a turn, and ticks an idle lane.
public final class LaneWorker implements AutoCloseable {
    private static final int LEDGER_RECORDS_PER_CYCLE = 4;
    /// Hedges change no holding, and come fastest when an owner's cycles are longest. It has to keep up with them,
    /// since it confirms its leases at the ledger's end.
    private static final int HEDGES_PER_CYCLE = 256;

    private static final int COMPARED_PER_CYCLE = 4_096;
    /// How long any lane is given to move its time on by itself.
    private static final long TICK_DELAY_MS = 2;

    private static final long TICK_INTERVAL_MS = 5;
    /// So many rejects with no success between them are a problem.
    private static final int ALARMING_REJECTS = 20;

    public final LaneId id;
    public final Stage stage;
    public final Outlet outlet;
    public final Cursors cursors;
    public final LaneInput input;
    public final BinRunner runner;
    public final EvictionCheck confirmation;
    public final Hedger hedger;
    private final DoubtedSinks doubted;
    private final Combiner combiner;
    private final WriterContext context;
    private final LedgerReader ledgerReader;
    private final LaneLedger ledger;
    private final ControlAppender controls;
    private final BinLoader loader;
    private final Checkpointer checkpointer;
    private final Saver saver;
    private final Exports exports;
    private final Marker marker;
    private final StandbyRenewal renewal;
    private final Repinner repinner;
    private final FollowerReport followerReport;
    private final LaneHoldings holdings;
    private final Tenures tenures;
    private final Rejecter rejecter;
    private final SpareForwarder spare;
    private final @Nullable Bridge bridge;

    private final boolean isTicked;
    private final Consumer<Takeover> onTakeover;

    private @Nullable Ceasing ceasing;
    private boolean isInformed;
    private boolean hasRehearsed;
    private long lastTickMs = Long.MIN_VALUE / 2;
    private long askedMs = Long.MAX_VALUE;

    /// @param onTakeover hears that a resized job has its output, before the lane acts on that
    public LaneWorker(
            WriterContext context, LaneId id, SizeLimit bridgeLimit, Exporter exporter, Consumer<Takeover> onTakeover) {
        this.onTakeover = onTakeover;
        this.context = context;
        this.id = id;
        this.stage = context.layout().stage(id.stage());
        this.input = new LaneInput(context.layout(), id, context.signer());
        this.runner = input.runner;
        this.outlet = new Outlet(context.log(), context.layout(), id, runner::isTimed);
        this.doubted = new DoubtedSinks(context.log(), context.layout(), id, outlet);
        this.cursors = new Cursors(context, outlet, input);
        this.ledgerReader = new LedgerReader(context.log(), context.layout(), id);
        ledgerReader.passSummaries();
        this.ledger = ledgerReader.ledger();
        this.controls = new ControlAppender(context, id);
        input.setSearches(new LedgerSearches(ledger, controls));
        this.confirmation = new EvictionCheck(context.log(), context.layout().ledger(id));
        this.loader = new BinLoader(context, id, ledger, this::newCursor);
        this.holdings = new LaneHoldings(context, id, outlet, loader);
        this.tenures = new Tenures(context, id, ledger, outlet, controls, loader, holdings);
        this.rejecter = new Rejecter(context, id, ledger, runner, holdings, cursors, loader, controls);
        this.hedger = new Hedger(context, id, ledger, runner, cursors, outlet, controls);
        this.spare = new SpareForwarder(context, id, ledger, input, outlet, doubted);
        this.marker = new Marker(context, id, ledger, cursors, outlet, controls, holdings.changes);
        this.checkpointer = new Checkpointer(context, id, ledger, cursors, outlet, marker, holdings.changes);
        this.saver = new Saver(context, id, ledger, input, cursors, outlet, checkpointer, loader);
        this.exports = new Exports(context, id, ledger, cursors, exporter);
        this.combiner = new Combiner(context, id, ledger, runner, cursors, holdings.all(), outlet);
        outlet.intercept(combiner);
        this.renewal = new StandbyRenewal(context, id, ledger);
        this.repinner = new Repinner(context, id, ledger, cursors, controls, renewal);
        this.followerReport = new FollowerReport(context, id, ledger, cursors, renewal, holdings.changes);
        this.bridge = stage.kind() == Stage.Kind.BRIDGE
                        && BridgeShare.of(context.layout(), id).hasFerry()
                ? new Bridge(context, id, ledger, outlet, controls, bridgeLimit)
                : null;

        this.isTicked = stage.kind() == Stage.Kind.SOURCE && !context.layout().hasSourceTime(stage);
    }

    private Cursor newCursor(Checkpoint start) {
        input.setRewinds(ledger.rewinds());
        doubted.heed(ledger);
        Cursor cursor = new Cursor(context, id, input, this::onHandoff, start);
        cursors.add(cursor);
        return cursor;
    }

    /// One before the splice is a former layout's.
    private void onHandoff(Cursor cursor, Control.Handoff handoff) {
        if (!input.splice.isBefore(cursor.position())) {
            tenures.onHandoff(cursor, handoff);
        }
    }

    private void heedTakeover() {
        Takeover agreed = ledger.takeover();
        if (agreed != null && input.splice.isSilent()) {
            onTakeover.accept(agreed);
            input.splice.heed(agreed);
        }
    }

    /// Reads the ledger, and submits its loads, scans and cursors. Returns whether it got anywhere.
    ///
    /// @throws LogGapException if the ledger is gone, or records of it that it had to act on
    public boolean doWork() {
        boolean worked = readLedger();

        if (isEvicted()) {
            return true;
        }
        confirmation.onRead(ledgerReader.position());
        worked |= loader.doWork();
        worked |= tenures.advanceScans();
        worked |= doubted.compare(COMPARED_PER_CYCLE);
        cursors.submit();
        hedger.submit(context.clock().nowMs());
        combiner.submit();
        if (isInformed) {
            spare.submit();
        }
        return worked;
    }

    /// The rest of its turn, which acts on where the cursors have come to.
    public boolean finishTurn(long nowMs) {
        boolean worked =
                bridge != null && !ledger.awaitsTakeover() && bridge.doWork(holding(Stage.HOUSEKEEPING_BIN), nowMs);
        tenures.advanceHandoffs(nowMs);
        input.trim();
        worked |= rejecter.advance(nowMs);
        controls.record(saver.advance(nowMs));
        if (saver.isIdle()) {
            controls.record(checkpointer.advance(nowMs));
        }
        marker.advance(nowMs);
        hedger.advance(nowMs);
        if (nowMs - lastTickMs >= TICK_INTERVAL_MS && untilTickMs() <= 0) {
            lastTickMs = nowMs;
            controls.appendToLane(new Control.Tick());
        }
        return worked;
    }

    private boolean readLedger() {
        int count = 0;
        int hedges = 0;
        for (LedgerReader.Entry entry;
                count - hedges < LEDGER_RECORDS_PER_CYCLE
                        && hedges < HEDGES_PER_CYCLE
                        && !isEvicted()
                        && (entry = ledgerReader.next()) != null;
                count++) {
            hedges += entry.record() instanceof LedgerRecord.Hedged ? 1 : 0;
            heedTakeover();
            rejecter.onRecord(entry);
            hedger.onRecord(entry);
            saver.onRecord(entry.record());
            exports.onRecord(entry.record());
            if (isInformed && !isEvicted()) {
                tenures.reconcile(entry.verdict().bins());
                if (entry.record() instanceof LedgerRecord.Published published) {
                    checkpointer
                            .onPublished(
                                    published.checkpoint().id(), entry.verdict().bins())
                            .forEach(loader::load);
                } else if (entry.record() instanceof LedgerRecord.Marked marked) {
                    tenures.onMarked(marked.mark().bins());
                } else if (entry.record() instanceof LedgerRecord.Hedged hedged
                        && entry.verdict().valid()) {
                    tenures.onHedged(hedged);
                }
            }
        }
        if (!isInformed && ledgerReader.hasCaughtUp()) {
            isInformed = true;
            heedTakeover();
            rejecter.onInformed();
            saver.heedOrder();
            tenures.reconcile(ledger.all());
        }
        return count > 0;
    }

    /// A cursor's sending bins have appended all their output for a channel before this time. A bin that is being
    /// handed off may run past its tenure's end before it is stopped, and what it produces there is not sent.
    public long sentBeforeMs(Cursor cursor, int channel) {
        return Math.min(cursor.frontierMs(channel), tenures.awaitedMs());
    }

    /// Those of a cursor's sending bins whose records go to the exchanges as they are produced.
    public BinSet sendingToExchanges(Cursor cursor) {
        return tenures.sendingToExchanges(cursor.sending());
    }

    /// See [Tenures#isHandingOver].
    public boolean isHandingOver() {
        return tenures.isHandingOver();
    }

    /// The cursors that have appended the copies of all misplaced records before them. Forwards leave as they are read,
    /// with the lane's time then. A declared source's lane has none, but counts for the sake of lanes that begin
    /// the declaration later.
    public List<Cursor> forwarders() {
        List<Cursor> found = new ArrayList<>(2);
        for (Cursor cursor : cursors.all()) {
            Holding holding = cursor.member(Stage.HOUSEKEEPING_BIN);
            if (holding != null && !cursor.owesCopies() && holding.sendsThrough(cursor.timeMs())) {
                found.add(cursor);
            }
        }
        Cursor spares = spare.cursor();
        if (spares != null) {
            found.add(spares);
        }
        found.removeIf(
                cursor -> !cursor.order().waits() && !input.strays.areRejectedAt(cursor.position(), cursor.timeMs()));
        return found;
    }

    /// The first time that this writer's own bins wait for in an idle lane, or [Long#MAX_VALUE].
    public long awaitedMs() {
        long awaitedMs = Math.min(tenures.awaitedMs(), askedMs);
        for (Cursor cursor : cursors.all()) {
            if (!cursor.sending().isEmpty()) {
                awaitedMs = Math.min(awaitedMs, cursor.gatedMs());
            }
            if (!cursor.sending().isEmpty()
                    && !cursor.isDeferring()
                    && !cursor.hasStopped()
                    && !cursor.isStuck()
                    && (cursor.isAtEnd()
                            || stage.kind() == Stage.Kind.EXCHANGE
                            || cursor.order().waits())) {
                awaitedMs = Math.min(awaitedMs, Math.min(cursor.nextDueMs(), marker.awaitedMs(cursor)));
                awaitedMs = Math.min(awaitedMs, saver.awaitedMs(cursor));
            }
        }
        return awaitedMs;
    }

    /// Names the first time that a question about a key waits for, or [Long#MAX_VALUE].
    public void setAskedMs(long timeMs) {
        askedMs = timeMs;
    }

    /// See [dev.tidewater.core.model.Layout#mayHaveStrays].
    public boolean mayHaveStrays() {
        return context.layout().mayHaveStrays(stage);
    }

    /// How long until a tick would move the lane's time to where it is awaited.
    private long untilTickMs() {
        long awaitedMs = isTicked && !cursors.awaitsFrontier() ? awaitedMs() : Long.MAX_VALUE;
        if (awaitedMs == Long.MAX_VALUE || controls.isAppendingToLane()) {
            return Long.MAX_VALUE;
        }
        long tickMs = awaitedMs + TICK_DELAY_MS;
        for (Cursor cursor : cursors.all()) {
            if (!cursor.sending().isEmpty()) {
                tickMs = Math.max(tickMs, cursor.eventExpectedByMs());
            }
        }
        return tickMs - context.presentMs();
    }

    /// How long the thread may wait for I/O, as far as this lane goes.
    public long idleMs() {
        return Math.min(untilTickMs(), bridge == null ? Long.MAX_VALUE : bridge.idleMs());
    }

    /// See [BinRunner#readTables].
    public void readTables(TableCache tables) {
        runner.readTables(tables::at);
    }

    /// See [CoordinatorMessage.Directions#upgrades].
    public void heedUpgrades(@Nullable List<JobVersion> upgrades) {
        if (bridge != null && upgrades != null) {
            bridge.setUpgrades(upgrades);
        }
    }

    /// See [dev.tidewater.core.message.CoordinatorMessage.Directions#combinable]
    public void heedExchanges(List<VersionSpan> spans) {
        combiner.allow(spans);
        int newest = spans.stream().mapToInt(VersionSpan::number).reduce(JobVersion.FIRST, Math::max);
        cursors.all().forEach(cursor -> cursor.onKnownToExchanges(newest));
    }

    /// How far behind the partitions are that it merges, if it is a bridge.
    public long bridgeLagMs() {
        return bridge == null ? 0 : bridge.lagMs();
    }

    /// Does what need not be done in every cycle.
    public void tend(boolean thoroughly) {
        confirmation.retry();
        cursors.all().forEach(Cursor::checkWarmth);
        holdings.checkSome(thoroughly);
        rejecter.tend();
        controls.record(exports.advance());
        if (thoroughly && !doubted.isEmpty()) {
            ledger.groups().stream()
                    .mapToLong(group -> group.status().current().timeMs())
                    .min()
                    .ifPresent(doubted::onAllSentBefore);
        }
        if (thoroughly) {
            dropOldVersions();
            renewal.advance();
        }
        if (thoroughly && isFollowing()) {
            followerReport.survey();
            if (saver.isIdle() && checkpointer.isIdle()) {
                repinner.advance();
            }
            prepareToSend();
        }
    }

    /// Each has its own static data. A cursor that starts further back after all loads them again.
    private void dropOldVersions() {
        List<Cursor> all = Stream.concat(cursors.all().stream(), Stream.ofNullable(spare.cursor()))
                .toList();
        if (runner.versionAt(Long.MAX_VALUE) == JobVersion.FIRST || all.stream().anyMatch(Cursor::owesCopies)) {
            return;
        }
        long oldestMs = LongStream.concat(
                        all.stream().mapToLong(Cursor::frontierMs),
                        ledger.groups().stream()
                                .mapToLong(group -> group.status().current().timeMs()))
                .min()
                .orElse(0);
        int oldest = runner.versionAt(Math.max(oldestMs, 0) - 1);
        if (runner.dropVersionsBefore(oldest)) {
            all.forEach(cursor -> cursor.onVersionsDroppedBefore(oldest));
        }
    }

    /// A follower's first output should not wait for connections, nor for the code that appends to be loaded.
    private void prepareToSend() {
        outlet.connect();
        controls.connect();
        if (!hasRehearsed && stage.kind() == Stage.Kind.SOURCE) {
            hasRehearsed = true;
            controls.appendToLane(new Control.Tick());
        }
    }

    private boolean isFollowing() {
        return cursors.sendingCount() < holdings().size();
    }

    /// Its progress with the bins that others own, or null if there are none.
    public WorkerMessage.@Nullable Followed followed() {
        return isFollowing() ? followerReport.take(holdings().size(), bridge == null || !bridge.isWarmingUp()) : null;
    }

    /// The versions that its cursors have met, if the ledger does not show them yet.
    public WorkerMessage.@Nullable Upgraded upgraded() {
        List<JobVersion> recorded =
                ledger.status(Stage.HOUSEKEEPING_BIN).current().versions();
        return cursors.all().stream()
                .map(Cursor::versions)
                .filter(versions -> JobVersion.newestOf(versions).number()
                        > JobVersion.newestOf(recorded).number())
                .max(Comparator.comparingInt(versions -> versions.getLast().number()))
                .map(versions -> new WorkerMessage.Upgraded(
                        id, versions, context.writer().id()))
                .orElse(null);
    }

    /// See [SinkScan#expired].
    public Stream<Sighting> expired() {
        return tenures.expired();
    }

    public List<WorkerMessage.Problem> problems() {
        return Stream.of(
                        cursors.problems(id),
                        tenures.problems(),
                        holdings.problems(),
                        rejecter.problems(),
                        rejectsProblem(),
                        Stream.ofNullable(bridge).flatMap(Bridge::problems))
                .flatMap(Function.identity())
                .toList();
    }

    private Stream<WorkerMessage.Problem> rejectsProblem() {
        if (runner.rejectsInARow() < ALARMING_REJECTS || cursors.sendingCount() == 0) {
            return Stream.empty();
        }
        String text = "its last %d inputs were all rejected; the topic %s says why"
                .formatted(runner.rejectsInARow(), context.layout().graph().rejectsTopic());
        return Stream.of(new WorkerMessage.Problem(id, BinSet.EMPTY, text));
    }

    public Collection<Holding> holdings() {
        return holdings.all();
    }

    public BinChanges changes() {
        return holdings.changes;
    }

    public long binVisits() {
        return holdings.visits() + cursors.binVisits();
    }

    public @Nullable Holding holding(int bin) {
        return holdings.get(bin);
    }

    public void heed(CoordinatorMessage.Roles roles) {
        cursors.await(roles.awaited());
        checkpointer.setCovered(roles.covered());
        tenures.setTrusted(roles.isTrusted());
        hedger.setTrusted(roles.isTrusted());
    }

    /// Takes its roles for all lanes, of which this may be none.
    public void heedSpares(List<CoordinatorMessage.Roles> roles) {
        spare.heed(roles.stream()
                .filter(each -> each.lane().equals(id))
                .findAny()
                .map(CoordinatorMessage.Roles::forwardsFrom)
                .orElse(null));
    }

    public void onDamaged(List<CheckpointId> checkpoints) {
        checkpointer.onDamaged(checkpoints);
    }

    /// See [Rejecter#recordOf].
    public LedgerRecord.@Nullable Hung recordOf(Hang hang) {
        LedgerRecord.Hung inStep = rejecter.recordOf(hang);
        return inStep != null ? inStep : combiner.recordOf(hang);
    }

    /// Whether it has caught up with its ledger since it began or was last paused.
    public boolean isInformed() {
        return isInformed;
    }

    /// See [LaneLedger#format].
    public int format() {
        return ledger.format();
    }

    public boolean isEvicted() {
        return ledger.isEvicted(context.writer().id());
    }

    /// Whether it has nothing to do until the ledger names this writer again.
    public boolean isIdle() {
        return holdings().isEmpty()
                && !tenures.isHandingOver()
                && !outlet.hasBacklogOver(0)
                && !doubted.isComparing()
                && confirmation.isIdle()
                && combiner.isIdle()
                && loader.isIdle()
                && checkpointer.isIdle()
                && saver.isIdle()
                && exports.isIdle()
                && cursors.all().isEmpty();
    }

    /// Stops reading the ledger until [#doWork] is called again. An idle lane waits for no record, so it may then jump
    /// to a summary, as a new one does.
    public void pause() {
        isInformed = false;
        hedger.pause();
        ledgerReader.pause();
        renewal.advance();
    }

    /// Ends its output for good, in place of [#doWork]. Returns whether there is nothing left to record.
    public boolean cease() {
        try {
            while (ledgerReader.next() != null) {
                // It acts on no more records, but may send its last output only while it knows of no eviction.
            }
        } catch (LogGapException | OutgrownException _) {
            return true;
        }
        if (isEvicted()) {
            return true;
        }
        confirmation.onRead(ledgerReader.position());
        if (ceasing == null) {
            ceasing = new Ceasing(
                    holdings(),
                    outlet,
                    controls,
                    new LedgerRecord.Stopped(context.writer().id()));
        }
        var _ = doubted.compare(COMPARED_PER_CYCLE);
        boolean isCeased = ceasing.advance();
        return tenures.finishScans() && isCeased;
    }

    /// Records this writer's own eviction, and returns a barrier behind the record.
    public AckBarrier evictSelf(String reason) {
        controls.record(
                new LedgerRecord.Evicted(LedgerRecord.NO_TERM, context.writer().id(), reason));
        return controls.ledgerBarrier();
    }

    @Override
    public void close() {
        if (bridge != null) {
            bridge.close();
        }
        holdings.close();
        doubted.close();
        loader.close();
        renewal.close();
        tenures.close();
        rejecter.close();
        exports.close();
        cursors.close();
        spare.close();
        ledgerReader.pause();
    }
}
