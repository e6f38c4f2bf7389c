package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.fault.Operator;
import dev.tidewater.sim.fault.Sleeps;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Trios;
import dev.tidewater.sim.workload.Strands;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.sim.world.Violation;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A run in which [WholeJob] goes through a few [Event]s in any order, under faults and while its producers go on. It
/// has one rule, which is [StandingOutputIsRight]. Every fourth seed has a [SimRegistry], and three in eight have
/// [Retries]. As many have an [AdoptedTopic].
public final class WholeRun {
    /// The seeds from this one on are of this kind.
    public static final long FIRST_SEED = 1_000_000_000;

    /// From this seed on, the brokers have queues, and slow spells beside the other faults.
    public static final long FIRST_WITH_TRIOS = 1_500_000_000;

    /// From this one on, they have [Surges] too.
    public static final long FIRST_WITH_SURGES = 1_750_000_000;

    /// From this one on, the leader's day is as long as the time between surges, so forecasts move bins ahead of them.
    public static final long FIRST_WITH_FORECASTS = 1_850_000_000;

    /// The seeds whose tens of millions are this digit have [Erasures] too, beside whatever their range has.
    private static final long ERASING_DIGIT = 2;

    public static final long FIRST_WITH_ERASURES = FIRST_SEED + ERASING_DIGIT * 10_000_000;

    /// Those with this digit have [Erasures], and get their versions from [Applies].
    private static final long APPLYING_DIGIT = 3;

    public static final long FIRST_WITH_APPLIES = FIRST_SEED + APPLYING_DIGIT * 10_000_000;

    /// Those with this digit, or with five more, have a [SimService].
    private static final long CALLING_DIGIT = 1;

    public static final long FIRST_WITH_CALLS = FIRST_SEED + CALLING_DIGIT * 10_000_000;

    /// The reference goes by the true time, and no input can make a restored job's first checkpoint again.
    private static final Set<Fault> LEFT_OUT = Set.of(
            Fault.CLOCK_STEP,
            Fault.BROKER_CLOCK_STEP,
            Fault.WRONG_CLOCK,
            Fault.DAMAGED_STORE,
            Fault.STORE_PUT_BACK,
            Fault.CORRUPT_CHECKPOINT);

    private static final long SETTLES_WITHIN_NS = 120 * SECOND;

    private final Dice dice;
    private final Scheduler scheduler;
    private final List<Event> events;
    private final Partitioning partitioning;
    private final @Nullable SimRegistry registry;
    private final boolean hasExtras;
    private final @Nullable Retries retries;
    private final Surges surges;
    private final Producers producers;
    private final @Nullable AdoptedTopic adopted;
    private final @Nullable SimService service;
    private final Deployment job;
    private final @Nullable Applies applies;
    private final Erasures erasures = new Erasures();

    /// Null unless the run has erasures.
    private final @Nullable Dice erasuresDice;

    /// The code's editions, by the time from which the operator has been told that each is in force.
    private final NavigableMap<Long, Integer> editions = new TreeMap<>(Map.of(0L, 0));

    private int lastEdition;
    private Accident sinceStart;
    private @Nullable Accident accident;
    private Runnable setClockRight = () -> {};

    /// Tells the story of the run to `trace`, if there is one.
    public WholeRun(long seed, @Nullable PrintStream trace) {
        this(seed, eventsOf(seed), trace);
    }

