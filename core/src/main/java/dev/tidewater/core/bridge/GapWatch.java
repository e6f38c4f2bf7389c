package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Gap;
import dev.tidewater.core.progress.Gaps;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.progress.Skip;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Decides which [Gap]s a ferry's readers may pass, and keeps the others until the operator has accepted them.
final class GapWatch {
    private static final long LEVEL_CHECK_MS = 10_000;

    private record LevelCheck(long askedMs, CompletableFuture<List<Long>> ends) {}

    private final Log log;
    private final Stage bridge;

    private final Consumer<Skip> onSkip;
    private final Set<Gap> open = new TreeSet<>(Gap.BY_PLACE);
    private final TombstoneLife tombstones;
    private Gaps recorded;
    private IntToLongFunction handedOnTo = _ -> 0;
    private boolean hasBeenLevel;
    private boolean mindsDeletions;
    private long levelMs;
    private long presentMs;
    private long firstTurnMs;
    private @Nullable LevelCheck check;

    /// @param startMs the time of the savepoint that the job began with, or 0
    GapWatch(Log log, Stage bridge, boolean mindsDeletions, Progress start, long startMs, Consumer<Skip> onSkip) {
        this.log = log;
        this.bridge = bridge;
        this.mindsDeletions = mindsDeletions;
        this.onSkip = onSkip;
        this.recorded = start.knownGaps();
        this.tombstones = new TombstoneLife(log, bridge.topic(), recorded.tombstoneMs());
        this.levelMs = recorded.levelMs() > 0
                ? recorded.levelMs()
                : Math.max(Math.max(start.heardMs(), start.timeMs()), startMs);
    }

    /// @param excusedTo what goes missing before this offset needs no consent
    /// @param hasBegun whether the job has had records of the partition, which a lost tombstone may have deleted
    OutsideReader.Guide guide(int partition, long excusedTo, boolean hasBegun) {
        long readTo = recorded.readTo().getOrDefault(partition, 0L);
        long historyEnd = Math.max(excusedTo, readTo);
        return new OutsideReader.Guide() {
            // A first pass misses no deletion of a row that it has read, unless it outlasts that tombstone.
            private long tombstonesFrom() {
                return hasBegun || presentMs - firstTurnMs >= firstPassMs() ? readTo : historyEnd;
            }

            @Override
            public boolean passes(Gap gap) {
                if (!GapWatch.this.passes(gap, gap.kind() == Gap.Kind.COMPACTED ? tombstonesFrom() : historyEnd)) {
                    return false;
                }
                if (gap.kind() == Gap.Kind.DELETED) {
                    onSkip.accept(new Skip(gap.partition(), gap.from(), gap.to()));
                }
                return true;
            }

            @Override
            public long mindsTombstonesFrom() {
                return mindsDeletions ? tombstonesFrom() : Long.MAX_VALUE;
            }

            @Override
            public boolean hasAllTombstones(Cleanup cleanup) {
                return presentMs - levelMs < tombstones.leastMs(cleanup);
            }
        };
    }

    /// A job that may not read the topic's settings goes by Kafka's default, or every first load would wait.
    private long firstPassMs() {
        return tombstones.knownMs() > 0 ? tombstones.knownMs() : Cleanup.COMPACTED.tombstoneMs();
    }

    /// Whether a table may go on without the change at an offset.
    boolean passesTooLarge(int partition, long offset) {
        return passes(
                new Gap(Gap.Kind.TOO_LARGE, partition, offset, offset + 1),
                recorded.readTo().getOrDefault(partition, 0L));
    }

    private boolean passes(Gap gap, long excusedTo) {
        boolean passes = gap.to() <= excusedTo || recorded.accepts(gap) || isBehind(gap);
        if (!passes) {
            open.add(gap);
        }
        return passes;
    }

    /// One reader of a partition may find a gap that another has passed, as part of an accepted one that had grown.
    /// The leader asks no consent for that.
    private boolean isBehind(Gap gap) {
        return gap.to() <= handedOnTo.applyAsLong(gap.partition());
    }

    /// Says whether the job reads the topic's deletions.
    void mindDeletions(boolean areRead) {
        mindsDeletions = areRead;
    }

    void onRecorded(Gaps gaps) {
        recorded = gaps;
        if (isWaiting()) {
            open.removeIf(gaps::accepts);
        }
    }

    void beginTurn(long nowMs, Merge merge) {
        presentMs = nowMs;
        firstTurnMs = firstTurnMs == 0 ? nowMs : firstTurnMs;
        handedOnTo = merge::positionIn;
        if (isWaiting()) {
            open.removeIf(this::isBehind);
        }
        if (levelMs <= 0) {
            levelMs = presentMs;
        }
        if (mindsDeletions) {
            tombstones.review(hasBeenLevel && presentMs - levelMs < 3 * LEVEL_CHECK_MS, presentMs);
        }
        if (mindsDeletions
                && (check == null || (Math.abs(presentMs - check.askedMs) >= LEVEL_CHECK_MS && isOver(check, merge)))) {
            List<Partition> partitions =
                    merge.positions().keySet().stream().map(bridge::partition).toList();
            check = partitions.isEmpty() ? null : new LevelCheck(presentMs, log.endOffsets(partitions));
        }
    }

    private boolean isOver(LevelCheck last, Merge merge) {
        if (last.ends.state() != Future.State.SUCCESS || !merge.hasReached(last.ends.resultNow())) {
            return last.ends.isCompletedExceptionally();
        }
        levelMs = last.askedMs;
        hasBeenLevel = true;
        return true;
    }

    boolean isWaiting() {
        return !open.isEmpty();
    }

    /// What is to be recorded.
    Gaps gaps() {
        return new Gaps(List.copyOf(open), List.of(), mindsDeletions ? levelMs : 0, tombstones.knownMs());
    }

    Optional<String> notice() {
        String topic = bridge.topic();
        return isWaiting()
                ? Optional.of("the bridge of %s waits, since %s. To go on without them, give `tidewater accept-gap %s`"
                        .formatted(
                                topic,
                                open.stream().map(gap -> gap.text(topic)).collect(Collectors.joining(", and ")),
                                topic))
                : Optional.empty();
    }
}
