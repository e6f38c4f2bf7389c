package dev.tidewater.core.coordinator;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Fences evicted writers on a lane's sinks, and records that once every fence has been read back.
///
/// Brokers forget a producer that has been idle for long, and its fence with it, so recent fences are repeated.
final class Fencer {
    private static final long RETRY_MS = 5_000;
    private static final long REPEAT_MS = 3_600_000;
    /// For how long after an eviction its fence is repeated.
    private static final long RECENT_MS = 7 * 24 * REPEAT_MS;

    private static final int MAX_RECENT = 10_000;

    /// A writer's fence on one lane's sinks.
    record Fence(LaneId lane, long writer) {}

    /// The fences that the ledgers have shown lately, oldest first, each with its wall-clock time. A standby keeps it.
    static final class Recent {
        private final LinkedHashMap<Fence, Long> timesMs = new LinkedHashMap<>();

        void add(Fence fence, long wallMs) {
            timesMs.put(fence, wallMs);
            if (timesMs.size() > MAX_RECENT) {
                timesMs.pollFirstEntry();
            }
        }
    }

    private record Attempt(Lane lane, long startedMs, List<CompletableFuture<Long>> markers) {}

    private final Layout layout;
    private final Log log;
    private final Clock clock;
    private final Recent recent;
    private final Map<Fence, Attempt> attempts = new LinkedHashMap<>();
    private final Map<Fence, String> failures = new LinkedHashMap<>();
    private final Every repeats = new Every(REPEAT_MS);
    private final Deque<Fence> toRepeat = new ArrayDeque<>();
    private List<CompletableFuture<Long>> repeating = List.of();

    Fencer(Layout layout, Log log, Clock clock, Recent recent) {
        this.layout = layout;
        this.log = log;
        this.clock = clock;
        this.recent = recent;
    }

    /// Starts on the evictions that a settled lane shows as unfenced, whichever leader made them.
    void onSettled(Lane lane) {
        for (long writer : lane.ledger().unfenced()) {
            attempts.computeIfAbsent(new Fence(lane.id(), writer), fence -> attempt(lane, fence));
        }
    }

    private Attempt attempt(Lane lane, Fence fence) {
        return new Attempt(lane, clock.nowMs(), place(fence));
    }

    private List<CompletableFuture<Long>> place(Fence fence) {
        return layout.stage(fence.lane().stage()).sinks(fence.lane().index()).stream()
                .map(sink -> log.fence(sink, fence.writer()))
                .toList();
    }

    /// Returns whether it recorded a fence.
    boolean doWork() {
        boolean worked = false;
        for (Iterator<Map.Entry<Fence, Attempt>> each = attempts.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Fence, Attempt> entry = each.next();
            Fence fence = entry.getKey();
            Attempt attempt = entry.getValue();
            if (!isDone(attempt.markers())) {
                continue;
            }
            Optional<CompletableFuture<Long>> failed = attempt.markers().stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .findFirst();
            if (failed.isEmpty()) {
                attempt.lane()
                        .fenced(
                                fence.writer(),
                                attempt.markers().stream()
                                        .map(CompletableFuture::join)
                                        .toList());
                each.remove();
                failures.remove(fence);
                worked = true;
            } else {
                failures.put(fence, String.valueOf(failed.get().exceptionNow().getMessage()));
                if (clock.nowMs() - attempt.startedMs() > RETRY_MS) {
                    entry.setValue(attempt(attempt.lane(), fence));
                }
            }
        }
        return worked;
    }

    /// Repeats at most one fence, so that a takeover's fences never queue behind many.
    void repeatNext() {
        if (toRepeat.isEmpty() && repeats.isDue(clock.nowMs())) {
            long wallMs = clock.wallMs();
            recent.timesMs.values().removeIf(timeMs -> wallMs - timeMs > RECENT_MS);
            recent.timesMs.forEach((fence, timeMs) -> {
                if (wallMs - timeMs > REPEAT_MS / 2) {
                    toRepeat.add(fence);
                }
            });
        }
        if (!toRepeat.isEmpty() && attempts.isEmpty() && isDone(repeating)) {
            repeating = place(toRepeat.remove());
        }
    }

    private static boolean isDone(List<CompletableFuture<Long>> markers) {
        return markers.stream().allMatch(CompletableFuture::isDone);
    }

    Stream<String> problems() {
        return failures.entrySet().stream()
                .map(failure -> "lane %s waits, because writer %d cannot be fenced: %s"
                        .formatted(failure.getKey().lane(), failure.getKey().writer(), failure.getValue()));
    }
}
