package dev.tidewater.node;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Unavailable;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Restarts workers one at a time, each once the cluster has got over the last. The leader does the rest: a worker
/// that stops hands its bins to their standbys, and gets the same ones back. See `docs/operating.md`.
public final class RollingRestart {
    private static final Duration POLL = Duration.ofMillis(250);

    private final Operator operator;
    private final Consumer<String> restart;
    private final Duration patience;
    private final Consumer<String> progress;

    /// @param restart ends a worker's process with SIGTERM, and has it started again
    /// @param patience how long one turn may take
    public RollingRestart(Operator operator, Consumer<String> restart, Duration patience, Consumer<String> progress) {
        this.operator = operator;
        this.restart = restart;
        this.patience = patience;
        this.progress = progress;
    }

    /// Restarts the named workers, or all living ones if none is named. Returns how long each turn took.
    public List<Duration> run(List<String> named) {
        StatusView first = operator.status();
        List<String> living = first.workers().stream()
                .filter(WorkerView::alive)
                .map(WorkerView::name)
                .toList();
        for (String name : named) {
            if (!living.contains(name)) {
                throw new UserError("No worker named '%s' is running. Name some of %s.".formatted(name, living));
            }
        }
        List<String> workers =
                named.isEmpty() ? living : named.stream().distinct().toList();
        // A job without standbys, or without room for all, can do no better than it does now.
        int uncovered = first.binsWithoutStandby();
        if (uncovered > 0 && uncovered < first.bins()) {
            progress.accept(uncovered + " bins have no warm standby, and may be copied.");
        }
        return workers.stream()
                .map(name -> turn(name, uncovered, workers.subList(workers.indexOf(name), workers.size())))
                .toList();
    }

    private Duration turn(String name, int uncovered, List<String> left) {
        await(status -> unsettled(status, uncovered), left);
        long startNs = System.nanoTime();
        Set<Long> former = writersOf(name);
        progress.accept("Restarting %s, with %d to follow.".formatted(name, left.size() - 1));
        restart.accept(name);
        await(
                status -> away(status, name, former)
                        .or(() -> unsettled(status, uncovered))
                        .or(() -> Collections.disjoint(former, writersOf(name))
                                ? Optional.empty()
                                : Optional.of(name + " is still the same process")),
                left);
        Duration took = Duration.ofNanos(System.nanoTime() - startNs);
        progress.accept("%s is back after %d s.".formatted(name, took.toSeconds()));
        return took;
    }

    private Set<Long> writersOf(String worker) {
        return operator.owners(false).stream()
                .filter(span -> span.worker().equals(worker))
                .map(History.Span::writer)
                .collect(Collectors.toSet());
    }

    private static Optional<String> away(StatusView status, String name, Set<Long> formerWriters) {
        Optional<WorkerView> back = status.workers().stream()
                .filter(worker -> worker.name().equals(name) && worker.alive() && !worker.leaving())
                .findAny();
        if (back.isEmpty()) {
            return Optional.of(name + " has not come back");
        }
        return back.filter(worker -> worker.bins() == 0 && !formerWriters.isEmpty() && !worker.draining())
                .map(_ -> name + " has been given no bins");
    }

    private static Optional<String> unsettled(StatusView status, int uncovered) {
        if (!status.running()) {
            return Optional.of(status.binsWaiting() + " bins have no running owner");
        }
        if (status.movesPending() > 0) {
            return Optional.of(status.movesPending() + " steps of plans are pending");
        }
        return status.binsWithoutStandby() > uncovered
                ? Optional.of(status.binsWithoutStandby() + " bins have no warm standby")
                : Optional.empty();
    }

    private void await(Function<StatusView, Optional<String>> obstacle, List<String> left) {
        AtomicReference<Optional<String>> last = new AtomicReference<>(Optional.empty());
        boolean isClear = Waits.until(patience, POLL, () -> {
            try {
                last.set(obstacle.apply(operator.status()));
            } catch (Unavailable noLeader) {
                last.set(Optional.of("no coordinator leads"));
            }
            return last.get().isEmpty();
        });
        if (!isClear) {
            throw new UserError("The restart has stopped, since %s. See `status`, and then restart the rest: %s"
                    .formatted(last.get().orElseThrow(), String.join(" ", left)));
        }
    }
}
