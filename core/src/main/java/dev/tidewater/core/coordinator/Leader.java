package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.message.CoordinatorMessage.Directions;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Frontiers;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.message.WorkerMessage.KeyState;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.Pacer;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/// One term of leadership. It holds the parts that decide, and runs each when it has something to do.
///
/// All that it knows comes from the ledgers and from the writers' messages, so dropping it loses nothing.
final class Leader {
    static final long SWEEP_MS = 50;
    /// For how long one lane's ledger may keep the leader from acting on the others.
    private static final long OPENING_MS = 3_000;
    /// The least time between two passes over the steps.
    private static final long MOVES_MS = 2;

    private final Base base;
    private final Roster roster;
    private final Clock clock;
    private final long term;
    private final long startMs;
    private final SortedMap<LaneId, Lane> lanes = new TreeMap<>();
    private final Director director;
    private final Muster muster;
    private final FailureDetector detector;
    private final Placer placer;
    private final Losses losses;
    private final Fencer fencer;
    private final FenceRepeater repeater;
    private final Loads loads;
    private final Vitals vitals;
    private final Pacer pacer;
    private final Turnstile turnstile;
    private final Mover mover;
    private final PlanViews planViews;
    private final Drafts drafts;
    private final Plans plans;
    private final Caretaker caretaker;
    private final StatusViews statusViews;
    private final Lookups lookups;
    private final Upgrader upgrader;
    private final FormatRaiser formatRaiser;
    private final Every sweeps = new Every(SWEEP_MS);
    private final Every seconds = new Every(1_000);
    private final Every movePasses = new Every(MOVES_MS);
    /// The lanes whose terms have not been read back.
    private final SortedSet<LaneId> unopened = new TreeSet<>();
    /// The lanes with new records.
    private final SortedSet<LaneId> toRefresh = new TreeSet<>();

    private final DueLanes toPlace = new DueLanes(this::lane);
    private final DueLanes toFollow = new DueLanes(this::lane);
    /// The lanes in which a standby waits for the pace.
    private final SortedSet<LaneId> toFollowLater = new TreeSet<>();

    private boolean movesDue;
    private boolean scheduleDue;
    private long nextScheduleMs;
    /// Whether the steps have been scheduled since the last lane opened. Until then, the followers of steps that an
    /// earlier leader began would look unwanted.
    private boolean scheduled;

    Leader(Base base) {
        this.base = base;
        roster = base.roster();
        clock = base.clock();
        Layout layout = base.layout();
        ClusterLedger ledger = base.ledger();
        term = ledger.state().leader().term();
        startMs = clock.nowMs();
        director = new Director(base.outbox(), clock);
        base.readers()
                .forEach((id, reader) -> lanes.put(
                        id,
                        new Lane(id, term, reader, base.log().appender(layout.ledger(id)), roster, director::review)));
        unopened.addAll(lanes.keySet());
        roster.drained().addAll(ledger.state().drained());
        roster.responsive().forEach(director::review);
        muster = new Muster(base.settings(), roster, clock);
        detector = new FailureDetector(base.settings(), roster, base.log(), clock);
        placer = new Placer(layout, roster, muster);
        losses = new Losses(
                base,
                List.copyOf(lanes.values()),
                this::onHoldChanged,
                () -> upgrader().announceAgain());
        fencer = new Fencer(layout, base.log(), clock, losses::clear);
        repeater = new FenceRepeater(fencer, base.log(), clock, base.fences());
        loads = new Loads(layout, clock);
        vitals = new Vitals(roster, loads, clock);
        pacer = new Pacer(base.settings().pace(), id -> layout.stage(id.stage()).binsPerLane());
        turnstile = new Turnstile(pacer, clock);
        mover = new Mover(ledger, this::lane, roster, loads, pacer, turnstile, clock);
        planViews = new PlanViews(layout, mover, pacer);
        Survey survey = new Survey(lanes.values(), ledger.state(), roster, loads, mover, clock);
        drafts = new Drafts(ledger, base.background());
        plans = new Plans(layout, ledger, roster, survey, drafts, planViews, clock);
        caretaker = new Caretaker(
                ledger,
                roster,
                loads,
                survey,
                drafts,
                plans,
                new Homecomings(base.settings().silenceMs(), clock),
                clock);
        statusViews = new StatusViews(layout, lanes.values(), ledger.state(), roster, loads, mover);
        lookups = new Lookups(term, layout, this::lane, base.outbox(), clock);
        upgrader = new Upgrader(layout, ledger, lanes.values(), base.log(), clock);
        formatRaiser = new FormatRaiser(ledger, lanes.values(), roster, clock);
        upgrader.announce();
        mover.syncPlans();
        base.store().beginTerm();
    }

