package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.BridgeView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Shows the workers, their load, pending moves and problems.")
final class StatusCommand extends ClusterAction {
    @Override
    void run(Operator operator) {
        StatusView status = operator.status();
        show(status, () -> inWords(status));
    }

    static String inWords(StatusView status) {
        StringJoiner lines = new StringJoiner("\n");
        lines.add("Job %s %s. %s leads, and autopilot is %s."
                .formatted(status.job(), stateOf(status), status.leader(), status.autopilot() ? "on" : "off"));
        lines.add(workers(status).toString());
        lines.add("Standbys: %d of %d bins have none that is warm."
                .formatted(status.binsWithoutStandby(), status.bins()));
        lines.add("Moves: %d pending, %d completed, of which %d missed their agreed time."
                .formatted(status.movesPending(), status.handoffs(), status.handoffsFellBack()));
        Optional.ofNullable(status.control().workersWanted())
                .ifPresent(wanted -> lines.add("Workers wanted: " + wanted + "."));
        if (!status.control().pins().isEmpty()) {
            lines.add(PinCommand.inWords(status));
        }
        status.bridges().forEach(bridge -> lines.add(inWords(bridge)));
        for (WorkerView worker : status.workers()) {
            StatusView.EvictionView evicted = worker.evicted();
            if (evicted != null) {
                lines.add("Evicted: %s at %s: %s."
                        .formatted(
                                worker.name(),
                                Instant.ofEpochSecond(evicted.timeMs() / 1000),
                                UsersText.line(evicted.reason())));
            }
        }
        if (!status.upgrades().versions().isEmpty()) {
            lines.add(UpgradeCommand.inWords(status.upgrades()));
        }
        StatusView.StoreView store = status.store();
        StatusView.PointsView points = store == null ? null : store.restorePoints();
        lines.add(
                points == null
                        ? "Restore points: none yet."
                        : "Restore points: the newest is of %s, and the oldest of %s."
                                .formatted(
                                        Instant.ofEpochSecond(points.newestMs() / 1000),
                                        Instant.ofEpochSecond(points.oldestMs() / 1000)));
        SavepointText.lines(status.savepoints()).forEach(lines::add);
        Optional.ofNullable(status.resize()).map(ResizeCommand::text).ifPresent(lines::add);
        if (store != null && store.foundFiles() > 0) {
            lines.add("Store: %d files found corrupt or gone, the last at %s. %d repaired, %d still damaged."
                    .formatted(
                            store.foundFiles(),
                            Instant.ofEpochSecond(store.lastFoundMs() / 1000),
                            store.repairedFiles(),
                            store.damagedFiles()));
        }
        for (StuckView input : status.stuck()) {
            lines.add(UsersText.line("Stuck input %s: key %s, %s, last on %s: %s"
                    .formatted(input.id(), input.key(), input.input(), input.worker(), input.reason())));
            input.stack().forEach(frame -> lines.add("      at " + UsersText.line(frame)));
        }
        CountsText.lines(status.job(), status.counts()).forEach(lines::add);
        RejectedText.lines(status.rejected()).forEach(lines::add);
        status.suggestions().forEach(suggestion -> lines.add("Suggestion: " + UsersText.line(suggestion)));
        status.problems().forEach(problem -> lines.add("Problem: " + UsersText.line(problem)));
        return lines.toString();
    }

    private static String inWords(BridgeView bridge) {
        String worst = bridge.worstLatenessMs() == 0
                ? ""
                : String.format(Locale.ROOT, ", read up to %.1f s after the timestamp", bridge.worstLatenessMs() / 1e3);
        return "Bridge of %s: time has %s. %d late %s%s."
                .formatted(
                        bridge.topic(),
                        bridge.timeMs() == 0 ? "not begun" : "reached " + Instant.ofEpochSecond(bridge.timeMs() / 1000),
                        bridge.lateRecords(),
                        bridge.lateRecords() == 1 ? "record" : "records",
                        worst);
    }

    static Table workers(StatusView status) {
        return workers(status.workers());
    }

    static Table workers(List<WorkerView> listed) {
        Table workers = new Table("WORKER", "STATE", "BINS", "FOLLOWS", "SIZE", "EVENTS/S", "BUSY", "P99", "LAG");
        for (WorkerView worker : listed) {
            workers.row(
                    worker.name(),
                    stateOf(worker),
                    worker.bins(),
                    worker.followedBins(),
                    Values.sizeText(worker.stateBytes()),
                    reported(worker, Math.round(worker.eventsPerSecond())),
                    reported(worker, PlanText.percent(worker.busy())),
                    reported(worker, worker.p99Us() == 0 ? "-" : latencyOf(worker.p99Us())),
                    reported(worker, worker.lagUnknown() ? "unknown" : worker.lagMs() + " ms"));
        }
        return workers;
    }

    private static Object reported(WorkerView worker, Object figure) {
        return worker.alive() ? figure : "-";
    }

    private static String stateOf(StatusView status) {
        if (status.savepoints().stoppedMs() != 0) {
            return "has stopped at its final savepoint, as of "
                    + Times.text(status.savepoints().stoppedMs());
        }
        if (status.binsWaiting() > 0) {
            return "is waiting for owners of %d of its %d bins".formatted(status.binsWaiting(), status.bins());
        }
        if (status.stuck().stream().anyMatch(StuckView::awaitsOperator)) {
            return "has a parked bin, and waits for `skip` or `retry`";
        }
        return status.running() ? "is running" : "may not be running";
    }

    private static String stateOf(WorkerView worker) {
        if (!worker.alive()) {
            return "down";
        }
        if (worker.leaving()) {
            return "leaving";
        }
        if (worker.demoted() != null && !worker.draining()) {
            return "slow";
        }
        if (worker.draining()) {
            return worker.bins() == 0 ? "drained" : "draining";
        }
        return "up";
    }

    /// Output from history is as late as its input is old.
    private static String latencyOf(long micros) {
        return micros < 10_000_000 ? String.format(Locale.ROOT, "%.1f ms", micros / 1e3) : micros / 1_000_000 + " s";
    }
}
