package dev.tidewater.tools.bench;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.http.Unavailable;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.tools.SignalledProcess;
import dev.tidewater.tools.Throttle;
import dev.tidewater.tools.verify.Ledgers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// Carries out a [Disturbance] on Tidewater, as an operator or a fault would.
final class Disturber {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LIMIT = Duration.ofMinutes(30);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(60);
    /// Long enough for the pace of moves to go back to where it starts, and too short for an eviction.
    private static final Duration BETWEEN_MOVES = Duration.ofMillis(1100);

    private static final double SLOW_SHARE = 0.1;
    private static final double STARVED_SHARE = 0.025;
    private static final Duration BROKER_DISK_DELAY = Duration.ofMillis(20);
    /// Long enough for the broker of the turn before to count as well again.
    private static final Duration BROKERS_TURN = Duration.ofSeconds(12);

    private static final int BROKERS_TURNS = 4;
    private static final double OVERLOAD = 1.5;
    private static final double OVERLOAD_OF_ALL = 2;
    private static final int ADDED_WORKERS = 2;
    static final Duration RUSH_TURN = Duration.ofSeconds(30);
    /// With the time after it, each of the four zones has had its rush hour, and the first a second one.
    private static final Duration RUSH_HOURS = RUSH_TURN.multipliedBy(4);

    private static final Duration SURGE = Duration.ofSeconds(10);

    private static final long NO_LAG_MS = 250;

    private final LocalCluster nodes;
    private final Operator operator;
    private final Brokers brokers;
    private final List<Runnable> cures = new ArrayList<>();
    private final FrailWorker frail;
    private final Set<Long> killedWriters = new HashSet<>();
    private Duration pause = Duration.ZERO;
    private String victim = "";
    private List<String> victims = List.of();

    Disturber(LocalCluster nodes, Operator operator, Brokers brokers, FrailWorker frail) {
        this.frail = frail;
        this.nodes = nodes;
        this.operator = operator;
        this.brokers = brokers;
    }

    /// Chooses the victims, and returns the workers whose keys are expected to suffer.
    List<String> chooseVictims(Case spec, Ledgers ledgers) {
        victim = spec.needsFrailWorker()
                ? FrailWorker.NAME
                : Victims.withMostState(operator.status().workers());
        victims = switch (spec.disturbance) {
            case null -> List.of();
            case MOVE_BESIDE_PAUSED_AND_SLOW -> List.of(victim, others(3).get(1));
            case KILL_RACK, LOSE_RACK_FOR_A_WHILE -> Victims.inRack(spec, 0).toList();
            case KILL_WORKER_AND_STANDBY -> List.of(victim, Victims.chiefStandby(ledgers, victim));
            case Disturbance other -> other.hurtsVictim ? List.of(victim) : List.of();
        };
        pause = spec.pause;
        if (spec.disturbance == Disturbance.PAUSE_SENDER) {
            new PausedSender(operator, victim, others(2)).prepare();
        }
        return victims;
    }

