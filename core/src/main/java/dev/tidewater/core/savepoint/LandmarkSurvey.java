package dev.tidewater.core.savepoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.PartitionKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Takes a savepoint's landmarks, by which a restore can tell that Kafka still holds what the savepoint counts on.
///
/// A landmark is of whatever lies at an offset now. So once it has them all, it looks for those that the job had seen
/// before. If those are still there, the new ones are of the records that the job has read and sent.
public final class LandmarkSurvey {
    /// Any `flaw` says why the savepoint cannot become whole.
    public record Result(List<Sighting> landmarks, @Nullable String flaw) {}

    /// @param covered the savepoint counts on the records before this offset
    /// @param isExact whether it counts on no later one
    private record Place(Partition partition, long covered, boolean isExact) {}

    private final Log log;
    private final Layout layout;
    private final SavedJob saved;
    private final List<Sighting> witnessed;

    private final Map<Partition, CompletableFuture<Long>> ends = new HashMap<>();
    private final Map<Partition, CompletableFuture<Optional<Landmark>>> lasts = new LinkedHashMap<>();
    private final Map<Sighting, CompletableFuture<Boolean>> areLost = new LinkedHashMap<>();
    private final int rollback;
    private @Nullable List<Place> places;
    private @Nullable List<CopyCheck> checks;

    /// @param expected the logbook's landmarks and those of the last output. The lanes' are looked for too.
    /// @param rollback the number of the job's last one
    public LandmarkSurvey(Log log, Layout layout, SavedJob saved, List<Sighting> expected, int rollback) {
        this.rollback = rollback;
        this.log = log;
        this.layout = layout;
        this.saved = saved;
        this.witnessed = new ArrayList<>(expected);
        inputs().forEach(input -> IntStream.range(0, input.partitions()).forEach(index -> {
            Landmark read = input.lanes().get(index).landmark();
            if (read != null) {
                witnessed.add(new Sighting(new Partition(input.topic(), index), read));
            }
        }));
    }

    private Stream<SavedStage> inputs() {
        return saved.stages().stream().filter(stage -> stage.kind() == Stage.Kind.SOURCE);
    }

    /// Goes as far as it can without waiting, and returns null until it has ended.
    public @Nullable Result advance() {
        try {
            return hasPlaces() ? survey(requireNonNull(places)) : null;
        } catch (CompletionException e) {
            return new Result(
                    List.of(),
                    "its topics cannot be read: "
                            + requireNonNullElse(e.getCause(), e).getMessage());
        }
    }

    private boolean hasPlaces() {
        if (places == null
                && inputs().allMatch(input -> input.bridgedFrom() == null
                        || log.partitions(input.name()) >= input.bridgedFrom().size())) {
            Stream<Place> sinks = layout.lanes().stream()
                    .filter(_ -> saved.stopped())
                    .flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream())
                    .distinct()
                    .map(sink -> new Place(sink, 0, false));
            places = Stream.concat(inputs().flatMap(this::placesOf), sinks).toList();
        }
        return places != null;
    }

    /// A bridge reads ahead, so its landmarks are the partitions' last.
    private Stream<Place> placesOf(SavedStage input) {
        Map<Integer, Long> bridged = input.bridgedFrom();
        return IntStream.range(0, bridged == null ? input.partitions() : log.partitions(input.name()))
                .mapToObj(index -> new Place(
                        new Partition(input.name(), index),
                        bridged == null ? input.lanes().get(index).resumeOffset() : bridged.getOrDefault(index, 0L),
                        bridged == null));
    }

    private @Nullable Result survey(List<Place> all) {
        all.forEach(place -> ends.computeIfAbsent(
                place.partition(),
                partition -> place.isExact()
                        ? CompletableFuture.completedFuture(place.covered())
                        : log.provenEnd(partition)));
        if (!areDone(ends)) {
            return null;
        }
        for (Place place : all) {
            long end = requireNonNull(ends.get(place.partition())).join();
            if (end < place.covered()) {
                return new Result(
                        List.of(), new Sighting(place.partition(), Landmark.reached(place.covered() - 1)).lossText());
            }
            if (end > 0) {
                var _ = lasts.computeIfAbsent(
                        place.partition(), partition -> log.landmarks().at(partition, end - 1));
            }
        }
        if (!areDone(lasts)) {
            return null;
        }
        witnessed.forEach(seen -> areLost.computeIfAbsent(seen, log.landmarks()::isLost));
        if (checks == null) {
            checks = inputs().filter(input -> input.bridgedFrom() != null)
                    .flatMap(this::checksOf)
                    .toList();
        }
        // One lane at a time, which bounds the memory of their readers.
        if (!checks.stream().allMatch(CopyCheck::advance) || !areDone(areLost)) {
            return null;
        }
        return new Result(
                lasts.entrySet().stream()
                        .flatMap(last ->
                                last.getValue().join().stream().map(batch -> new Sighting(last.getKey(), batch)))
                        .toList(),
                losses().map(Sighting::lossText).findFirst().orElse(null));
    }

    /// What it has found lost so far.
    public Stream<Sighting> losses() {
        return Stream.concat(
                areLost.entrySet().stream()
                        .filter(answer -> answer.getValue().state() == Future.State.SUCCESS
                                && answer.getValue().resultNow())
                        .map(Map.Entry::getKey),
                checks == null ? Stream.empty() : checks.stream().flatMap(check -> check.lost().stream()));
    }

    private Stream<CopyCheck> checksOf(SavedStage input) {
        Map<Integer, Long> own = ends.entrySet().stream()
                .filter(end -> end.getKey().topic().equals(input.name()))
                .collect(Collectors.toMap(
                        end -> end.getKey().index(), end -> end.getValue().join()));
        var originals = new CopyCheck.Originals(
                input.name(), own, PartitionKeys.areGiven(layout.graph(), input.name()), rollback);
        return IntStream.range(0, input.partitions())
                .mapToObj(index -> new CopyCheck(
                        log,
                        new Partition(input.topic(), index),
                        input.lanes().get(index).readOffset(),
                        originals));
    }

    /// Gives it up, if it has not ended.
    public void close() {
        if (checks != null) {
            checks.forEach(CopyCheck::close);
        }
    }

    private static boolean areDone(Map<?, ? extends CompletableFuture<?>> questions) {
        return questions.values().stream().allMatch(CompletableFuture::isDone);
    }
}