    /// The same with given events, for which the seed draws the rest.
    public WholeRun(long seed, List<Event> events, @Nullable PrintStream trace) {
        this.events = events;
        dice = new Dice(seed).split();
        erasuresDice = erases(seed) ? new Dice(seed ^ 2).split() : null;
        scheduler = new Scheduler(trace);
        partitioning = dice.pick(List.of(Partitioning.ANY, Partitioning.JAVA));
        registry = seed % 4 == 2 ? new SimRegistry(scheduler, new Dice(-seed)) : null;
        hasExtras = seed % 8 == 3 || seed % 8 == 4 || seed % 8 == 6;
        boolean adopts = seed % 8 == 1 || seed % 8 == 4 || seed % 8 == 6;
        service = seed / 10_000_000 % 5 == CALLING_DIGIT ? new SimService(new Dice(seed ^ 2).split()) : null;
        surges = new Surges(scheduler, new Dice(seed ^ 1).split());
        Setup setup = seed >= FIRST_WITH_SURGES ? drawSetup().withStandbys(1) : drawSetup();
        World world = World.of(
                new Layout(
                        new WholeJob(0, partitioning, registry, hasExtras, adopts, service, surges::onInput).graph(),
                        Strands.of(drawSpec(seed >= FIRST_WITH_SURGES ? 4 : 1), seed)),
                seed >= FIRST_WITH_FORECASTS ? setup.withDay(Surges.DAY_MS) : setup,
                scheduler,
                dice.split());
        List<Fault> usual = Arrays.stream(Fault.values())
                .filter(fault -> !LEFT_OUT.contains(fault) && !Sleeps.KINDS.contains(fault))
                .toList();
        List<Fault> faults = Stream.generate(() -> dice.pick(usual))
                .limit(dice.oneOf(0, 2, 4, 6, 20))
                .toList();
        scheduler.note(() -> "WHOLE %s under %s; %s, %s, %s"
                .formatted(events, faults, partitioning, world.layout().spec(), setup));
        producers = new Producers(world, dice.split(), partitioning == Partitioning.JAVA, registry);
        adopted = adopts ? new AdoptedTopic(world, 1 + (int) (seed % 5)) : null;
        job = new Deployment(world, dice.split(), faults);
        if (seed >= FIRST_WITH_TRIOS) {
            job.setTrios(new Trios(world.layout(), scheduler, new Dice(-seed).split()));
        }
        applies = applies(seed) ? new Applies(job, new Dice(seed ^ 3).split()) : null;
        retries = hasExtras ? new Retries(job) : null;
        if (seed >= FIRST_WITH_SURGES) {
            surges.start(job, producers, seed >= FIRST_WITH_FORECASTS);
        }
        producers.setFragile(hasExtras);
        sinceStart = new Accident(job, dice);
    }

    /// How many plans have taken bins off hot workers.
    public int reliefs() {
        return surges.plans(Plan.Kind.AUTOPILOT);
    }

    /// How many have done so ahead of time.
    public int forecasts() {
        return surges.plans(Plan.Kind.FORECAST);
    }

    /// How many rejects have been sent again.
    public int retried() {
        return retries == null ? 0 : retries.count();
    }

    public static List<Event> eventsOf(long seed) {
        Dice dice = new Dice(~seed).split();
        List<Event> events = Stream.generate(() -> dice.pick(Event.DRAWN))
                .limit(dice.between(2, 6))
                .collect(Collectors.toCollection(ArrayList::new));
        if (erases(seed) && dice.chance(0.5)) {
            events.add(dice.below(events.size()), Event.RESTART);
        }
        if (applies(seed)) {
            events.add(dice.below(events.size()), Event.UPGRADE);
        }
        return List.copyOf(events);
    }

    private static boolean erases(long seed) {
        return seed / 10_000_000 % 10 == ERASING_DIGIT || applies(seed);
    }

    private static boolean applies(long seed) {
        return seed / 10_000_000 % 10 == APPLYING_DIGIT;
    }

    /// Where there are losses, restore points have to reach back over the whole run.
    private Setup drawSetup() {
        Setup setup = dice.chance(0.5)
                ? Setup.draw(dice)
                : Setup.standard(dice.between(2, 3), 1)
                        .withCheckpointInterval(dice.scale(500, 20_000))
                        .withStandbys(dice.below(2));
        return (events.stream().anyMatch(event -> event.name().startsWith("LOSS"))
                        ? setup.withInputRetention(Duration.ofHours(1).toMillis())
                        : setup)
                .withRealState();
    }

