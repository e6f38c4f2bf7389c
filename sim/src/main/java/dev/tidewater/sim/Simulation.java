package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.fault.Nemesis;
import dev.tidewater.sim.fault.Operator;
import dev.tidewater.sim.invariant.AgreedTimeHolds;
import dev.tidewater.sim.invariant.CheckpointsCoverTheirPast;
import dev.tidewater.sim.invariant.CutsAreTrue;
import dev.tidewater.sim.invariant.DiskIsOnlyACache;
import dev.tidewater.sim.invariant.ExchangesAreFenced;
import dev.tidewater.sim.invariant.FirstStageWaitsForNobody;
import dev.tidewater.sim.invariant.ForwardsHaveNoGap;
import dev.tidewater.sim.invariant.FrontiersStopAtHandoffs;
import dev.tidewater.sim.invariant.HandoffRecords;
import dev.tidewater.sim.invariant.HedgesStand;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.KeysAreDecidedInOrder;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.LossesAreTrue;
import dev.tidewater.sim.invariant.MarksAreTrue;
import dev.tidewater.sim.invariant.NewStagesBeginFirst;
import dev.tidewater.sim.invariant.OneSender;
import dev.tidewater.sim.invariant.OpenSendersAreAwaited;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.invariant.OutputHasNoGapOrRepeat;
import dev.tidewater.sim.invariant.PlansAreObeyed;
import dev.tidewater.sim.invariant.Progress;
import dev.tidewater.sim.invariant.SavepointsEqualReference;
import dev.tidewater.sim.invariant.SchedulesRunOnce;
import dev.tidewater.sim.invariant.StepsAccountForReleases;
import dev.tidewater.sim.invariant.StraysKeepTheirTime;
import dev.tidewater.sim.invariant.SummariesAreTrue;
import dev.tidewater.sim.invariant.TenuresTile;
import dev.tidewater.sim.invariant.TotalsCounter;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Trios;
import dev.tidewater.sim.state.Drive;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/// One run: input, faults and commands for a while, and then calm, in which the cluster has to settle.
public final class Simulation {
    /// What happened in runs that passed.
    public record Tally(
            long events,
            long faults,
            long handoffs,
            long takeovers,
            long inexactScans,
            long checkpoints,
            long outputs,
            long plansSteered,
            long autopilotPlans,
            long refills,
            long readersOvertaken,
            long totals,
            long overlapsOfTotals,
            long hedgedRecords) {
        public static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

        public Tally plus(Tally other) {
            return new Tally(
                    events + other.events,
                    faults + other.faults,
                    handoffs + other.handoffs,
                    takeovers + other.takeovers,
                    inexactScans + other.inexactScans,
                    checkpoints + other.checkpoints,
                    outputs + other.outputs,
                    plansSteered + other.plansSteered,
                    autopilotPlans + other.autopilotPlans,
                    refills + other.refills,
                    readersOvertaken + other.readersOvertaken,
                    totals + other.totals,
                    overlapsOfTotals + other.overlapsOfTotals,
                    hedgedRecords + other.hedgedRecords);
        }
    }

    private static final class Counter implements Invariant {
        long handoffs;
        long takeovers;
        long inexactScans;
        long checkpoints;

