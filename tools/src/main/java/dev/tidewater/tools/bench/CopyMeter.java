package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.http.Unavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Counts what workers write to the store and read from it during a disturbance, and times how long it takes until
/// all bins have warm standbys again.
final class CopyMeter {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration LIMIT = Duration.ofMinutes(10);

    /// Workers report their totals once a second.
    private static final Duration REPORTED = Duration.ofMillis(1500);

    private record Counter(String worker, StoreUse use) {}

    private final Operator operator;
    private final Map<Counter, Long> last = new HashMap<>();
    private long uploadedBytes;
    private long downloadedBytes;

    CopyMeter(Operator operator) {
        this.operator = operator;
    }

    /// Returns the figures, whose ratios are to the state that some workers owned before.
    Map<String, Double> measure(List<String> workers, Runnable disturbance) {
        StatusView before = operator.status();
        double ownedBytes = before.workers().stream()
                .filter(worker -> workers.contains(worker.name()))
                .mapToLong(WorkerView::stateBytes)
                .sum();
        count(before);
        uploadedBytes = 0;
        downloadedBytes = 0;
        long startNs = System.nanoTime();
        disturbance.run();
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("done_s", (System.nanoTime() - startNs) / 1e9);
        Waits.sleep(POLL);
        if (Waits.until(LIMIT, POLL, this::isProtected)) {
            figures.put("protected_s", (System.nanoTime() - startNs) / 1e9);
        }
        Waits.sleep(REPORTED);
        count(operator.status());
        figures.put("owned_mb", ownedBytes / 1e6);
        figures.put("uploaded_ratio", uploadedBytes / ownedBytes);
        figures.put("downloaded_ratio", downloadedBytes / ownedBytes);
        return figures;
    }

    /// Its next process counts from 0. The last reports of this one are read first, as long as the leader shows them.
    void onEnded(String worker) {
        count(operator.status());
        Waits.until(
                LIMIT,
                POLL,
                () -> operator.status().workers().stream()
                        .noneMatch(each -> each.name().equals(worker) && each.alive()));
        last.keySet().removeIf(counter -> counter.worker().equals(worker));
    }

    private boolean isProtected() {
        try {
            StatusView status = operator.status();
            return status.running() && status.movesPending() == 0 && status.binsWithoutStandby() == 0;
        } catch (Unavailable noLeader) {
            return false;
        }
    }

    private void count(StatusView status) {
        for (WorkerView worker : status.workers()) {
            if (worker.account() != null && worker.account().store() != null) {
                worker.account().store().forEach((use, totals) -> {
                    Long before = last.put(new Counter(worker.name(), use), totals.bytes());
                    long bytes = totals.bytes() - (before == null ? 0 : before);
                    uploadedBytes += use == StoreUse.CHECKPOINT ? bytes : 0;
                    downloadedBytes += use == StoreUse.CHECKPOINT || use == StoreUse.REPAIR ? 0 : bytes;
                });
            }
        }
    }
}
