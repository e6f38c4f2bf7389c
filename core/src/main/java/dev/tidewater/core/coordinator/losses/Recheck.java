package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Sighting;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Looks once more at a partition that was found to have gone back. The brokers may have been given the right disk
/// since, and input that is taken for new would then be applied twice.
final class Recheck {
    private final Sighting found;
    private final CompletableFuture<Optional<Landmark>> inItsPlace;
    private final Map<Landmark, CompletableFuture<Boolean>> areLost = new LinkedHashMap<>();

    /// @param others what else the partition is known to have held
    Recheck(Log log, Sighting found, Stream<Landmark> others) {
        this.found = found;
        this.inItsPlace = log.landmarks().at(found.partition(), found.landmark().offset());
        others.distinct()
                .forEach(seen -> areLost.put(seen, log.landmarks().isLost(new Sighting(found.partition(), seen))));
    }

    boolean isDone() {
        return inItsPlace.isDone() && areLost.values().stream().allMatch(CompletableFuture::isDone);
    }

    /// The earliest landmark that is still lost, if any is. The earlier, the less rests on the brokers' clocks.
    ///
    /// @throws java.util.concurrent.CompletionException if the partition cannot be asked
    Optional<Sighting> lost() {
        return Stream.concat(
                        isBack() ? Stream.empty() : Stream.of(found.landmark()),
                        areLost.keySet().stream().filter(this::hasLost))
                .min(Comparator.comparingLong(Landmark::offset))
                .map(landmark -> new Sighting(found.partition(), landmark));
    }

    /// Whether one of the others is lost.
    boolean hasLost(Landmark other) {
        CompletableFuture<Boolean> isLost = areLost.get(other);
        return isLost == null || isLost.join();
    }

    /// Only its content proves that. A log that has grown again has its offset too, and may have its epoch.
    private boolean isBack() {
        Landmark wanted = found.landmark();
        return inItsPlace
                .join()
                .filter(there -> wanted.whole() && there.whole() && !wanted.isContradictedBy(there))
                .isPresent();
    }
}
