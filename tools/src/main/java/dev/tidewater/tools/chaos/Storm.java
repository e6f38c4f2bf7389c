package dev.tidewater.tools.chaos;

import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.Tasks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/// Injects incidents in order, several at once, each as soon as its nodes are free.
final class Storm {
    /// A fault that was injected, and when it began and was repaired.
    record Strike(Fault fault, long fromMs, long toMs) {}

    private final Rig rig;
    private final Consumer<String> overload;
    private final int atOnce;
    private final Consumer<String> progress;
    private final Consumer<String> onCrash;
    private final List<Incident> running = new ArrayList<>();

    /// @param overload makes a worker hot for a while
    /// @param onCrash is told of a node that stopped by itself
    Storm(Rig rig, Consumer<String> overload, int atOnce, Consumer<String> progress, Consumer<String> onCrash) {
        this.overload = overload;
        this.rig = rig;
        this.atOnce = atOnce;
        this.progress = progress;
        this.onCrash = onCrash;
    }

    /// Returns when all are repaired.
    List<Strike> run(List<Incident> incidents) throws InterruptedException {
        try (Tasks<Strike> tasks = new Tasks<>("fault", atOnce)) {
            for (Incident incident : incidents) {
                Waits.sleep(incident.gap());
                admit(incident);
                tasks.start(() -> strike(incident));
            }
            List<Strike> strikes = tasks.join();
            revive(rig.nodes().all());
            return strikes;
        }
    }

    private synchronized void admit(Incident incident) throws InterruptedException {
        while (running.size() >= atOnce
                || running.stream().anyMatch(other -> !Collections.disjoint(other.nodes(), incident.nodes()))) {
            wait();
        }
        running.add(incident);
    }

    private synchronized void release(Incident incident) {
        running.remove(incident);
        notifyAll();
    }

    private Strike strike(Incident incident) {
        try {
            revive(incident.nodes());
            long fromMs = System.currentTimeMillis();
            progress.accept("#%d %s %s for %d ms"
                    .formatted(
                            incident.number(),
                            incident.fault(),
                            target(incident),
                            incident.hold().toMillis()));
            return new Strike(inject(incident), fromMs, System.currentTimeMillis());
        } finally {
            release(incident);
        }
    }

    private Fault inject(Incident incident) {
        try {
            return new Injector(rig, overload, incident).run();
        } catch (UserError failedToStart) {
            onCrash.accept(String.valueOf(failedToStart.getMessage()));
            return incident.fault();
        }
    }

    private static String target(Incident incident) {
        return switch (incident.fault().scope) {
            case WORKER, BROKER, STORE, REGISTRY, KEYS -> incident.target();
            case MOST_WORKERS, WORKER_AND_STORE -> String.join(",", incident.nodes());
            case COORDINATORS -> "leader";
            case EVERYTHING -> "all";
        };
    }

    private void revive(List<String> nodes) {
        for (String node : nodes) {
            if (rig.nodes().all().contains(node) && !rig.local().isRunning(node)) {
                onCrash.accept(node + " stopped by itself; see its log");
                rig.local().startInBackground(node);
            }
        }
    }
}
