package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Fences evicted writers on a lane's sinks and on the exchanges that it feeds, and records that once every fence has
/// been read back. A successor that looks at either then sees all that its predecessors will ever have sent.
public final class Fencer {
    private static final long RETRY_MS = 5_000;

    /// A writer's fence on all that one lane writes to.
    public record Fence(LaneId lane, long writer) {}

    private record Attempt(Lane lane, long startedMs, List<CompletableFuture<Long>> markers, BooleanSupplier isClear) {}

    private final Layout layout;
    private final Log log;
    private final Clock clock;
    private final Function<Lane, BooleanSupplier> clearance;
    private final Map<Fence, Attempt> attempts = new LinkedHashMap<>();
    private final Markers markers = new Markers();
    private final Map<Fence, String> failures = new LinkedHashMap<>();

    /// @param clearance starts what else has to come before a lane's next owners, and tells when they may start
    public Fencer(Layout layout, Log log, Clock clock, Function<Lane, BooleanSupplier> clearance) {
        this.clearance = clearance;
        this.layout = layout;
        this.log = log;
        this.clock = clock;
    }

    /// Starts on the evictions that a settled lane shows as unfenced, whichever leader made them.
    public void onSettled(Lane lane) {
        if (lane.hold() == Lane.Hold.HALTED) { // A sink that has gone back gives out its offsets again.
            layout.stage(lane.id().stage()).sinks(lane.id().index()).forEach(markers::forget);
        }
        for (long writer : lane.ledger().unfenced()) {
            attempts.computeIfAbsent(new Fence(lane.id(), writer), fence -> attempt(lane, fence));
        }
    }

    private Attempt attempt(Lane lane, Fence fence) {
        return new Attempt(lane, clock.nowMs(), place(fence), clearance.apply(lane));
    }

    /// Gives the offset of each marker, with the sinks' first.
    List<CompletableFuture<Long>> place(Fence fence) {
        List<Partition> sinks = sinksOf(fence);
        List<CompletableFuture<Long>> placed = Stream.concat(
                        sinks.stream(), layout.exchangesFedBy(fence.lane().stage()).stream())
                .map(partition -> log.fence(partition, fence.writer()))
                .toList();
        for (int index = 0; index < sinks.size(); index++) {
            Partition sink = sinks.get(index);
            var _ = placed.get(index).thenAccept(offset -> markers.add(sink, offset));
        }
        return placed;
    }

    private void record(Lane lane, Fence fence, List<CompletableFuture<Long>> placed) {
        List<Partition> sinks = sinksOf(fence);
        List<Long> offsets =
                placed.stream().limit(sinks.size()).map(CompletableFuture::join).toList();
        lane.fenced(
                fence.writer(),
                offsets,
                IntStream.range(0, sinks.size())
                        .mapToObj(sink -> markers.firstOfRun(sinks.get(sink), offsets.get(sink)))
                        .toList());
    }

    private List<Partition> sinksOf(Fence fence) {
        return layout.stage(fence.lane().stage()).sinks(fence.lane().index());
    }

    /// Returns whether it recorded a fence.
    public boolean doWork() {
        boolean worked = false;
        for (Iterator<Map.Entry<Fence, Attempt>> each = attempts.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Fence, Attempt> entry = each.next();
            Fence fence = entry.getKey();
            Attempt attempt = entry.getValue();
            if (!isDone(attempt.markers()) || !attempt.isClear().getAsBoolean()) {
                continue;
            }
            Optional<CompletableFuture<Long>> failed = attempt.markers().stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .findFirst();
            if (failed.isEmpty()) {
                record(attempt.lane(), fence, attempt.markers());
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

    public boolean isIdle() {
        return attempts.isEmpty();
    }

    public static boolean isDone(List<CompletableFuture<Long>> markers) {
        return markers.stream().allMatch(CompletableFuture::isDone);
    }

    public Stream<String> problems() {
        return failures.entrySet().stream()
                .map(failure -> "lane %s waits, because writer %d cannot be fenced: %s"
                        .formatted(failure.getKey().lane(), failure.getKey().writer(), failure.getValue()));
    }
}
