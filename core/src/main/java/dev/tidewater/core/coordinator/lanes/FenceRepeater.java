package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Log;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Repeats recent fences. Brokers forget a producer that has been idle for long, and its fence with it.
public final class FenceRepeater {
    private static final long REPEAT_MS = 3_600_000;
    /// For how long after an eviction its fence is repeated.
    private static final long RECENT_MS = 7 * 24 * REPEAT_MS;

    private static final int MAX_RECENT = 10_000;
    private static final int REPEATS_PER_EXPIRY = 3;
    private static final long LEAST_REPEAT_MS = 1_000;

    /// A fence's stamp, and when this coordinator read it by its monotonic clock. Only the latter shows that a fence is
    /// old enough to be let go, since wall clocks can leap.
    private record Seen(long stampMs, long readMs) {}

    /// The fences that the ledgers have shown lately, oldest first. A standby keeps it.
    public static final class Recent {
        private final LinkedHashMap<Fencer.Fence, Seen> fences = new LinkedHashMap<>();

        public void add(Fencer.Fence fence, long stampMs, long nowMs) {
            fences.put(fence, new Seen(stampMs, nowMs));
            if (fences.size() > MAX_RECENT) {
                fences.pollFirstEntry();
            }
        }
    }

    private final Fencer fencer;
    private final Log log;
    private final Clock clock;
    private final Recent recent;
    private final Every repeats = new Every(REPEAT_MS);
    private final Deque<Fencer.Fence> toRepeat = new ArrayDeque<>();
    private List<CompletableFuture<Long>> repeating = List.of();
    private long keptAliveMs = Long.MIN_VALUE / 2;

    public FenceRepeater(Fencer fencer, Log log, Clock clock, Recent recent) {
        this.fencer = fencer;
        this.log = log;
        this.clock = clock;
        this.recent = recent;
    }

    public void doWork() {
        keepAlive(log.fenceMemory());
        repeatNext();
    }

    public Stream<String> problems() {
        return Stream.ofNullable(log.fenceMemory().fault());
    }

    /// No check of its own stops a writer that was paused just after the check, or whose clocks stood still. So a
    /// fence has to last until the brokers have closed that writer's connections. Brokers that do not see to that
    /// are refused, but their limits can be changed under a running job.
    private void keepAlive(FenceMemory memory) {
        if (memory.keptMs() >= memory.neededMs()
                || clock.nowMs() - keptAliveMs < Math.max(LEAST_REPEAT_MS, memory.keptMs() / REPEATS_PER_EXPIRY)) {
            return;
        }
        keptAliveMs = clock.nowMs();
        recent.fences.forEach((fence, seen) -> {
            if (keptAliveMs - seen.readMs() < memory.neededMs()) {
                var _ = fencer.place(fence);
            }
        });
    }

    /// Repeats at most one fence, so that a takeover's fences never queue behind many.
    private void repeatNext() {
        if (toRepeat.isEmpty() && repeats.isDue(clock.nowMs())) {
            long nowMs = clock.nowMs();
            long wallMs = clock.wallMs();
            recent.fences.values().removeIf(seen -> nowMs - seen.readMs() > RECENT_MS);
            recent.fences.forEach((fence, seen) -> {
                if (Math.max(Math.abs(wallMs - seen.stampMs()), nowMs - seen.readMs()) > REPEAT_MS / 2) {
                    toRepeat.add(fence);
                }
            });
        }
        if (!toRepeat.isEmpty() && fencer.isIdle() && Fencer.isDone(repeating)) {
            repeating = fencer.place(toRepeat.remove());
        }
    }
}
