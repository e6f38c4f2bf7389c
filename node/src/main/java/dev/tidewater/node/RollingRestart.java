package dev.tidewater.node;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Unavailable;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        StatusView before = await(status -> unsettled(status, uncovered), left);
        long startNs = System.nanoTime();
        Set<Long> former = writersOf(name, before);
        boolean hadBins = find(name, before).filter(worker -> worker.bins() > 0).isPresent();
        progress.accept("Restarting %s, with %d to follow.".formatted(name, left.size() - 1));
        restart.accept(name);
        var _ = await(
                status -> away(status, name, hadBins)
                        .or(() -> unsettled(status, uncovered))
                        .or(() -> unfinishedPlan(name))
                        .or(() -> Collections.disjoint(former, writersOf(name, status))
                                ? Optional.empty()
                                : Optional.of(name + " is still the same process")),
                left);
        Duration took = Duration.ofNanos(System.nanoTime() - startNs);
        progress.accept("%s is back after %d s.".formatted(name, took.toSeconds()));
        return took;
    }

    /// A leader of 0.6.0 names them only as owners.
    private Set<Long> writersOf(String name, StatusView status) {
        Stream<Long> owning = operator.owners(false).stream()
                .filter(span -> span.worker().equals(name))
                .map(History.Span::writer);
        return Stream.concat(owning, find(name, status).stream().flatMap(worker -> worker.writers().stream()))
                .collect(Collectors.toSet());
    }

    private static Optional<WorkerView> find(String name, StatusView status) {
        return status.workers().stream()
                .filter(worker -> worker.name().equals(name))
                .findAny();
    }

    private static Optional<String> away(StatusView status, String name, boolean hadBins) {
        Optional<WorkerView> back = find(name, status).filter(worker -> worker.alive() && !worker.leaving());
        if (back.isEmpty()) {
            return Optional.of(name + " has not come back");
        }
        return back.filter(worker -> worker.bins() == 0 && hadBins && !worker.draining())
                .map(_ -> name + " has been given no bins");
    }

    /// Only the plan that gives it its bins back counts. Others may be for tonight, or paused, or never cease to come.
    private Optional<String> unfinishedPlan(String name) {
        return operator.plans().stream()
                .filter(plan -> plan.kind() == Plan.Kind.REBALANCE && name.equals(plan.subject()))
                .filter(plan -> plan.state() == Plan.State.RUNNING && plan.stepsPending() > 0)
                .findAny()
                .map(plan -> "plan %d has yet to give %s its bins".formatted(plan.id(), name));
    }

    private static Optional<String> unsettled(StatusView status, int uncovered) {
        if (!status.running()) {
            return Optional.of(status.binsWaiting() + " bins have no running owner");
        }
        return status.binsWithoutStandby() > uncovered
                ? Optional.of(status.binsWithoutStandby() + " bins have no warm standby")
                : Optional.empty();
    }

    /// Returns the status that showed no obstacle.
    private StatusView await(Function<StatusView, Optional<String>> obstacle, List<String> left) {
        AtomicReference<Optional<String>> last = new AtomicReference<>(Optional.empty());
        AtomicReference<StatusView> seen = new AtomicReference<>();
        boolean isClear = Waits.until(patience, POLL, () -> {
            try {
                StatusView status = operator.status();
                seen.set(status);
                last.set(obstacle.apply(status));
            } catch (Unavailable noLeader) {
                last.set(Optional.of("no coordinator leads"));
            }
            return last.get().isEmpty();
        });
        if (!isClear) {
            throw new UserError("The restart has stopped, since %s. See `status`, and then restart the rest: %s"
                    .formatted(last.get().orElseThrow(), String.join(" ", left)));
        }
        return Objects.requireNonNull(seen.get());
    }
}
