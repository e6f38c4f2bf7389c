package dev.tidewater.core.control;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Workers of one thread as queues, which report to a [Controller] and do what it says. Nothing here uses its rules.
final class ModelFleet implements Fleet {
    static final int ZONES = 6;
    static final long TARGET_MS = 50;
    static final int BINS_EACH = 48;

    private static final long TICK_MS = 200;
    private static final long HANDOFF_MS = 200;
    private static final long COPY_MS = 20_000;
    /// What a thread gives its own bins at most.
    private static final double CAPACITY = 0.9;

    private static final double EVENT_US = 50;

    final class Machine {
        final Slot slot;
        final TreeSet<Bin> bins = new TreeSet<>(Comparator.comparingInt(bin -> bin.number));
        /// How many times longer its work takes.
        double slowdown = 1;
        /// For how long it is stopped at a time.
        long pauseMs;

        double behindMs;
        boolean isDemoted;
        boolean isCopying;

        private final double[] ownedByZone = new double[ZONES];
        private final double[] followedByZone = new double[ZONES];
        private int incoming;
        private double incomingLoad;

        Machine(int number) {
            slot = new Slot("w" + number, 0);
        }

        /// The share of its thread that its bins ask for.
        double demand() {
            return sum(ownedByZone) * slowdown;
        }

        private double sum(double[] byZone) {
            double sum = 0;
            for (int zone = 0; zone < ZONES; zone++) {
                sum += byZone[zone] * activity[zone];
            }
            return Math.max(0, sum);
        }
    }

    final class Bin {
        final int number;
        final int zone;
        Machine owner;
        Machine standby;
        boolean isWarm = true;
        boolean isPinned;

        private double weight;
        private boolean isLeaving;

        Bin(int number, int zone, double weight, Machine owner, Machine standby) {
            this.number = number;
            this.zone = zone;
            this.weight = weight;
            this.owner = owner;
            this.standby = standby;
            count(1);
        }

        private void count(int sign) {
            owner.ownedByZone[zone] += sign * weight;
            standby.followedByZone[zone] += sign * weight;
            var _ = sign > 0 ? owner.bins.add(this) : owner.bins.remove(this);
        }

        void scale(double factor) {
            count(-1);
            weight *= factor;
            count(1);
        }

        double load() {
            return weight * activity[zone];
        }
    }

    /// @param isForLoad whether it left a hot worker, and not a slow one or one that could spare it
    /// @param demand of the worker that it left, when that was decided
    record Moved(long timeMs, Bin bin, Machine from, Machine to, boolean isCopy, boolean isForLoad, double demand) {}

    final List<Machine> machines;
    final List<Bin> bins = new ArrayList<>();
    /// What each zone's bins get, in times their weight.
    final double[] activity = new double[ZONES];

    final List<Moved> moves = new ArrayList<>();
    final List<Remedy> remedies = new ArrayList<>();
    boolean hasAutopilot = true;
    long usualP99Ms = 20;
    long nowMs;

    final Controller controller;

    private final SplittableRandom random;
    private final Map<Slot, Machine> bySlot = new HashMap<>();
    private final List<Moved> underWay = new ArrayList<>();
    private final int binsPerLane;

    /// Each worker has the same load at first, of uneven bins, and about half of it from one zone. Three others in
    /// its lane stand by for it.
    ModelFleet(int workers, int workersPerLane, double load, long seed) {
        this(workers, workersPerLane, load, seed, 86_400_000);
    }