        @Override
        public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
            handoffs += record instanceof LedgerRecord.Released ? 1 : 0;
            takeovers += record instanceof LedgerRecord.Scanned ? 1 : 0;
            inexactScans += record instanceof LedgerRecord.Scanned scanned && !scanned.exact() ? 1 : 0;
            checkpoints += record instanceof LedgerRecord.Published ? 1 : 0;
        }
    }

    private final Scenario scenario;
    private final World world;
    private final Cluster cluster;
    private boolean takesSavepoints;
    private boolean erases;
    private long savedItems;

    /// Tells the story of the run to `trace`, if there is one.
    public Simulation(Scenario scenario, @Nullable PrintStream trace) {
        this.scenario = scenario;
        this.world = World.of(
                scenario.workload().layout(), scenario.setup(), new Scheduler(trace), new Dice(~scenario.seed()));
        world.scheduler().note(scenario::toString);
        this.cluster = new Cluster(world, scenario.isReshaped() ? Shapes.wiredFor(world.layout(), 0) : world.layout());
        GapAccepter.employ(cluster);
    }

    /// See [Cluster#holdFormat].
    public void holdFormat() {
        cluster.holdFormat();
    }

    public World world() {
        return world;
    }

    /// Has some of its keys erased now and then.
    public Simulation withErasures() {
        erases = true;
        return this;
    }

    /// Has savepoints taken throughout. In some runs they are final, and the run ends where the job stops.
    public Simulation withSavepoints() {
        takesSavepoints = true;
        return this;
    }

    /// Puts the partitions on [Trios], which have slow spells for as long as there are faults.
    public Simulation amongSlowTrios() {
        Trios trios = new Trios(world.layout(), world.scheduler(), new Dice(-scenario.seed()).split());
        world.brokers().setTrios(trios);
        trios.startSpells(scenario.durationNs());
        return this;
    }

    /// How many items of savepoints have been compared with the reference.
    public long savedItems() {
        return savedItems;
    }

    /// Throws what an invariant, or the code under test, throws.
    public Tally run() {
        try {
            return play();
        } finally {
            cluster.nodes().forEach(Node::kill);
        }
    }

    private Tally play() {
        Layout layout = world.layout();
        Scheduler scheduler = world.scheduler();

        boolean calm = scenario.faults().isEmpty();

        Ledgers ledgers = new Ledgers(layout, world.brokers(), scheduler);
        OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
        ForwardsHaveNoGap forwards = new ForwardsHaveNoGap(layout, world.brokers(), outputs);
        StraysKeepTheirTime.watch(layout, outputs);
        Counter counter = new Counter();
        TotalsCounter totals = new TotalsCounter(layout, world.brokers());
        LossesAreTrue.watch(world);
        ledgers.watch(counter);
        ledgers.watch(new TenuresTile(layout));
        ledgers.watch(new CutsAreTrue(layout, ledgers));
        ledgers.watch(new OneSender(cluster::layoutOfWriter));
        ledgers.watch(new ExchangesAreFenced(world.layout(), world.brokers(), cluster::layoutOfWriter));
        ledgers.watch(new OpenSendersAreAwaited(
                layout,
                world.brokers(),
                ledgers,
                cluster::layoutOfWriter,
                scenario.setup().coordinator().standbys() > 0));
        ledgers.watch(new KeysAreDecidedInOrder());
        ledgers.watch(new NewStagesBeginFirst());
        ledgers.watch(new SummariesAreTrue(layout));
        ledgers.watch(new OutputHasNoGapOrRepeat());
        ledgers.watch(new MarksAreTrue(ledgers));
        ledgers.watch(outputs);
        ledgers.watch(new CheckpointsCoverTheirPast(layout, world.brokers(), ledgers));
        ledgers.watch(new DiskIsOnlyACache(ledgers, world.store()));
        HandoffRecords handoffs = new HandoffRecords(layout, world.brokers(), outputs);
        FrontiersStopAtHandoffs frontiers = new FrontiersStopAtHandoffs(handoffs, ledgers);
        ledgers.watch(frontiers);
        HedgesStand hedges = new HedgesStand(layout, world.brokers());
        ledgers.watch(hedges);
        cluster.tap((writer, message) -> {
            frontiers.onMessage(writer, message);
            hedges.onMessage(writer, message);
        });
        StepsAccountForReleases steps = new StepsAccountForReleases(layout);
        ledgers.watch(steps);
        AgreedTimeHolds agreedTime = new AgreedTimeHolds(layout, handoffs);
        if (calm) {
            ledgers.watch(agreedTime);
        }

        PlansAreObeyed plans = new PlansAreObeyed(
                layout,
                world.brokers(),
                ledgers,
                scheduler,
                scenario.setup().coordinator().standbys() > 0);
        plans.setChecking(calm);
        SchedulesRunOnce.watch(layout, world.brokers());
        ledgers.watch(plans);
        Janitor.employ(cluster, ledgers::onDeletion);
        Nemesis nemesis = new Nemesis(cluster, ledgers, scenario.faults());
        Operator operator = new Operator(cluster, !calm);
        scenario.workload().feed(world, scenario.durationNs());
        nemesis.start(scenario.durationNs());
        if (scenario.operated()) {
            operator.start(scenario.durationNs());
            if (scenario.isReshaped()) {
                operator.startReshaping(scenario.durationNs());
            } else if (!calm && scenario.seed() % 3 == 0 && scenario.workload() instanceof Traffic) {
                operator.startUpgrading(scenario.durationNs());
            }
        }
        if (erases && !calm && scenario.workload() instanceof Traffic traffic) {
            operator.startErasing(scenario.durationNs(), traffic.keys());
        }
        Archivist archivist = null;
        Dice archivistsDice = new Dice(scenario.seed()).split().split();
        boolean stops = !calm && archivistsDice.chance(0.3);
        if (takesSavepoints) {
            SavepointsEqualReference savepoints = new SavepointsEqualReference(layout, outputs);
            ledgers.watch(savepoints);
            archivist = new Archivist(cluster, archivistsDice, savepoints, stops);
            archivist.start(scenario.durationNs());
        }
        scheduler.runFor(scenario.durationNs());

        nemesis.relent();
        if (archivist != null && stops) {
            archivist.finish(operator::tidyUp);
            savedItems = archivist.check();
            return Tally.NONE;
        }
        Progress progress = new Progress(cluster, ledgers, outputs, forwards);
        progress.await(operator::tidyUp, scenario.logNsPerOutput());
        steps.check(requireNonNull(cluster.leader()).moves());
        if (archivist != null) {
            archivist.finish(operator::tidyUp);
            savedItems = archivist.check();
            progress.await(operator::tidyUp, scenario.logNsPerOutput());
        }
        if (scenario.workload() instanceof Traffic traffic
                && layout.tableLogs().isEmpty()
                && world.dice().chance(0.1)) {
            ledgers.unwatch(agreedTime);
            plans.setChecking(false);
            long ownReadsNs = scenario.faults().contains(Fault.SLOW_DISK) ? Drive.SLOWEST_READ_NS : 0;
            new FirstStageWaitsForNobody(cluster, ledgers, outputs).probe(traffic, ownReadsNs);
            progress.await(operator::tidyUp, scenario.logNsPerOutput());
        }
        return new Tally(
                scheduler.scheduled(),
                nemesis.strikes(),
                counter.handoffs,
                counter.takeovers,
                counter.inexactScans,
                counter.checkpoints,
                outputs.matched(),
                plans.steered(),
                plans.autopilotPlans(),
                plans.refills(),
                world.brokers().partitions().stream()
                        .filter(partition -> partition
                                .name()
                                .topic()
                                .equals(layout.clusterLedger().topic()))
                        .mapToLong(SimPartition::readersOvertaken)
                        .sum(),
                totals.totals(),
                totals.overlaps(),
                hedges.records());
    }
}