    private JobSpec drawSpec(int leastBins) {
        int lanes = dice.between(1, 2);
        int accounts = dice.between(1, 2);
        return new JobSpec(
                        lanes,
                        lanes * Math.max(leastBins, dice.oneOf(1, 2, 4)),
                        1,
                        dice.between(1, 3),
                        "secret",
                        Map.of(
                                WholeJob.PARCELS,
                                Collections.nCopies(dice.between(1, 2), 0L),
                                WholeJob.ACCOUNTS,
                                Collections.nCopies(accounts, 0L)))
                .loading(Map.of(WholeJob.ACCOUNTS, Collections.nCopies(accounts, (long) dice.below(8))));
    }

    /// Throws if the rule is broken, if the job does not get through an event, or if the code under test throws.
    public void run() {
        try (job) {
            job.await(
                    "there is output",
                    () -> job.world().brokers().partitions(WholeJob.STIRRED).stream()
                            .anyMatch(sink -> !sink.records().isEmpty()));
            producers.startChangingRates();
            job.suffer();
            for (Event event : events) {
                if ((accident == null || dice.chance(0.2)) && job.hasRestorePoint()) {
                    accident = new Accident(job, dice);
                }
                if (erasuresDice != null && (erasures.count() == 0 || erasuresDice.chance(0.6))) {
                    erasures.order(job, erasuresDice);
                }
                job.note(event.name());
                play(event);
                if (dice.chance(0.7)) {
                    job.suffer();
                }
                if (event != Event.WRONG_CLOCK) {
                    setClockRight.run();
                }
            }
            setClockRight.run();
            job.pass(3 * SECOND);
            producers.end();
            if (retries != null) {
                retries.end();
            }
            judge();
        }
    }

    private void play(Event event) {
        switch (event) {
            case MOVES -> move(job::suffer);
            case UPGRADE -> {
                if (applies != null && dice.chance(0.4)) {
                    move(this::upgrade);
                } else {
                    upgrade();
                }
            }
            case RESTART -> restartWorkers();
            case SKIP -> {
                long value = dice.chance(0.6) ? WholeJob.HANGS : WholeJob.BREAKS;
                scheduler.after(dice.scale(10, 10_000) * MS, () -> producers.plant(value));
            }
            case WRONG_CLOCK -> setOneClockWrong();
            case RESIZE -> resize(() -> false);
            case RESTORE -> restore();
            case GROWTH -> producers.addParcelsPartition(job.world().brokers());
            case SLIGHTLY_FAST_CLOCK -> {
                setBrokersClock(ownPartitions().toList(), 4_000);
                job.pass(10 * SECOND);
            }
            case RESTORE_WITH_SLOW_CLOCK -> {
                setBrokersClock(job.world().brokers().partitions("whole.bridge." + WholeJob.PARCELS), -3_600_000);
                restore();
            }
            case LOSS -> lose(() -> {});
            case LOSS_IN_RESIZE ->
                lose(() -> {
                    boolean isAtTakeover = dice.chance(0.5);
                    long untilNs = scheduler.nowNs() + dice.between(1, 25) * SECOND;
                    resize(() -> isAtTakeover ? isTakeoverNear() : scheduler.nowNs() > untilNs);
                    job.pass(dice.scale(10, 2_000) * MS);
                });
            case LOSS_IN_RESTORE -> {
                lose(() -> beginFinalSavepoint(
                        dice.between(500, 9_000) * MS,
                        view -> view.runs().stream()
                                .anyMatch(run -> !run.state().isOver()
                                        && run.timeMs() != 0
                                        && run.timeMs() < scheduler.wallMs())));
                restore();
            }
            case LOSS_OF_PARCELS_AFTER_STOP -> loseAfterStop(WholeJob.PARCELS);
            case LOSS_OF_COPIES_AFTER_STOP -> loseAfterStop("whole.bridge." + WholeJob.PARCELS);
            case LOSS_SINCE_START -> sinceStart.happen();
        }
    }

    private void restore() {
        begin(new Replacement(job, dice, erasures)
                .replaceBy(new WholeJob(
                        ++lastEdition, partitioning, registry, hasExtras, adopted != null, service, surges::onInput)));
        if (applies != null) {
            applies.onRestore(lastEdition);
        }
        sinceStart = new Accident(job, dice);
        accident = null;
    }

