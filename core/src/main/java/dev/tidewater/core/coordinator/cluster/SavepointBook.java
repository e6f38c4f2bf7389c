package dev.tidewater.core.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavepointRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All that a later leader has to know of savepoints.
///
/// @param lastId the highest id of any run or order
/// @param runs oldest first. Only the last can be under way.
/// @param attempt the one that lanes are to carry out, or at which the job has stopped
/// @param stoppedMs the time of the final savepoint at which the job has stopped for good, or 0
public record SavepointBook(
        long lastId,
        List<SavepointRun> runs,
        @Nullable Attempt attempt,
        long stoppedMs,
        @Nullable SavepointSchedule schedule) {
    public static final SavepointBook EMPTY = new SavepointBook(0, List.of(), null, 0, null);

    /// Beside those that the schedule has yet to delete.
    private static final int REMEMBERED_RUNS = 20;

    /// One try at a cut.
    ///
    /// @param number counts from 1 within its run
    /// @param isPinned whether no other time will do
    /// @param bridged by the stage that a bridge copies to
    /// @param landmarks null until every bin has been exported, and Kafka has been found to hold what they count on
    public record Attempt(
            SaveOrder order,
            int number,
            boolean isPinned,
            Map<Integer, Bridged> bridged,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Sighting> landmarks) {
        public Attempt(SaveOrder order, int number, boolean isPinned, Map<Integer, Bridged> bridged) {
            this(order, number, isPinned, bridged, null);
        }

        public Attempt with(List<Sighting> found) {
            return new Attempt(order, number, isPinned, bridged, found);
        }
    }

    /// All copies of the bridged partitions' records before `offsets` lie before the lanes' `ends`.
    ///
    /// @param rollback the number of the last one that it allows for
    public record Bridged(
            Map<Integer, Long> offsets,
            List<Long> ends,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rollback) {
        /// What still holds once a rollback has taken the bridge back to another place.
        public Bridged noFurtherThan(Bridged back) {
            Map<Integer, Long> left = new TreeMap<>(offsets);
            left.replaceAll((partition, offset) -> Math.min(offset, back.offsets.getOrDefault(partition, 0L)));
            return new Bridged(
                    left,
                    IntStream.range(0, ends.size())
                            .mapToObj(lane -> Math.min(ends.get(lane), back.ends.get(lane)))
                            .toList(),
                    back.rollback);
        }
    }

    /// The run that is under way, if any.
    public @Nullable SavepointRun current() {
        return runs.isEmpty() || runs.getLast().state().isOver() ? null : runs.getLast();
    }

    public SavepointBook begun(SavepointRun run) {
        List<SavepointRun> all = new ArrayList<>(runs);
        List<SavepointRun> history =
                runs.stream().filter(each -> !isScheduled(each)).toList();
        if (history.size() >= REMEMBERED_RUNS) {
            all.remove(history.getFirst());
        }
        all.add(run);
        return new SavepointBook(run.id(), List.copyOf(all), attempt, stoppedMs, schedule);
    }

    /// Replaces the current run. Its attempt ends with it, unless the job has stopped.
    public SavepointBook with(SavepointRun run) {
        List<SavepointRun> all = new ArrayList<>(runs);
        all.set(all.size() - 1, run);
        long stopMs = run.stops() && run.state() == SavepointRun.State.SEALING ? run.timeMs() : stoppedMs;
        return new SavepointBook(
                lastId, List.copyOf(all), run.state().isOver() && stopMs == 0 ? null : attempt, stopMs, schedule);
    }

    public SavepointBook attempting(Attempt next) {
        return new SavepointBook(next.order().id(), runs, next, stoppedMs, schedule);
    }

    /// Replaces [Attempt#bridged].
    public SavepointBook with(Map<Integer, Bridged> bridged) {
        Attempt old = requireNonNull(attempt);
        return new SavepointBook(
                lastId,
                runs,
                new Attempt(old.order(), old.number(), old.isPinned(), bridged, old.landmarks()),
                stoppedMs,
                schedule);
    }

    public SavepointBook without(long id) {
        return new SavepointBook(
                lastId, runs.stream().filter(run -> run.id() != id).toList(), attempt, stoppedMs, schedule);
    }

    public SavepointBook scheduled(@Nullable SavepointSchedule next) {
        return new SavepointBook(lastId, runs, attempt, stoppedMs, next);
    }

    public boolean isScheduled(SavepointRun run) {
        return schedule != null && run.url().equals(schedule.urlAt(run.id()));
    }

    /// A run of the schedule whose files should go: a whole one beyond the number to keep, or any failed one but the
    /// last, which tells operators of the failure. Nothing goes once the schedule has ended or has another URL.
    public Optional<SavepointRun> expired() {
        SavepointSchedule rule = schedule;
        if (rule == null) {
            return Optional.empty();
        }
        List<SavepointRun> own =
                runs.reversed().stream().filter(this::isScheduled).toList();
        return Stream.concat(
                        own.stream()
                                .filter(run -> run.state() == SavepointRun.State.WHOLE)
                                .skip(rule.keep()),
                        own.stream().skip(1).filter(run -> run.state() == SavepointRun.State.FAILED))
                .findFirst();
    }
}
