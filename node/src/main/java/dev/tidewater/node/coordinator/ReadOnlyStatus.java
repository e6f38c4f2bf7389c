package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.view.RejectedView;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StuckView;
import java.util.Collections;
import java.util.List;

/// The status as the read-only token sees it. Any text that may quote a key, a value or the message of a job's
/// exception is withheld.
final class ReadOnlyStatus {
    private static final String WITHHELD = "(needs the cluster's own token)";

    private ReadOnlyStatus() {}

    static StatusView of(StatusView whole) {
        SavepointsView savepoints = whole.savepoints();
        return new StatusView(
                whole.job(),
                whole.leader(),
                whole.term(),
                whole.running(),
                whole.bins(),
                whole.binsWaiting(),
                whole.binsWithoutStandby(),
                whole.workers().stream().map(ReadOnlyStatus::of).toList(),
                whole.movesPending(),
                whole.handoffs(),
                whole.handoffsFellBack(),
                whole.autopilot(),
                whole.control(),
                whole.exchanges(),
                whole.bridges(),
                whole.upgrades(),
                new RejectedView(whole.rejected().total(), List.of()),
                whole.counts(),
                whole.stuck().stream().map(ReadOnlyStatus::of).toList(),
                whole.store(),
                Collections.nCopies(whole.problems().size(), WITHHELD),
                whole.suggestions(),
                new SavepointsView(
                        savepoints.runs().stream()
                                .map(run -> run.in(run.state(), run.reason() == null ? null : WITHHELD))
                                .toList(),
                        savepoints.schedule(),
                        savepoints.stoppedMs(),
                        savepoints.binsToCut(),
                        savepoints.binsToCopy()),
                null,
                whole.resizedMs());
    }

    private static StuckView of(StuckView whole) {
        return new StuckView(
                whole.id(),
                whole.state(),
                whole.stage(),
                whole.bin(),
                WITHHELD,
                WITHHELD,
                whole.timeMs(),
                whole.worker(),
                WITHHELD,
                whole.limitMs(),
                List.of());
    }

    private static StatusView.WorkerView of(StatusView.WorkerView whole) {
        StatusView.EvictionView evicted = whole.evicted();
        return new StatusView.WorkerView(
                whole.name(),
                whole.alive(),
                whole.bins(),
                whole.stateBytes(),
                whole.eventsPerSecond(),
                whole.threads(),
                whole.followedBins(),
                whole.busy(),
                whole.p50Us(),
                whole.p99Us(),
                whole.lagMs(),
                whole.lagUnknown(),
                whole.draining(),
                whole.leaving(),
                whole.demoted(),
                whole.copyBytesPerSecond(),
                whole.account(),
                evicted == null ? null : new StatusView.EvictionView(evicted.timeMs(), WITHHELD),
                whole.writers());
    }
}