    private void beginFinalSavepoint(long mostNs, Predicate<SavepointsView> isFarEnough) {
        long untilNs = scheduler.nowNs() + mostNs;
        job.command("savepoint", leader -> leader.savepoints().take("struck-" + untilNs, true, 0));
        job.await(
                "the savepoint is far enough",
                () -> scheduler.nowNs() > untilNs
                        || job.view(leader -> leader.savepoints().view())
                                .filter(isFarEnough)
                                .isPresent());
    }

    private void loseAfterStop(String topic) {
        lose(
                () -> beginFinalSavepoint(
                        60 * SECOND,
                        view -> view.runs().stream().anyMatch(run -> run.state() == SavepointRun.State.WHOLE)),
                topic::equals);
        restore();
    }

    private void lose(Runnable first) {
        lose(first, _ -> true);
    }

    private void lose(Runnable first, Predicate<String> topics) {
        if (accident == null) {
            job.await("there is a restore point", job::hasRestorePoint);
            accident = new Accident(job, dice);
            job.suffer();
        }
        accident.happen(first, topics);
        if (dice.chance(0.8)) {
            accident = new Accident(job, dice);
        }
    }

    /// The newest edition replaces any that has not begun by its time.
    private void begin(long fromMs) {
        editions.tailMap(fromMs).clear();
        editions.put(fromMs, lastEdition);
    }

    private void move(Runnable meanwhile) {
        Operator operator = new Operator(job.cluster(), false);
        long durationNs = (applies == null ? 3 : 9) * SECOND;
        operator.start(durationNs);
        meanwhile.run();
        job.pass(durationNs + SECOND);
        job.await("no worker is left draining", () -> {
            operator.tidyUp();
            return job.view(leader -> leader.status().workers().stream().noneMatch(StatusView.WorkerView::draining))
                    .orElse(false);
        });
    }

    /// Each has to hand over its bins and end by itself, and the job has to run again before the next one's turn.
    private void restartWorkers() {
        for (WorkerNode worker : List.copyOf(job.cluster().workers())) {
            job.awaitRunning();
            if (worker.isRunning()) {
                // The last one has nobody to hand over to.
                if (job.cluster().workers().stream()
                                .filter(WorkerNode::isRunning)
                                .count()
                        > 1) {
                    worker.leave();
                } else {
                    worker.cease();
                }
                job.await(worker.machine() + " has stopped", () -> !worker.isRunning());
                worker.start();
                job.pass(dice.scale(1_000, 5_000) * MS);
            }
        }
    }

    /// A lane that hears of a version late begins it late, so no fault strikes until all have heard.
    private void upgrade() {
        String id = WholeJob.idOf(++lastEdition);
        Supplier<Optional<JobVersion>> recorded = () ->
                job.view(WholeRun::newestVersion).filter(version -> version.id().equals(id));
        job.awaitRunning();
        job.pass(3 * SECOND);
        if (applies != null) {
            applies.configure(lastEdition);
        }
        job.await("the upgrade is recorded", () -> {
            if (recorded.get().isPresent()) {
                return true;
            }
            job.view(WholeRun::newestVersion)
                    .filter(_ -> applies == null)
                    .ifPresent(newest -> job.command(
                            "upgrade", leader -> leader.upgrade(newest.number() + 1, id, scheduler.wallMs() + 5_000)));
            return false;
        });
        begin(recorded.get().orElseThrow().fromMs());
        job.pass(2 * SECOND);
    }

    private static JobVersion newestVersion(Coordinator leader) {
        return JobVersion.newestOf(leader.status().upgrades().versions());
    }

    /// It is a node's, or that of a broker which leads some of the partitions that only the job writes to.
    private void setOneClockWrong() {
        setClockRight.run();
        long aheadMs = dice.oneOf(1, 1, -1)
                * dice.scale(
                        AgreedClock.TOLERANCE_MS + 1_000, Duration.ofDays(10).toMillis());
        if (dice.chance(0.6)) {
            Machine machine = dice.pick(job.cluster().nodes()).machine();
            job.note("the clock of %s is %d ms ahead".formatted(machine, aheadMs));
            machine.setSkewMs(aheadMs);
            setClockRight = () -> machine.setSkewMs(0);
        } else {
            List<SimPartition> led =
                    ownPartitions().filter(_ -> dice.chance(0.3)).toList();
            setBrokersClock(led, aheadMs);
        }
    }

