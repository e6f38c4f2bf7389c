package dev.tidewater.core.coordinator;

import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One coordinator, leading or standing by. Every method is for the one thread that drives it.
///
/// Views and commands throw [RefusedException] unless it leads. A command's future is completed by [#doWork], once
/// the command has been read back from the ledger, and fails with the same exception if the term ends first.
public final class Coordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    /// How many records of one ledger a duty cycle reads.
    private static final int READ_LIMIT = 256;

    private final String name;
    private final Leader.Base base;
    private final ClusterLedger ledger;
    private final Election election;
    private final Needs needs;
    private final Every minutes = new Every(60_000);
    private final Every ledgerPolls = new Every(1);
    private boolean pollDue;
    private @Nullable Leader leader;
    private @Nullable String gap;

    /// @param background runs the planner
    public Coordinator(
            String name,
            Layout layout,
            CoordinatorSettings settings,
            Log log,
            Outbox outbox,
            ExchangeBoard board,
            Clock clock,
            Background background) {
        this.name = name;
        log.confirmConnectionsWith(() -> true); // A coordinator writes to no sink, so no fence concerns it.
        Clock awake = new AwakeClock(clock);
        Roster roster = new Roster(settings.silenceMs(), awake);
        SortedMap<LaneId, LedgerReader> readers = new TreeMap<>();
        layout.lanes().forEach(lane -> readers.put(lane, new LedgerReader(log, layout, lane)));
        ledger = new ClusterLedger(log, layout);
        election = new Election(name, settings.leaderTimeoutMs(), log, layout, ledger, roster, awake);
        base = new Leader.Base(
                layout,
                settings,
                log,
                outbox,
                board,
                awake,
                background,
                ledger,
                readers,
                roster,
                new FenceRepeater.Recent());
        needs = new Needs(base);
    }

    /// Takes in a writer's message, unless it is for the [Aggregator].
    public void onMessage(WorkerMessage message) {
        if (message instanceof Heartbeat heartbeat) {
            Member known = base.roster().find(heartbeat.writer().id());
            boolean isNew = known == null || known.firstHeardMs() == Member.NEVER;
            Member member = base.roster().onHeartbeat(heartbeat);
            if (leader != null) {
                leader.onHeartbeat(member, isNew);
            }
        } else if (leader != null) {
            leader.onReport(message);
        }
    }

    /// One bounded duty cycle. Returns whether it did anything.
    public boolean doWork() {
        if (failure() != null) {
            stepDown();
            return false;
        }
        try {
            boolean worked = readClusterLedger();
            worked |= election.doWork();
            followElection();
            worked |= readLaneLedgers();
            if (minutes.isDue(base.clock().nowMs())) {
                base.roster().forgetDeparted();
            }
            return (leader != null && leader.doWork()) || worked;
        } catch (LogGapException e) {
            gap = String.valueOf(e.getMessage());
            return true;
        }
    }

    private boolean readClusterLedger() {
        int count = 0;
        for (ClusterRecord record; count < READ_LIMIT && (record = ledger.next()) != null; count++) {
            if (leader != null && record instanceof ClusterRecord.Decided decided) {
                leader.onDecision(decided.decision());
            }
            followElection();
        }
        return count > 0;
    }

    private void followElection() {
        if (leader != null && leader.term() != ledger.state().leader().term()) {
            LOG.info("{} has been deposed by {}", name, ledger.state().leader().name());
            stepDown();
        }
        if (leader == null && election.hasWon()) {
            leader = new Leader(base);
            LOG.info("{} leads in term {}", name, leader.term());
        }
    }

    private void stepDown() {
        ledger.abandon();
        if (leader != null) {
            leader.close();
            leader = null;
        }
    }

    /// A standby reads them too, so that it has nothing to catch up on when it takes over. A leader may be woken by
    /// every heartbeat, so it looks at them at most once a millisecond.
    private boolean readLaneLedgers() {
        pollDue = !ledgerPolls.isDue(base.clock().nowMs());
        if (pollDue) {
            return false;
        }
        boolean worked = false;
        for (Map.Entry<LaneId, LedgerReader> lane : base.readers().entrySet()) {
            LedgerReader.Entry entry;
            for (int count = 0; count < READ_LIMIT && (entry = lane.getValue().next()) != null; count++) {
                if (entry.record() instanceof Fenced fenced) {
                    base.fences().add(new Fencer.Fence(lane.getKey(), fenced.writer()), entry.timestampMs());
                }
                if (leader != null) {
                    leader.onEntry(lane.getKey(), entry);
                }
                worked = true;
            }
        }
        return worked;
    }

    /// How long the driver may wait for I/O or a message after [#doWork] returned false.
    public long idleNs() {
        long idleMs = leader == null ? Leader.SWEEP_MS : leader.idleMs();
        return TimeUnit.MILLISECONDS.toNanos(pollDue ? 1 : idleMs);
    }

    public boolean isLeader() {
        return leader != null;
    }

    /// The name of the coordinator that holds the newest term, if any is known.
    public @Nullable String leader() {
        ClusterRecord.Claim claim = ledger.state().leader();
        return claim.term() == 0 ? null : claim.name();
    }

    /// Why this coordinator cannot go on, or null. The driver then closes it, and starts another with a fresh log.
    public @Nullable String failure() {
        return gap != null ? gap : base.log().failure();
    }

    public Needs needs() {
        return needs;
    }

    public StatusView status() {
        return leading().status();
    }

    /// The tenures that last, by stage and bin.
    public List<History.Span> owners() {
        if (!base.readers().values().stream().allMatch(LedgerReader::hasCaughtUp)) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the ledgers have not been read yet; try again shortly");
        }
        return base.readers().entrySet().stream()
                .flatMap(lane -> History.lasting(
                        base.layout(), lane.getKey(), lane.getValue().ledger())
                        .stream())
                .toList();
    }

    /// The last few minutes, oldest first.
    public List<LatencySample> latency() {
        return leading().latency();
    }

    /// The plans that are still remembered, oldest first, without their steps.
    public List<PlanView> plans() {
        PlanViews views = leading().planViews();
        return ledger.state().plans().stream()
                .map(plan -> views.of(plan, false))
                .toList();
    }

    public PlanView plan(long id) {
        return leading().planViews().of(ledger.state().plan(id), true);
    }

    /// The steps of the plans that have been applied.
    public List<MoveView> moves() {
        return ledger.state().plans().stream()
                .filter(StoredPlan::isApplied)
                .flatMap(leading().planViews()::steps)
                .toList();
    }

    /// Finds a key's bin and owner, and asks the owner for its state.
    public CompletableFuture<KeyView> lookup(int stage, byte[] key) {
        return leading().lookups().lookup(stage, key);
    }

    /// Evens out load.
    public CompletableFuture<PlanView> rebalance(Start start) {
        return leading().planning().rebalance(start);
    }

    /// Moves bins, given by their numbers within the stage, to a worker at a logical time, or at once if that is 0.
    public CompletableFuture<PlanView> move(int stage, BinSet bins, String worker, long plannedMs, Start start) {
        return leading().planning().move(stage, bins, worker, plannedMs, start);
    }

    /// Moves everything off a worker, and keeps it empty until [#undrain].
    public CompletableFuture<PlanView> drain(String worker) {
        return leading().planning().drain(worker);
    }

    /// What [#drain] would do.
    public CompletableFuture<PlanView> previewDrain(String worker) {
        return leading().planning().previewDrain(worker);
    }

    /// Lets a worker take bins again, and cancels what is left of its drain.
    public CompletableFuture<StatusView> undrain(String worker) {
        return leading().plans().undrain(worker, leading()::status);
    }

    /// Starts a saved plan at a wall-clock time, or now if that is 0.
    public CompletableFuture<PlanView> apply(long plan, long startAtMs) {
        return leading().plans().apply(plan, startAtMs);
    }

    /// Lets the steps under way finish, and starts no more.
    public CompletableFuture<PlanView> pause(long plan) {
        return leading().plans().pause(plan);
    }

    public CompletableFuture<PlanView> resume(long plan) {
        return leading().plans().resume(plan);
    }

    /// Rolls back the steps that have not been assigned. Cancelling a drain undrains its worker.
    public CompletableFuture<PlanView> cancel(long plan) {
        return leading().plans().cancel(plan);
    }

    public CompletableFuture<StatusView> autopilot(boolean on) {
        return ledger.decide(new ClusterRecord.AutopilotSwitched(on), leading()::status);
    }

    /// Has version `number`, which must be the next, take over at a logical time, or shortly if that is 0. The caller
    /// has checked that it fits the state of the version before.
    public CompletableFuture<JobVersion> upgrade(int number, String id, long atMs) {
        return leading().upgrader().upgrade(number, id, atMs);
    }

    private Leader leading() {
        if (leader == null) {
            String other = leader();
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER,
                    name + " does not lead; "
                            + (other == null || other.equals(name) ? "try again shortly" : "ask " + other));
        }
        return leader;
    }

    /// Fails the commands that are still waiting. The driver closes the log.
    @Override
    public void close() {
        stepDown();
    }
}
