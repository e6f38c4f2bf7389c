package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static dev.tidewater.sim.world.Scheduler.US;

import dev.tidewater.core.model.Formats;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Fault;
import dev.tidewater.sim.fault.Sleeps;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.workload.Strands;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.workload.Workload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.testkit.workload.OperatorsJob;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/// What one run is made of.
///
/// @param faults those that may strike; with none, every handoff has to cut at its agreed time
/// @param operated whether an operator gives commands
/// @param durationNs for how long there are input, faults and commands
public record Scenario(
        long seed, Setup setup, Workload workload, List<Fault> faults, boolean operated, long durationNs) {
    private static final Set<Fault> RARE = Set.of(
            Fault.FINAL_ERROR,
            Fault.SLOW_DISK,
            Fault.DAMAGED_STORE,
            Fault.STORE_PUT_BACK,
            Fault.CRASH_OF_ALL_COPIES,
            Fault.CLOSED_LINKS,
            Fault.WRONG_CLOCK,
            Fault.SLOW_WORKER,
            Fault.PACKET_LOSS);
    /// With the store damaged too, these could take the last copy of some state.
    private static final Set<Fault> HARM_DISKS = Set.of(
            Fault.CRASH_AND_LOSE_DISK,
            Fault.CRASH_TO_OLD_DISK,
            Fault.FULL_DISK,
            Fault.CORRUPT_DISK,
            Fault.CORRUPT_CHECKPOINT);

    /// With one clock wrong already, these could outvote the right ones.
    private static final Set<Fault> STEP_CLOCKS = Set.of(Fault.CLOCK_STEP, Fault.BROKER_CLOCK_STEP);

    /// Each seed has only a few kinds of fault, since with all at once little would happen but recovery.
    public static Scenario draw(long seed) {
        Scenario any = drawWithOneGraph(seed);
        return seed % 19 == 7
                        && seed % 13 != 6
                        && any.operated
                        && !any.faults.isEmpty()
                        && any.workload instanceof Traffic traffic
                ? any.reshaped(traffic)
                : any;
    }

    /// With upgrades that change the graph. Each takes a few seconds.
    private Scenario reshaped(Traffic old) {
        Traffic whole = new Traffic(
                Shapes.wiredFor(old.layout(), Shapes.LAST),
                old.values(),
                old.keys(),
                old.perSecond(),
                old.oddShare(),
                old.lullShare());
        return new Scenario(seed, setup, whole, faults, true, Math.max(durationNs, 25 * SECOND));
    }

    /// The same with slow workers and just one of its usual faults, if it has any and has standbys.
    Optional<Scenario> withSlowWorkers() {
        return faults.stream()
                .filter(fault -> isUsual(fault) && setup.coordinator().standbys() > 0)
                .findFirst()
                .map(fault -> List.of(Fault.SLOW_WORKER, Fault.PACKET_LOSS, fault))
                .map(slow -> new Scenario(seed, setup, workload, slow, operated, durationNs));
    }

    /// For [Simulation#amongSlowTrios]: owners change often, and in most runs some inputs fail on one copy only.
    static Scenario drawForOpenSenders(long seed) {
        Scenario any = seed % 3 == 0 ? drawForTotals(seed) : drawPlain(seed);
        List<Fault> faults = Stream.concat(
                        Stream.of(Fault.CRASH, Fault.PAUSE, Fault.ZOMBIE),
                        any.faults.stream().filter(Scenario::isUsual).limit(2))
                .toList();
        Scenario faulty = new Scenario(seed, any.setup, any.workload, faults, true, any.durationNs);
        return seed % 4 == 0 || any.faults.isEmpty() ? faulty : PoisonedScenario.of(faulty);
    }

    /// Owners are often late, for long enough that their standbys have agreed with them. In most runs some inputs fail
    /// on one copy only.
    static Scenario drawForHedges(long seed) {
        Scenario any = seed % 3 == 0 ? drawForTotals(seed) : drawPlain(seed);
        List<Fault> faults = Stream.concat(
                        Stream.of(Fault.PAUSE, Fault.SLOW_WORKER, Fault.BAD_NETWORK),
                        any.faults.stream().filter(Scenario::isUsual).limit(1))
                .toList();
        Setup setup = any.setup.withStandbys(Math.max(1, any.setup.coordinator().standbys()));
        Scenario late = new Scenario(seed, setup, any.workload, faults, true, Math.max(any.durationNs, 15 * SECOND));
        return seed % 4 == 0 || any.faults.isEmpty() ? late : PoisonedScenario.of(late);
    }

    private static boolean isUsual(Fault fault) {
        return !RARE.contains(fault) && !Sleeps.KINDS.contains(fault);
    }

    boolean isReshaped() {
        return workload.layout().revision() > 0;
    }

    private static Scenario drawWithOneGraph(long seed) {
        if (seed % 7 != 5 && seed % 11 == 4) {
            return seed % 4 == 0 ? PoisonedScenario.of(drawForTotals(seed)) : drawForTotals(seed);
        }
        Scenario any = seed % 7 == 5 ? drawForOperators(seed) : drawPlain(seed);
        return seed % 13 == 6 ? PoisonedScenario.of(any) : any;
    }

    static Scenario drawPlain(long seed) {
        Dice dice = new Dice(seed).split();
        return draw(seed, dice, Traffic.draw(dice));
    }

    /// The library's operators, whose state is often cold if there are faults.
    /// Any of the jobs, most often those with built-in operators.
    static Scenario drawForErasures(long seed) {
        return switch ((int) (seed % 7)) {
            case 0, 1 -> drawForOperators(seed);
            case 2 -> drawForOwnTime(seed);
            case 3 -> drawForTables(seed);
            case 4 -> drawForTotals(seed);
            default -> draw(seed);
        };
    }

    static Scenario drawForOperators(long seed) {
        return drawOftenCold(seed, Traffic::drawForOperators);
    }

    /// The same for those that go by their values' own times.
    static Scenario drawForOwnTime(long seed) {
        return drawOftenCold(seed, Traffic::drawForOwnTime);
    }

    private static Scenario drawOftenCold(long seed, Function<Dice, Traffic> traffic) {
        Dice dice = new Dice(seed).split();
        Scenario any = draw(seed, dice, traffic.apply(dice));
        Setup setup = any.faults.isEmpty() ? any.setup : any.setup.withColdShare(dice.oneOf(5, 30, 90) / 100.0);
        return new Scenario(seed, setup, any.workload, any.faults, any.operated, any.durationNs);
    }

    /// Shared tables, for long enough to have versions that only replays need.
    static Scenario drawForTables(long seed) {
        Dice dice = new Dice(seed).split();
        Scenario any = draw(seed, dice, Traffic.drawForTables(dice));
        return new Scenario(seed, any.setup, any.workload, any.faults, any.operated, any.durationNs + 10 * SECOND);
    }

    /// Headers, tombstones, compacted sinks and a keyless bridge.
    static Scenario drawForRecords(long seed) {
        Dice dice = new Dice(seed).split();
        return draw(seed, dice, Traffic.drawForRecords(dice));
    }

    /// What the log itself needs for each output, where that counts, and otherwise 0. A hot key's join gives thousands
    /// of pairs a second, and the smallest batches carry two hundred, so no engine could settle in the usual time.
    long logNsPerOutput() {
        boolean outrunsLog = workload instanceof Traffic traffic
                && traffic.layout().graph().name().equals(OperatorsJob.NAME)
                && traffic.perSecond() > 30
                && setup.batchRecords() < 20;
        return outrunsLog ? 2L * setup.delayUs() * US / setup.batchRecords() : 0;
    }

    /// Totals that are combined before exchanges. Cold state makes closings last, so that faults fall in them.
    private static Scenario drawForTotals(long seed) {
        Dice dice = new Dice(seed).split();
        Scenario any = draw(seed, dice, Traffic.drawForTotals(dice));
        Setup setup = any.faults.isEmpty() ? any.setup : any.setup.withColdShare(dice.oneOf(0, 5, 30) / 100.0);
        return new Scenario(seed, setup, any.workload, any.faults, any.operated, any.durationNs);
    }

    private static Scenario draw(long seed, Dice dice, Traffic traffic) {
        Workload workload = traffic.dividedFor(seed);
        long durationNs = dice.between(3, 8) * SECOND;
        if (seed % 20 == 19) {
            durationNs *= 5; // The autopilot, and workers that come back, wait for longer than most runs last.
        }
        if (dice.chance(0.1)) {
            Setup setup = Setup.standard(dice.between(2, 4), dice.between(1, 2)).withStandbys(seed % 3 == 0 ? 1 : 0);
            return new Scenario(seed, setup, workload, List.of(), true, durationNs);
        }
        List<Fault> usual =
                Arrays.stream(Fault.values()).filter(Scenario::isUsual).toList();
        if (dice.chance(0.02)) {
            Fault sleep = dice.pick(Sleeps.KINDS);
            // Against this one only the leader can help, so no other fault may keep it from its work.
            List<Fault> faults = sleep == Fault.SUSPENSION_WITH_OPEN_CONNECTIONS
                    ? List.of(sleep)
                    : List.of(sleep, dice.pick(usual), dice.pick(usual));
            return new Scenario(seed, drawSetup(seed, dice), workload, faults, true, durationNs);
        }
        List<Fault> faults = Stream.generate(() -> dice.pick(usual))
                .limit(dice.oneOf(2, 4, 6, 20))
                .toList();
        Setup setup = drawSetup(seed, dice);
        if (dice.chance(0.005)) {
            // Long and busy enough for ledgers to be summarised, and for new readers to start from a summary.
            return new Scenario(seed, setup.withRestlessCheckpoints(), workload, faults, true, 30 * SECOND);
        }
        boolean operated = dice.chance(0.9);
        if (dice.chance(0.05)) {
            faults = List.of(Fault.FINAL_ERROR, faults.getFirst());
        } else if (seed % 5 == 2) {
            faults = List.of(Fault.SLOW_DISK, faults.getFirst());
        }
        if (setup.coordinator().standbys() > 0 && seed % 3 == 1) {
            faults = Stream.concat(Stream.of(Fault.CRASH_OF_ALL_COPIES, Fault.CLOSED_LINKS), faults.stream())
                    .toList();
        }
        if (seed % 9 < 2 && workload.layout().spec().format() >= Formats.FIFTH) {
            faults = Stream.concat(
                            Stream.of(Fault.WRONG_CLOCK), faults.stream().filter(fault -> !STEP_CLOCKS.contains(fault)))
                    .toList();
        }
        if (setup.state().real() && seed % 2 == 1) {
            faults = Stream.concat(
                            Stream.of(Fault.DAMAGED_STORE, Fault.STORE_PUT_BACK),
                            faults.stream().filter(fault -> !HARM_DISKS.contains(fault)))
                    .toList();
        }
        return new Scenario(seed, setup, workload, faults, operated, durationNs);
    }

    private static Setup drawSetup(long seed, Dice dice) {
        Setup setup = Setup.draw(dice);
        setup = Strands.areIn(seed) ? setup.withColdShare(dice.oneOf(5, 30, 60) / 100.0) : setup;
        return seed % 4 == 1 ? setup.withSummaryInterval((int) dice.scale(4, 64)) : setup;
    }
}