    long term() {
        return term;
    }

    private Lane lane(LaneId id) {
        return requireNonNull(lanes.get(id));
    }

    void onHeartbeat(Member member, boolean isNew) {
        if (isNew) {
            lanes.values().forEach(lane -> lane.checkEviction(member));
        }
        losses.onHeartbeat(member);
        director.review(member);
        base.store().suspect(requireNonNullElse(member.heartbeat().suspects(), List.of()));
        movesDue |= !member.heartbeat().followed().isEmpty() && mover.isCopying();
    }

    /// Has a writer that is too old for the job read a ledger, where it stops and says that it needs an upgrade.
    void refuse(Heartbeat outdated) {
        base.outbox()
                .send(outdated.writer().id(), new Directions(term, List.of(lanes.firstKey()), false, 0, 0, null, null));
    }

    void onReport(WorkerMessage message) {
        switch (message) {
            case Frontiers _ -> throw new AssertionError("frontiers go to the aggregator");
            case WorkerMessage.Load load -> loads.onLoad(load);
            case KeyState state -> lookups.onAnswer(state);
            case Heartbeat _ -> throw new AssertionError("heartbeats go through the roster");
        }
    }

    void onEntry(LaneId lane, LedgerReader.Entry entry) {
        lane(lane).onEntry(entry);
        toRefresh.add(lane);
    }

    void onDecision(ClusterRecord.Decision decision) {
        if (decision instanceof ClusterRecord.Planned || decision instanceof ClusterRecord.PlanChanged) {
            mover.syncPlans();
            scheduleDue = true;
        } else if (decision instanceof ClusterRecord.Upgraded) {
            upgrader.announce();
        }
    }

    boolean doWork() {
        boolean worked = refreshLanes();
        worked |= losses.doWork();
        worked |= fencer.doWork();
        base.ledger().maybeSummarize(base.settings().summaryInterval());
        long nowMs = clock.nowMs();
        if (!unopened.isEmpty() && nowMs - startMs < OPENING_MS) {
            return worked;
        }
        if (seconds.isDue(nowMs)) {
            everySecond();
        }
        if (sweeps.isDue(nowMs)) {
            sweep();
        }
        if (muster.isComplete()) {
            worked |= placeOrphans();
            worked |= drafts.doWork();
            worked |= runMoves(nowMs);
            worked |= adjustFollowers();
        }
        return director.flush(this::directions) || worked;
    }

    private boolean refreshLanes() {
        boolean worked = false;
        toRefresh.addAll(unopened);
        while (!toRefresh.isEmpty()) {
            Lane lane = lane(toRefresh.removeFirst());
            if (lane.refresh(base.settings().summaryInterval())) {
                if (unopened.remove(lane.id())) {
                    scheduled = false;
                    mover.resume(lane);
                }
                fencer.onSettled(lane);
                onSettled(lane);
                worked = true;
            }
        }
        return worked;
    }

    private void onHoldChanged(Lane lane) {
        lane.holders().forEach(director::review);
        onSettled(lane);
    }

    private void onSettled(Lane lane) {
        toPlace.add(lane.id());
        toFollow.add(lane.id());
        movesDue = true;
    }

    private void everySecond() {
        loads.calibrate(roster);
        int movingSteps = mover.takeStirred();
        pacer.adjust(vitals.sample(movingSteps), turnstile.takeUsed() || movingSteps > 0);
        base.board().scaleTo(roster.responsive().size());
        director.forgetOld();
        mover.syncPlans();
        if (base.settings().standbys() > 0) {
            toFollow.addAll(lanes.keySet());
        }
    }

