package dev.tidewater.core.worker.lane;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bridge.Ferry;
import dev.tidewater.core.bridge.FerryRehearsal;
import dev.tidewater.core.bridge.SizeLimit;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.progress.Missed;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.progress.Skip;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the [Ferry] of a bridge's lane while this writer owns the lane's bin, and keeps its progress in the ledger.
final class Bridge implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Bridge.class);

    /// A lane that hears of an upgrade late runs the version before for longer, and may still need its envelopes.
    private static final long LATE_NEWS_MS = 600_000;

    /// How often progress is recorded while the next declaration waits for that.
    private static final long HELD_MARK_MS = 50;

    /// Progress that becomes true once the barrier has passed.
    private record Saving(Progress progress, AckBarrier sent) {}

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Outlet outlet;
    private final ControlAppender controls;
    private final SizeLimit limit;
    private final FerryRehearsal rehearsal;

    private List<JobVersion> upgrades = List.of();
    private long sixthRulesMs;
    private @Nullable Bridging lastDeclared;
    private @Nullable Ferry ferry;
    private @Nullable Saving saving;
    private @Nullable String gap;
    private @Nullable AckBarrier clockAsked;
    private long savedMs;
    private boolean isHeldUp;

    Bridge(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            Outlet outlet,
            ControlAppender controls,
            SizeLimit limit) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.outlet = outlet;
        this.controls = controls;
        this.limit = limit;
        this.rehearsal = new FerryRehearsal(context.settings().sliceItems(), items -> open(items, _ -> {}));
    }

    /// It must have its turn before a handoff does. Its last progress then precedes the release in the ledger, and the
    /// successor repeats nothing.
    boolean doWork(@Nullable Holding holding, long nowMs) {
        boolean worked = false;
        if (holding != null) {
            // A follower's first copy should not wait for the topic to be described.
            var _ = context.log()
                    .partitions(context.layout().stage(lane.stage()).topic());
        }
        if (holding != null && holding.ownership() == null && ferry == null) {
            worked = rehearsal.advance(ledger.bridged(), nowMs, this::rehearseTurn);
        } else {
            rehearsal.close();
        }
        if (holding != null && holding.isSending()) {
            worked = run(holding, nowMs);
        } else if (ferry != null) {
            saving = new Saving(ferry.progress(), outlet.barrier());
            close();
        }
        if (saving != null && saving.sent().hasPassed()) {
            if (!saving.progress().offsets().isEmpty()
                    && !ledger.bridged().plus(saving.progress()).equals(ledger.bridged())) {
                record(saving.progress());
            }
            saving = null;
        }
        return worked;
    }

    private boolean run(Holding holding, long nowMs) {
        if (ferry == null) {
            ferry = open(context.settings().sliceItems(), this::onSkip);
            savedMs = nowMs;
        }
        int taken = 0;
        Bridging declared = inform(ferry);
        if (!Objects.equals(declared, lastDeclared)) {
            lastDeclared = declared;
            gap = null;
        }
        isHeldUp = declared == null || gap != null || outlet.isFull() || !learnsClock();
        try {
            taken = declared == null || isHeldUp ? 0 : ferry.doWork(declared, nowMs, context.presentMs());
        } catch (LogGapException e) {
            gap = e.getMessage();
        }
        rehearsal.count(taken);
        holding.countEvents(taken);
        holding.countItems(taken);
        if (saving == null
                && nowMs - savedMs
                        >= (ferry.isHeld() ? HELD_MARK_MS : context.settings().markMs())) {
            savedMs = nowMs;
            saving = new Saving(ferry.progress(), outlet.barrier());
        }
        return taken > 0;
    }

    private Ferry open(int turnItems, Consumer<Skip> onSkip) {
        return new Ferry(
                context.log(),
                context.layout(),
                context.signer(),
                lane,
                ledger.bridged(),
                ledger.rewinds(),
                limit,
                turnItems,
                onSkip);
    }

    /// Tells a ferry what it has to know before a turn. Returns what the job declares, or null if that is not known.
    private @Nullable Bridging inform(Ferry running) {
        running.onOwnClock(context.clock().wallMs());
        running.setVouching(ledger.format() >= Formats.SEVENTH && context.time().outvotesSlowBroker());
        running.onRecorded(ledger.bridged());
        Graph newest = upgrades.isEmpty() ? null : context.versions().find(upgrades.getLast());
        if (newest != null) {
            running.onVersion(newest);
        }
        return settlesEnvelopes(running) ? declared(running) : null;
    }

    private int rehearseTurn(Ferry diverted) {
        Bridging declared = inform(diverted);
        return declared == null ? 0 : diverted.doWork(declared, context.clock().nowMs(), context.presentMs());
    }

    /// See [FerryRehearsal#isAwaited].
    boolean isWarmingUp() {
        return rehearsal.isAwaited(context.clock().nowMs(), context.presentMs());
    }

    /// Takes in the job's later versions, which may declare something else.
    void setUpgrades(List<JobVersion> all) {
        upgrades = all;
        sixthRulesMs = context.layout().spec().format() >= Rules.SIXTH
                ? 0
                : all.stream()
                        .filter(version -> version.rules() >= Rules.SIXTH)
                        .mapToLong(JobVersion::fromMs)
                        .findFirst()
                        .orElse(0);
    }

    /// Tells the ferry whether any version from the lanes' time on keeps envelopes. Returns false while one that has
    /// begun by the clock is being loaded.
    private boolean settlesEnvelopes(Ferry running) {
        running.onSixthRules(sixthRulesMs);
        boolean areKept = false;
        for (JobVersion version : upgrades.reversed()) {
            Graph found = context.versions().find(version);
            if (found == null && version.fromMs() <= context.presentMs()) {
                return false;
            }
            areKept |= found != null && keepsEnvelopes(found);
            if (version.fromMs() <= ledger.bridged().timeMs() - LATE_NEWS_MS) {
                running.copyEnvelopes(areKept);
                return true;
            }
        }
        running.copyEnvelopes(areKept || keepsEnvelopes(context.layout().graph()));
        return true;
    }

    private boolean keepsEnvelopes(Graph version) {
        String topic = context.layout().stage(lane.stage()).topic();
        return Envelope.isKept(
                version, Bridging.sourceOf(version.nodes(), topic).id());
    }

    /// What the job declares, or null while a version is being loaded. That goes by the clock, except that own
    /// timestamps stay in force, and hold the ferry, until its time has reached the next version's. The ledger has
    /// to show that, so that no successor goes back to them.
    private @Nullable Bridging declared(Ferry running) {
        int begun = upgradesAt(context.presentMs());
        for (JobVersion coming : upgrades.subList(begun, upgrades.size())) {
            var _ = context.versions().find(coming); // So that it is there in time.
        }
        running.holdBefore(Long.MAX_VALUE);
        Bridging latest = declaredAfter(begun);
        for (int count = upgradesAt(ledger.bridged().timeMs() + 1); latest != null && count < begun; ) {
            long untilMs = upgrades.stream()
                    .skip(count)
                    .mapToLong(JobVersion::fromMs)
                    .min()
                    .orElseThrow();
            Bridging earlier = declaredAfter(count);
            count = upgradesAt(untilMs);
            Bridging next = declaredAfter(count);
            if (earlier == null || next == null) {
                return null;
            }
            if (keepsOwnTime(earlier) && !earlier.time().equals(next.time())) {
                running.holdBefore(untilMs);
                return new Bridging(earlier.declaredTime(), latest.foreignCopies(), earlier.table(), earlier.start());
            }
        }
        return latest;
    }

    /// How many upgrades lead to the version that is in force at a time. A later one may have an earlier time.
    private int upgradesAt(long timeMs) {
        int count = upgrades.size();
        while (count > 0 && upgrades.get(count - 1).fromMs() > timeMs) {
            count--;
        }
        return count;
    }

    /// A job from before bridges declared their time may be waiting for its first declaration.
    private boolean keepsOwnTime(Bridging bridging) {
        return bridging.time() instanceof BridgeTime.OwnTimestamps
                && (bridging.declaredTime() != null || context.layout().spec().format() >= Formats.FIFTH);
    }

    private @Nullable Bridging declaredAfter(int upgradeCount) {
        Graph graph = upgradeCount == 0
                ? context.layout().graph()
                : context.versions().find(upgrades.get(upgradeCount - 1));
        return graph == null
                ? null
                : Bridging.of(graph, context.layout().stage(lane.stage()).topic());
    }

    /// The ferry dates records by the brokers' clock, which only an append shows. Returns whether it is known, and
    /// borne out by the leader's time.
    private boolean learnsClock() {
        if (context.log().knowsClock()) {
            return context.time().isKnown();
        }
        if (clockAsked == null || clockAsked.hasPassed()) {
            record(Progress.NONE);
            clockAsked = controls.ledgerBarrier();
        }
        return false;
    }

    private void onSkip(Skip skip) {
        LOG.warn("The bridge of lane {} goes on past offsets that have been removed: {}", lane, skip);
        record(Progress.skipped(skip, context.presentMs()));
    }

    private void record(Progress progress) {
        controls.record(new LedgerRecord.Bridged(progress, outlet.rollbackNumber()));
    }

    long idleMs() {
        return ferry == null || isHeldUp
                ? Long.MAX_VALUE
                : ferry.idleMs(context.clock().nowMs());
    }

    long lagMs() {
        return ferry == null ? 0 : ferry.lagMs(context.presentMs());
    }

    Stream<WorkerMessage.Problem> problems() {
        Stream.Builder<WorkerMessage.Problem> problems = Stream.builder();
        if (gap != null) {
            problems.add(new WorkerMessage.Problem(lane, ledger.all(), gap));
        }
        if (ferry != null) {
            Stream.concat(
                            ferry.notice().stream(),
                            Missed.notices(
                                    ledger.bridged().missed(),
                                    context.layout().stage(lane.stage())::partition,
                                    context.presentMs()))
                    .forEach(notice -> problems.add(new WorkerMessage.Problem(lane, BinSet.EMPTY, notice)));
        }
        return problems.build();
    }

    @Override
    public void close() {
        rehearsal.close();
        if (ferry != null) {
            ferry.close();
        }
        ferry = null;
        gap = null;
    }
}