    /// Returns when the move is complete or the fault has been dealt with.
    Map<String, Double> apply(Disturbance disturbance) {
        switch (disturbance) {
            case DRAIN -> drain();
            case REBALANCE -> rebalance();
            case DRAIN_AND_RETURN -> {
                return drainAndReturn();
            }
            case MOVE_FERRY -> moveFerry();
            case MOVE_BESIDE_PAUSED -> {
                pause();
                moveBetweenOthers();
            }
            case MOVE_BESIDE_SLOW -> {
                throttle(victim, SLOW_SHARE);
                moveBetweenOthers();
            }
            case MOVE_BESIDE_PAUSED_AND_SLOW -> {
                return moveBesideBoth();
            }
            case OVERLOAD -> {
                return overload(List.of(victim), OVERLOAD, this::relieve);
            }
            case OVERLOAD_ALL_AND_ADD -> {
                return overload(workers(), OVERLOAD_OF_ALL, this::addAndRelieve);
            }
            case OVERLOAD_ALL_AND_DRAIN -> {
                Map<String, Double> figures = overload(workers(), OVERLOAD_OF_ALL, this::drain);
                heal();
                return figures;
            }
            case SURGE, RUSH_HOURS, RUSH_HOURS_WITH_AUTOPILOT -> {
                operator.autopilot(disturbance != Disturbance.RUSH_HOURS);
                Waits.sleep(disturbance == Disturbance.SURGE ? SURGE : RUSH_HOURS);
                return new PlanLog(operator.moves()).figures();
            }
            case KILL_WORKER, KILL_RACK, KILL_WORKER_AND_STANDBY -> kill();
            case DRAIN_AND_KILL -> {
                return DrainAndKill.run(operator, this::holds, victim, this::kill);
            }
            case DRAIN_AND_PROTECT -> {
                return new CopyMeter(operator).measure(List.of(victim), this::drain);
            }
            case RESTART_ALL -> {
                return Restarts.ofAll(nodes, operator, workers());
            }
            case LOSE_RACK_FOR_A_WHILE -> {
                return Restarts.afterLoss(nodes, operator, victims, this::kill, pause);
            }
            case PAUSE_WORKER -> {
                pause();
                awaitTakeover();
            }
            case PAUSE_SENDER -> {
                return new PausedSender(operator, victim, others(2)).run(SignalledProcess.of(nodes, victim), pause);
            }
            case SLOW_WORKER, STARVE_WORKER -> {
                throttle(victim, disturbance == Disturbance.SLOW_WORKER ? SLOW_SHARE : STARVED_SHARE);
                awaitDemotion();
            }
            case LOSE_PACKETS -> {
                cures.add(frail.losePackets());
                awaitDemotion();
            }
            case SLOW_WORKER_DISK -> {
                cures.add(frail.slowDisk());
                awaitDemotion();
            }
            case KILL_LEADER -> {
                StatusView before = operator.status();
                nodes.kill(before.leader());
                await("a new leader", status -> status.term() > before.term() && status.running());
            }
            case KILL_BROKER -> brokers.killOne();
            case SLOW_BROKER -> {
                cures.add(new Throttle(brokers.pids().getFirst(), SLOW_SHARE)::close);
                awaitBrokersDemotion(0);
            }
            case SLOW_FOLLOWER -> {
                int follower = Victims.mereFollower(brokers);
                cures.add(new Throttle(brokers.pids().get(follower), SLOW_SHARE)::close);
                awaitBrokersDemotion(follower);
            }
            case SLOW_TRIO -> {
                return SlowTrio.run(
                        brokers,
                        nodes.cluster().layout(),
                        this::holds,
                        pid -> cures.add(new Throttle(pid, SLOW_SHARE)::close));
            }
            case SLOW_BROKERS_IN_TURN -> {
                for (int turn = 0; turn < BROKERS_TURNS; turn++) {
                    try (var _ = new Throttle(brokers.pids().get(turn % 2), SLOW_SHARE)) {
                        Waits.sleep(BROKERS_TURN);
                    }
                }
            }
            case SLOW_BROKER_DISK -> {
                brokers.slowOneDisk(BROKER_DISK_DELAY);
                cures.add(() -> brokers.slowOneDisk(Duration.ZERO));
                awaitBrokersDemotion(0);
            }
        }
        return Map.of();
    }

    void heal() {
        cures.forEach(Runnable::run);
        cures.clear();
    }

    private void drain() {
        WorkerView before = victim(operator.status());
        if (before.bins() == 0) {
            throw new IllegalStateException("%s has lost its bins before the drain. Demoted: %s. Evicted: %s."
                    .formatted(victim, before.demoted(), before.evicted()));
        }
        operator.drain(victim);
        await("the drain", status -> status.running() && victim(status).bins() == 0);
    }

    private void rebalance() {
        operator.rebalance(Start.NOW);
        await("the rebalance", status -> status.movesPending() == 0);
    }

    private Map<String, Double> drainAndReturn() {
        long startNs = System.nanoTime();
        drain();
        long drainedNs = System.nanoTime();
        await("warm standbys", status -> status.movesPending() == 0 && status.binsWithoutStandby() == 0);
        long returnNs = System.nanoTime();
        operator.undrain(victim);
        rebalance();
        return Map.of(
                "drained_s", (drainedNs - startNs) / 1e9,
                "protected_s", (returnNs - startNs) / 1e9,
                "rebalanced_s", (System.nanoTime() - returnNs) / 1e9,
                "returned_bins", (double) victim(operator.status()).bins());
    }

    /// The writers that owned bins when their workers were killed.
    Set<Long> killedWriters() {
        return killedWriters;
    }

    private void kill() {
        operator.owners(false).stream()
                .filter(span -> victims.contains(span.worker()))
                .forEach(span -> killedWriters.add(span.writer()));
        victims.parallelStream().forEach(nodes::kill);
        awaitTakeover();
    }

    private void pause() {
        nodes.pause(victim);
        cures.add(() -> nodes.resume(victim));
    }

    private Throttle throttle(String worker, double share) {
        Throttle throttle = Throttle.of(nodes, worker, share);
        cures.add(throttle::close);
        return throttle;
    }

    private List<String> workers() {
        return operator.status().workers().stream()
                .map(WorkerView::name)
                .sorted()
                .toList();
    }

