package dev.tidewater.kafka;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Completes a fence only when its marker has been read from the replicated log. All fences on a partition share one
/// scan, which starts before any of their markers is asked for.
final class FenceWatch {
    private final Fetcher fetcher;
    private final OffsetQueries offsets;
    private final LoopTime time;
    private final Consumer<List<Fence>> askForMarkers;
    private final Map<Route, Scan> scans = new HashMap<>();

    FenceWatch(Fetcher fetcher, OffsetQueries offsets, LoopTime time, Consumer<List<Fence>> askForMarkers) {
        this.fetcher = fetcher;
        this.offsets = offsets;
        this.time = time;
        this.askForMarkers = askForMarkers;
    }

    CompletableFuture<Long> fence(Route route, long producerId) {
        Map<Long, Fence> fences = scans.computeIfAbsent(route, Scan::new).fences;
        Fence fence = fences.get(producerId);
        if (fence == null || fence.markerOffset.isDone()) {
            fence = new Fence(route, producerId, time);
            fences.put(producerId, fence);
        }
        return fence.markerOffset;
    }

    void step() {
        if (scans.isEmpty()) {
            return;
        }
        List<Fence> due = new ArrayList<>();
        scans.values().removeIf(scan -> !scan.step(due));
        if (!due.isEmpty()) {
            askForMarkers.accept(due);
        }
    }

    private final class Scan {
        final Route route;
        final Map<Long, Fence> fences = new HashMap<>();
        CompletableFuture<Long> start;

        @Nullable
        KafkaReader reader;

        Scan(Route route) {
            this.route = route;
            this.start = offsets.end(route);
        }

        /// Adds the fences whose markers are to be asked for. Returns whether any fence is left.
        boolean step(List<Fence> due) {
            if (route.gap != null) {
                failAll(new LogGapException(route.partition + ": " + route.gap));
            } else if (start.isCompletedExceptionally()) {
                failAll(start.exceptionNow());
            }
            fences.values().removeIf(fence -> fence.markerOffset.isDone());
            if (reader != null && (fences.isEmpty() || reader.hasGap())) {
                reader.close();
                reader = null;
                if (!fences.isEmpty()) {
                    // Trimming overtook the scan. A later marker serves as well.
                    start = offsets.end(route);
                }
            }
            if (!fences.isEmpty() && start.isDone()) {
                if (reader == null) {
                    reader = fetcher.open(route, start.join(), Isolation.REPLICATED, this::onMarker);
                    reader.setBacklog(true); // The marker may lie behind all that a closing has appended.
                }
                fences.values().stream().filter(Fence::takeIfDue).forEach(due::add);
            }
            return !fences.isEmpty();
        }

        private void onMarker(long producerId, short epoch, long offset) {
            Fence fence = fences.get(producerId);
            if (fence != null && epoch > OutgoingBatch.EPOCH) {
                fence.markerOffset.complete(offset);
            }
        }

        private void failAll(Throwable cause) {
            fences.values().forEach(fence -> fence.markerOffset.completeExceptionally(cause));
        }
    }
}
