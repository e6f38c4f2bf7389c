package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Follows one partition's end in rounds. Each takes a new landmark, and then looks for the old ones. In that order,
/// a landmark that it gives up was still there when its successor had been seen, so no loss falls between the two.
final class PartitionWatch {
    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Locating(CompletableFuture<Long> end) implements Phase {}

    private record Sampling(CompletableFuture<Optional<Landmark>> last) implements Phase {}

    private record Checking(Optional<Landmark> last, List<CompletableFuture<Boolean>> areLost) implements Phase {}

    private final Log log;
    private final Partition partition;
    private final Consumer<Sighting> onLoss;
    private final List<Sighting> held = new ArrayList<>();
    private Phase phase = new Idle();
    private long wantedRounds;
    private long endedRounds;

    PartitionWatch(Log log, Partition partition, Consumer<Sighting> onLoss) {
        this.log = log;
        this.partition = partition;
        this.onLoss = onLoss;
    }

    /// Adds a landmark from an earlier term, before the first round.
    void expect(Sighting sighting) {
        held.add(sighting);
    }

    List<Sighting> held() {
        return List.copyOf(held);
    }

    /// Whether the landmarks of earlier terms have been looked for, if there were any.
    boolean hasLooked() {
        return endedRounds > 0 || held.isEmpty();
    }

    /// Asks for a round that begins from now on. The result tells whether it has ended.
    BooleanSupplier ask() {
        long round = endedRounds + (phase instanceof Idle ? 1 : 2);
        wantedRounds = round;
        return () -> endedRounds >= round;
    }

    /// Goes as far as it can without waiting, and returns whether there is more to do.
    boolean advance() {
        for (Phase before = null; !phase.equals(before); ) {
            before = phase;
            phase = next(before);
        }
        return endedRounds < wantedRounds;
    }

    /// A partition that cannot be asked, such as one that has been deleted, stops its bins in other ways.
    private Phase next(Phase now) {
        return switch (now) {
            case Idle _ when endedRounds < wantedRounds -> new Locating(log.endOffset(partition));
            case Locating(var end) when end.isCompletedExceptionally() -> end();
            case Locating(var end)
            when end.isDone() ->
                end.resultNow() == 0
                        ? check(Optional.empty())
                        : new Sampling(log.landmarks().at(partition, end.resultNow() - 1));
            case Sampling(var last) when last.isCompletedExceptionally() -> end();
            case Sampling(var last) when last.isDone() -> check(last.resultNow());
            case Checking(var last, var areLost)
            when areLost.stream().allMatch(CompletableFuture::isDone) -> conclude(last, areLost);
            case Idle _, Locating _, Sampling _, Checking _ -> now;
        };
    }

    private Phase check(Optional<Landmark> last) {
        return new Checking(
                last,
                held.stream()
                        .map(old -> last.equals(Optional.of(old.landmark()))
                                ? CompletableFuture.completedFuture(false)
                                : log.landmarks().isLost(old))
                        .toList());
    }

    private Phase conclude(Optional<Landmark> last, List<CompletableFuture<Boolean>> areLost) {
        if (areLost.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
            return end();
        }
        for (int i = 0; i < areLost.size(); i++) {
            if (areLost.get(i).resultNow()) {
                onLoss.accept(held.get(i));
                return end();
            }
        }
        // A stale leader may have shown an earlier end.
        last.filter(newest -> held.stream().allMatch(old -> old.landmark().offset() <= newest.offset()))
                .ifPresent(newest -> {
                    held.clear();
                    held.add(new Sighting(partition, newest));
                });
        return end();
    }

    private Phase end() {
        endedRounds++;
        return new Idle();
    }

    /// Drops its landmarks, and any round that began with them, once their loss has been accepted.
    void startAfresh() {
        held.clear();
        phase = phase instanceof Idle ? phase : end();
    }
}