    private Stream<SimPartition> ownPartitions() {
        return job.world().brokers().partitions().stream()
                .filter(partition -> !producers.writeTo(partition.name().topic()));
    }

    private void setBrokersClock(List<SimPartition> led, long aheadMs) {
        job.note("the clock of %s is %d ms ahead".formatted(led, aheadMs));
        led.forEach(partition -> partition.setClock(trueMs -> trueMs + aheadMs));
        setClockRight = () -> led.forEach(partition -> partition.setClock(LongUnaryOperator.identity()));
    }

    /// Faults come in bursts, of which one is aimed at the takeover. One that is cancelled or fails is asked for again.
    private void resize(BooleanSupplier isFarEnough) {
        job.await("the last upgrade has begun", () -> scheduler.wallMs() > editions.lastKey());
        Cluster former = job.cluster();
        JobSpec spec = former.recorded().spec();
        int lanes = spec.lanes() * (spec.lanes() > 2 ? 1 : dice.between(1, 2));
        int exchangeLanes = spec.exchangeLanes() * (spec.exchangeLanes() > 1 ? 1 : dice.oneOf(1, 1, 2));
        Sizes sizes = new Sizes(
                lanes,
                lanes * dice.between(1, 4),
                exchangeLanes,
                (spec.exchangeBins() / exchangeLanes + 1) * exchangeLanes);
        long calmNs = scheduler.nowNs() + dice.between(0, 30) * SECOND;
        job.expectResize();
        job.await("the resize has taken over", () -> {
            if (!job.cluster().equals(former) || isFarEnough.getAsBoolean()) {
                return true;
            }
            boolean isWild = scheduler.nowNs() < calmNs;
            boolean cancels = isWild && dice.chance(0.01);
            job.command(
                    "resize",
                    leader -> cancels
                            ? leader.resizes().cancel()
                            : leader.resizes().begin(sizes));

            if (isWild && dice.chance(isTakeoverNear() ? 0.7 : 0.05)) {
                job.suffer();
            }
            return false;
        });
    }

    private boolean isTakeoverNear() {
        return job.view(leader -> leader.resizes().view())
                .map(ResizeRun::pause)
                .filter(pause -> !pause.isRehearsal() && pause.wallMs() - scheduler.wallMs() < 500)
                .isPresent();
    }

    /// All timers and windows are due within ten seconds of the last input. Nothing more may come afterwards.
    private void judge() {
        RightOutput right = new RightOutput(producers::survivors, editions, hasExtras, erasures);
        long deadlineNs = scheduler.nowNs() + SETTLES_WITHIN_NS;
        do {
            job.pass(5 * SECOND);
        } while (differenceFrom(right).isPresent() && scheduler.nowNs() < deadlineNs);
        job.pass(5 * SECOND);
        differenceFrom(right).ifPresent(difference -> {
            throw new Violation(StandingOutputIsRight.class, "after %s, %s; %s".formatted(events, difference, job));
        });
    }

    private Optional<String> differenceFrom(RightOutput right) {
        return erasures.pendingIn(job).or(() -> differenceOfOutput(right));
    }

    private Optional<String> differenceOfOutput(RightOutput right) {
        return job.standings()
                .map(standings -> new StandingOutputIsRight(job.world().brokers(), standings))
                .map(rule -> rule.differenceFrom(right)
                        .or(() -> adopted == null ? Optional.empty() : adopted.difference(job, rule, right))
                        .or(() -> service == null ? Optional.empty() : service.difference(rule, right))
                        .or(() -> retries == null ? Optional.empty() : retries.difference(producers, rule::standingIn)))
                .orElse(Optional.of("no leader gives the counts"));
    }
}
