package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.Start;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.http.Unavailable;
import dev.tidewater.node.local.LocalCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/// Carries out a [Disturbance] on Tidewater, as an operator or a fault would.
final class Disturber {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LIMIT = Duration.ofMinutes(10);
    private static final double OVERLOAD = 1.5;
    private static final long NO_LAG_MS = 250;

    private final LocalCluster nodes;
    private final Operator operator;
    private final Brokers brokers;
    private String victim = "";
    private Runnable cure = () -> {};

    Disturber(LocalCluster nodes, Operator operator, Brokers brokers) {
        this.nodes = nodes;
        this.operator = operator;
        this.brokers = brokers;
    }

    String chooseVictim() {
        victim = operator.status().workers().stream()
                .max(Comparator.comparingLong(WorkerView::stateBytes))
                .orElseThrow()
                .name();
        return victim;
    }

    /// Returns when the move is complete or the fault has been dealt with.
    Map<String, Double> apply(Disturbance disturbance) {
        switch (disturbance) {
            case DRAIN -> {
                operator.drain(victim);
                await("the drain", status -> victim(status).bins() == 0);
            }
            case REBALANCE -> {
                operator.rebalance(Start.NOW);
                await("the rebalance", status -> status.movesPending() == 0);
            }
            case MOVE_BESIDE_PAUSED -> {
                pause();
                moveBetweenOthers();
            }
            case MOVE_BESIDE_SLOW -> {
                throttle(0.1);
                moveBetweenOthers();
            }
            case OVERLOAD -> {
                return overload();
            }
            case KILL_WORKER -> {
                nodes.kill(victim);
                awaitTakeover();
            }
            case PAUSE_WORKER -> {
                pause();
                awaitTakeover();
            }
            case KILL_LEADER -> {
                StatusView before = operator.status();
                nodes.kill(before.leader());
                await("a new leader", status -> status.term() > before.term() && status.running());
            }
            case KILL_BROKER -> brokers.killOne();
        }
        return Map.of();
    }

    void heal() {
        cure.run();
        cure = () -> {};
    }

    private void pause() {
        nodes.pause(victim);
        cure = () -> nodes.resume(victim);
    }

    private Throttle throttle(double share) {
        long pid = nodes.nodes().stream()
                .filter(node -> node.name().equals(victim))
                .findAny()
                .orElseThrow()
                .pid();
        Throttle throttle = new Throttle(pid, share);
        cure = throttle::close;
        return throttle;
    }

    private void moveBetweenOthers() {
        List<String> others = operator.status().workers().stream()
                .map(WorkerView::name)
                .filter(name -> !name.equals(victim))
                .toList();
        if (others.size() < 2) {
            throw new IllegalArgumentException("This case needs at least three workers.");
        }
        BinSet bins = BinSet.of(operator.owners(false).stream()
                .filter(span -> span.stage() == 0 && span.worker().equals(others.getFirst()))
                .mapToInt(History.Span::bin));
        long plan = operator.move(0, bins, others.getLast(), Tenure.AT_ONCE, Start.NOW)
                .id();
        await("the move", _ -> operator.plan(plan).stepsPending() == 0);
    }

    /// A worker's cost per event falls as its batches grow, so its capacity has to be found by slowing it down.
    private Map<String, Double> overload() {
        double offered = victim(operator.status()).eventsPerSecond();
        Throttle throttle = throttle(0.3);
        double done = offered;
        for (int round = 0; round < 12 && done > offered / OVERLOAD * 1.1; round++) {
            throttle.setShare(throttle.share() * Math.min(1, offered / OVERLOAD / done));
            Waits.sleep(Duration.ofSeconds(3));
            done = victim(operator.status()).eventsPerSecond();
        }
        long startNs = System.nanoTime();
        operator.autopilot(true);
        await(
                "relief",
                status -> status.movesPending() == 0
                        && status.workers().stream().allMatch(worker -> worker.lagMs() < NO_LAG_MS));
        return Map.of("overload_ratio", offered / done, "done_s", (System.nanoTime() - startNs) / 1e9);
    }

    private void awaitTakeover() {
        await(
                "the takeover",
                status -> status.running()
                        && status.workers().stream()
                                .noneMatch(worker -> worker.name().equals(victim) && worker.bins() > 0));
    }

    private WorkerView victim(StatusView status) {
        return status.workers().stream()
                .filter(worker -> worker.name().equals(victim))
                .findAny()
                .orElseThrow(() -> new IllegalStateException(victim + " has left the cluster"));
    }

    private void await(String what, Predicate<StatusView> isDone) {
        boolean done = Waits.until(LIMIT, POLL, () -> {
            try {
                return isDone.test(operator.status());
            } catch (Unavailable noLeader) {
                return false;
            }
        });
        if (!done) {
            throw new IllegalStateException(
                    "Gave up waiting for " + what + ": " + operator.status().problems());
        }
    }
}
