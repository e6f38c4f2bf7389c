package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.RollingRestart;
import dev.tidewater.node.Waits;
import dev.tidewater.node.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// The disturbances in which workers end, and start again with their disks.
final class Restarts {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    private Restarts() {}

    static Map<String, Double> ofAll(LocalCluster nodes, Operator operator, List<String> workers) {
        CopyMeter meter = new CopyMeter(operator);
        Consumer<String> restart = worker -> {
            nodes.stop(worker);
            meter.onEnded(worker);
            nodes.start(worker);
        };
        List<Duration> turns = new ArrayList<>();
        Map<String, Double> figures = meter.measure(
                workers,
                () -> turns.addAll(new RollingRestart(operator, restart, PATIENCE, Rig::progress).run(workers)));
        figures.put("turn_s", Collections.max(turns).toMillis() / 1e3);
        return figures;
    }

    /// It is done once all of the lost workers own bins again.
    static Map<String, Double> afterLoss(
            LocalCluster nodes, Operator operator, List<String> lost, Runnable kill, Duration away) {
        CopyMeter meter = new CopyMeter(operator);
        return meter.measure(lost, () -> {
            kill.run();
            lost.forEach(meter::onEnded);
            Waits.sleep(away);
            lost.forEach(nodes::startInBackground);
            if (!Waits.until(PATIENCE, POLL, () -> ownBins(operator.status(), lost))) {
                throw new IllegalStateException(
                        lost + " got no bins: " + operator.status().problems());
            }
        });
    }

    private static boolean ownBins(StatusView status, List<String> workers) {
        return status.workers().stream().allMatch(worker -> worker.bins() > 0 || !workers.contains(worker.name()));
    }
}
