package dev.tidewater.core.resize;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Annex;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Works out how a job goes on in another layout.
public final class Successor {
    private Successor() {}

    /// The successor's spec, which still lacks its first checkpoints.
    ///
    /// @param savepoint the id of the run's
    /// @param ends gives those of a sink's partitions
    public static JobSpec of(
            Layout former, ResizeRun run, String savepoint, SavedJob saved, Function<String, List<Long>> ends) {
        if (saved.version() != JobVersion.newestOf(saved.upgrades()).number()) {
            throw new IllegalArgumentException("an upgrade had yet to begin; resize the job after that");
        }
        JobSpec spec = former.spec();
        Map<String, List<Long>> offsets = new TreeMap<>();
        former.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK)
                .forEach(sink -> offsets.put(sink.name(), ends.apply(sink.name())));
        Map<String, Annex> annexes =
                former.annexesFor(run.incarnation(), run.sizes().lanes(), Stage::partitions);
        Map<Integer, List<LanePlace>> places = new TreeMap<>();
        for (SavedStage stage : saved.stages()) {
            places.put(stage.number(), stage.lanes());
            if (stage.kind() == Stage.Kind.SOURCE) {
                offsets.put(stage.topic(), startsIn(stage.lanes(), run.sizes().lanes()));
            }
        }
        annexes.forEach((source, annex) -> offsets.put(annex.topic(), requireNonNull(offsets.get(source))));
        Resizing earlier = spec.resizing();
        Resizing resizing = new Resizing(
                earlier == null ? spec.incarnation() : earlier.firstIncarnation(),
                spec.lanes(),
                saved.upgrades(),
                places,
                null,
                spec.restoredMs());
        Restoration restored = spec.restoration();
        return spec.resized(
                run.sizes(),
                new Restoration(
                        run.url(),
                        savepoint,
                        saved.timeMs(),
                        Restoration.FirstState.NONE,
                        run.incarnation(),
                        List.of(),
                        List.of(),
                        restored == null ? List.of() : restored.formerLives(),
                        restored == null ? List.of() : restored.timed(),
                        new Restoration.Inheritance(
                                offsets,
                                spec.inheritance().formers(),
                                spec.inheritance().copied(),
                                annexes,
                                spec.firstSizes(),
                                resizing),
                        spec.beginning().lasting(),
                        restored == null ? List.of() : restored.mixed(),
                        restored == null ? null : restored.formerJson()));
    }

    private static List<Long> startsIn(List<LanePlace> former, int lanes) {
        return IntStream.range(0, lanes)
                .mapToObj(lane ->
                        former.get(lane % former.size()).readOffset() + (lane < former.size() ? 0 : Splice.SHIFT))
                .toList();
    }

    /// The same spec, once the state has been divided.
    public static JobSpec divided(JobSpec spec, Restoration.FirstState state) {
        return spec.restoredBy(requireNonNull(spec.restoration()).with(state, spec.inheritance()));
    }

    /// The same spec, once the takeover has been decided.
    public static JobSpec takingOver(JobSpec spec, Takeover takeover) {
        Restoration start = requireNonNull(spec.restoration());
        Restoration.Inheritance old = start.inheritance();
        Resizing resizing = requireNonNull(old.resizing()).with(takeover);
        return spec.restoredBy(start.with(start.state(), old.with(old.firstSizes(), resizing)));
    }
}