    ModelFleet(int workers, int workersPerLane, double load, long seed, long dayMs) {
        controller = new Controller(TARGET_MS, dayMs);
        random = new SplittableRandom(seed);
        binsPerLane = workersPerLane * BINS_EACH;
        Arrays.fill(activity, 1);
        machines = IntStream.range(0, workers).mapToObj(Machine::new).toList();
        for (int number = 0; number < workers; number++) {
            bySlot.put(machines.get(number).slot, machines.get(number));
            double[] weights = random.doubles(BINS_EACH, -1, 1).map(Math::exp).toArray();
            double total = Arrays.stream(weights).sum();
            int home = random.nextInt(ZONES);
            for (int i = 0; i < BINS_EACH; i++) {
                int standby = number - number % workersPerLane + (number + 1 + i % 3) % workersPerLane;
                bins.add(new Bin(
                        bins.size(),
                        random.nextBoolean() ? home : random.nextInt(ZONES),
                        load * weights[i] / total,
                        machines.get(number),
                        machines.get(standby)));
            }
        }
    }

    void run(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            nowMs += TICK_MS;
            underWay.removeIf(this::completes);
            for (Machine machine : machines) {
                controller.onReport(machine.slot, 1, work(machine));
            }
            controller.review(this, nowMs).forEach(this::carryOut);
        }
    }

    private Vitals work(Machine machine) {
        double demand = machine.demand() * random.nextDouble(0.9, 1.1);
        double pace = Math.min(1 + machine.behindMs / TICK_MS, CAPACITY / Math.max(demand, 1e-9));
        machine.behindMs = machine.bins.isEmpty() ? 0 : Math.max(0, machine.behindMs + TICK_MS * (1 - pace));
        long spanUs = TICK_MS * 1_000;
        double ownUs = demand * pace * spanUs;
        double standbyUs = Math.min(machine.sum(machine.followedByZone) * machine.slowdown * spanUs, spanUs - ownUs);
        long deniedUs = machine.pauseMs == 0 ? 0 : (long) (spanUs * (1 - 1 / machine.slowdown));
        double itemUs = EVENT_US * machine.slowdown;
        return new Vitals(
                nowMs,
                (long) machine.behindMs,
                0,
                machine.pauseMs,
                Bottleneck.PROCESSOR,
                false,
                new Effort(
                        spanUs,
                        (long) ownUs,
                        0,
                        (long) (ownUs / itemUs),
                        (long) (ownUs / itemUs),
                        (long) standbyUs,
                        (long) (standbyUs / itemUs),
                        deniedUs,
                        (long) (deniedUs * (1 - ownUs / spanUs)),
                        0,
                        (long) machine.behindMs));
    }

    private void carryOut(Remedy remedy) {
        remedies.add(remedy);
        switch (remedy) {
            case Remedy.Demote demotion -> named(demotion.worker()).isDemoted = true;
            case Remedy.Reinstate(String worker) -> {
                named(worker).isDemoted = false;
                fill(named(worker));
            }
            case Remedy.Fill(List<String> workers) -> workers.forEach(worker -> fill(named(worker)));
            case Remedy.Hand hand ->
                hand.handfuls()
                        .forEach(some -> binsIn(some.lane(), some.bins())
                                .forEach(bin -> start(bin, at(some.to()), !hand.isSlow())));
            case Remedy.Copy copy ->
                binsIn(copy.leaving()).forEach(bin -> start(bin, emptiest(copy.takers()), !copy.isSlow()));
            case Remedy.Prepare prepare -> prepare(prepare);
        }
    }

    /// Each bin goes to the taker that is expected to have least.
    private void prepare(Remedy.Prepare prepare) {
        ToDoubleFunction<Bin> expected =
                bin -> requireNonNull(prepare.expected().get(laneOf(bin)))[numberOf(bin)];
        Map<Slot, Double> loads = new TreeMap<>();
        prepare.takers()
                .forEach(slot -> loads.put(
                        slot, at(slot).bins.stream().mapToDouble(expected).sum()));
        binsIn(prepare.leaving()).forEach(bin -> {
            Slot to = Collections.min(loads.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            loads.merge(to, expected.applyAsDouble(bin), Double::sum);
            start(bin, at(to), true);
        });
    }

    private Stream<Bin> binsIn(Map<Slot, Remedy.Excess> leaving) {
        return leaving.values().stream()
                .flatMap(excess -> excess.bins().entrySet().stream())
                .flatMap(lane -> binsIn(lane.getKey(), lane.getValue()).stream());
    }

    private LaneId laneOf(Bin bin) {
        return new LaneId(0, bin.number / binsPerLane);
    }

    private int numberOf(Bin bin) {
        return bin.number % binsPerLane;
    }

    private Machine emptiest(List<Slot> slots) {
        return slots.stream()
                .map(this::at)
                .min(Comparator.comparingDouble(machine -> machine.demand() + machine.incomingLoad))
                .orElseThrow();
    }

    /// Gives it the bins that it stands by for, up to the mean load, if it has under half of that.
    private void fill(Machine machine) {
        double mean = machines.stream().mapToDouble(Machine::demand).average().orElseThrow();
        for (Bin bin : machine.demand() < mean / 2 ? bins : List.<Bin>of()) {
            if (bin.standby.equals(machine) && !bin.isLeaving && machine.demand() + machine.incomingLoad < mean) {
                start(bin, machine, false);
            }
        }
    }

    private void start(Bin bin, Machine to, boolean isForLoad) {
        boolean isCopy = !bin.standby.equals(to);
        bin.isLeaving = true;
        to.incoming++;
        to.incomingLoad += bin.load();
        underWay.add(new Moved(
                nowMs + (isCopy ? COPY_MS : HANDOFF_MS), bin, bin.owner, to, isCopy, isForLoad, bin.owner.demand()));
    }

    private boolean completes(Moved move) {
        if (move.timeMs() > nowMs) {
            return false;
        }
        Bin bin = move.bin();
        bin.count(-1);
        bin.standby = bin.owner;
        bin.owner = move.to();
        bin.isLeaving = false;
        bin.count(1);
        move.to().incomingLoad = --move.to().incoming == 0 ? 0 : move.to().incomingLoad - bin.load();
        return moves.add(move);
    }

    private List<Bin> binsIn(LaneId lane, BinSet some) {
        return some.stream()
                .mapToObj(bin -> bins.get(lane.index() * binsPerLane + bin))
                .toList();
    }

    private Machine named(String worker) {
        return at(new Slot(worker, 0));
    }

    private Machine at(Slot slot) {
        return requireNonNull(bySlot.get(slot));
    }

    @Override
    public List<Seat> seats() {
        List<Seat> seats = new ArrayList<>(machines.size());
        for (Machine machine : machines) {
            seats.add(new Seat(
                    machine.slot, machine.bins.size(), true, true, machine.incoming > 0, machine.isCopying, 0, -1));
        }
        return seats;
    }

    @Override
    public List<OwnedBin> binsOf(Slot owner) {
        return at(owner).bins.stream()
                .map(bin -> new OwnedBin(
                        laneOf(bin),
                        numberOf(bin),
                        false,
                        bin.load(),
                        bin.isLeaving,
                        bin.isPinned,
                        bin.isWarm ? List.of(bin.standby.slot) : List.of(),
                        bin.isWarm ? List.of() : List.of(bin.standby.slot)))
                .toList();
    }

    @Override
    public Map<LaneId, BinSet> keptBy(Slot owner) {
        return at(owner).bins.stream()
                .filter(bin -> !bin.isLeaving)
                .collect(Collectors.toMap(this::laneOf, bin -> BinSet.of(numberOf(bin)), BinSet::union));
    }

    @Override
    public Map<LaneId, float[]> work() {
        Map<LaneId, float[]> work = new TreeMap<>();
        for (Bin bin : bins) {
            work.computeIfAbsent(laneOf(bin), _ -> new float[binsPerLane])[numberOf(bin)] = (float) bin.load();
        }
        return work;
    }

    @Override
    public long usualP99Ms() {
        return usualP99Ms;
    }

    @Override
    public boolean hasAutopilot() {
        return hasAutopilot;
    }

    @Override
    public boolean isStarved() {
        return false;
    }
}