    private void sweep() {
        muster.update();
        lookups.expire();
        repeater.doWork();
        if (muster.isComplete()) {
            detector.sweep();
            caretaker.review();
            formatRaiser.review();
            toPlace.addAll(lanes.keySet());
            toFollow.addAll(toFollowLater);
            toFollowLater.clear();
            scheduleDue = true;
        }
    }

    private boolean placeOrphans() {
        for (Member doomed; (doomed = roster.pollDoomed()) != null; ) {
            toPlace.addAll(doomed.holdings().keySet());
            if (!doomed.holdings().isEmpty()) {
                vitals.onEviction();
            }
        }
        List<Lane> needy =
                toPlace.takeSettled().stream().filter(Placer::isNeeded).toList();
        if (!needy.isEmpty()) {
            placer.place(needy);
        }
        return needy.stream().anyMatch(lane -> !lane.isSettled());
    }

    private boolean runMoves(long nowMs) {
        if (scheduleDue && nowMs >= nextScheduleMs) {
            scheduleDue = false;
            scheduled = true;
            mover.schedule();
            nextScheduleMs = nowMs + mover.scheduleGapMs();
            movesDue = true;
        }
        if (!movesDue || !movePasses.isDue(nowMs)) {
            return false;
        }
        movesDue = false;
        List<Lane> ended = mover.advance(detector.isLogHealthy());
        ended.forEach(lane -> toFollow.add(lane.id()));
        scheduleDue |= !ended.isEmpty();
        return !ended.isEmpty();
    }

    private boolean adjustFollowers() {
        if (!scheduled) {
            return false;
        }
        List<Lane> settled = toFollow.takeSettled();
        for (Lane lane : settled) {
            if (Followers.adjust(
                    lane, roster, turnstile, base.store(), base.settings().standbys(), mover.following(lane.id()))) {
                toFollowLater.add(lane.id());
            }
        }
        return settled.stream().anyMatch(lane -> !lane.isSettled());
    }

    /// A lane whose ledger has not been read may name anyone.
    private Directions directions(Member member) {
        SortedSet<LaneId> read = new TreeSet<>(member.holdings().keySet());
        read.addAll(unopened);
        boolean evicted = member.isEvicted() || (member.isDoomed() && read.isEmpty());
        return new Directions(
                term,
                List.copyOf(read),
                evicted,
                mover.writerBytesPerSecond(member),
                base.board().intervalMs(),
                losses.notice(read),
                member.writer().thread() == 0 ? base.store().notice() : null);
    }

    long idleMs() {
        boolean isMoving = muster.isComplete() && (movesDue || scheduleDue || !drafts.isIdle());
        return isMoving || losses.isAwaited() ? MOVES_MS : SWEEP_MS;
    }

    /// Refuses while plans would be made from a partial picture.
    Plans planning() {
        String waitingFor = unopened.isEmpty() ? muster.waitingFor() : "the ledgers to be read";
        if (waitingFor != null) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the leader waits for " + waitingFor + "; try again shortly");
        }
        return plans;
    }

    Plans plans() {
        return plans;
    }

    PlanViews planViews() {
        return planViews;
    }

    Losses losses() {
        return losses;
    }

    Upgrader upgrader() {
        return upgrader;
    }

    Lookups lookups() {
        return lookups;
    }

    List<LatencySample> latency() {
        return vitals.samples();
    }

    StatusView status() {
        ExchangeBoard.Notice notice = base.board().notice();
        Stream<String> problems = Stream.of(
                        losses.problems(),
                        Stream.ofNullable(muster.waitingFor()).map(what -> "the leader waits for " + what),
                        fencer.problems(),
                        base.store().problems(),
                        repeater.problems(),
                        notice.problems().stream())
                .flatMap(Function.identity());
        return statusViews.status(
                notice.exchanges(), upgrader.view(), base.store().view(), problems);
    }

    void close() {
        drafts.close();
        lookups.close();
        losses.close();
        roster.forgetTerm();
    }
}