    private List<String> others(int least) {
        List<String> others =
                workers().stream().filter(name -> !name.equals(victim)).toList();
        if (others.size() < least) {
            throw new IllegalArgumentException("This case needs at least " + (least + 1) + " workers.");
        }
        return others;
    }

    private BinSet binsOf(String worker) {
        return BinSet.of(operator.owners(false).stream()
                .filter(span -> span.stage() == 0 && span.worker().equals(worker))
                .mapToInt(History.Span::bin));
    }

    /// Returns how many seconds it took.
    private double move(int stage, BinSet bins, String to) {
        long startNs = System.nanoTime();
        long plan = operator.move(stage, bins, to, Tenure.AT_ONCE, Start.NOW).id();
        await("the move", _ -> operator.plan(plan).stepsPending() == 0);
        return (System.nanoTime() - startNs) / 1e9;
    }

    private void moveFerry() {
        Layout layout = nodes.cluster().layout();
        History.Span ferry = operator.owners(false).stream()
                .filter(span -> layout.stage(span.stage()).kind() == Stage.Kind.BRIDGE)
                .findFirst()
                .orElseThrow();
        List<String> workers = workers();
        move(
                ferry.stage(),
                BinSet.of(ferry.bin()),
                workers.get((workers.indexOf(ferry.worker()) + 1) % workers.size()));
    }

    private void moveBetweenOthers() {
        List<String> others = others(2);
        move(0, binsOf(others.getFirst()), others.getLast());
    }

    /// Moves a worker's bins a third at a time. The first warms the code, and the second is the control.
    private Map<String, Double> moveBesideBoth() {
        List<String> others = others(3);
        BinSet bins = binsOf(others.getFirst());
        IntToDoubleFunction moveThird = third -> {
            Waits.sleep(BETWEEN_MOVES);
            return move(0, BinSet.of(bins.stream().filter(bin -> bin % 3 == third)), others.getLast());
        };
        var _ = moveThird.applyAsDouble(0);
        double undisturbed = moveThird.applyAsDouble(1);
        Instant end = Instant.now().plus(LONG_PAUSE);
        pause();
        throttle(others.get(1), SLOW_SHARE);
        double disturbed = moveThird.applyAsDouble(2);
        Waits.sleep(Duration.between(Instant.now(), end));
        heal();
        return Map.of(
                "undisturbed_move_s", undisturbed, "move_s", disturbed, "move_time_ratio", disturbed / undisturbed);
    }

    private Map<String, Double> overload(List<String> workers, double ratio, Runnable remedy) {
        Map<String, Double> figures =
                new TreeMap<>(Overload.cause(operator, workers, ratio, name -> throttle(name, Overload.FIRST_SHARE)));
        long startNs = System.nanoTime();
        remedy.run();
        figures.put("done_s", (System.nanoTime() - startNs) / 1e9);
        return figures;
    }

    private void addAndRelieve() {
        int first = workers().size();
        IntStream.range(first, first + ADDED_WORKERS).forEach(number -> nodes.start("worker-" + number));
        relieve();
    }

    private void relieve() {
        operator.autopilot(true);
        await(
                "relief",
                status -> status.movesPending() == 0
                        && status.workers().stream().allMatch(worker -> worker.lagMs() < NO_LAG_MS));
    }

    /// A worker that keeps its bins misses the target, and the run goes on.
    private void awaitDemotion() {
        Instant end = Instant.now().plus(LONG_PAUSE);
        await(
                "the demotion",
                status -> (status.running() && victim(status).bins() == 0)
                        || Instant.now().isAfter(end));
    }

    private void awaitTakeover() {
        await(
                "the takeover",
                status -> status.running()
                        && status.workers().stream()
                                .noneMatch(worker -> victims.contains(worker.name()) && worker.bins() > 0));
    }

    private void awaitBrokersDemotion(int broker) {
        await(
                "the slow broker's demotion",
                status -> status.problems().stream()
                        .anyMatch(problem ->
                                problem.startsWith("broker " + broker + " ") && problem.contains("leads none")));
    }

    private WorkerView victim(StatusView status) {
        return status.workers().stream()
                .filter(worker -> worker.name().equals(victim))
                .findAny()
                .orElseThrow(() -> new IllegalStateException(victim + " has left the cluster"));
    }

    private boolean holds(Predicate<StatusView> condition) {
        try {
            return condition.test(operator.status());
        } catch (Unavailable noLeader) {
            return false;
        }
    }

    private void await(String what, Predicate<StatusView> isDone) {
        if (!Waits.until(LIMIT, POLL, () -> holds(isDone))) {
            throw new IllegalStateException(
                    "Gave up waiting for " + what + ": " + operator.status().problems());
        }
    }
}
