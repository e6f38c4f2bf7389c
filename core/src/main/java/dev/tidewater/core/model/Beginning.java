package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How a restored job begins, where it does not simply go on at the savepoint's time. Inputs go by their topics.
///
/// @param timesMs for an input that begins at another time, the first time that each of its former lanes had not
/// touched
/// @param earlyBefore for each partition, the offset before which no record is late for being older than that beginning
/// @param moved the inputs that are other topics than the savepoint's job read under their names
/// @param resent those of them whose waiting records are left out, since the operator is asked to send them again
/// @param movedTables the shared tables that have rows from another topic, by this restore or an earlier one
/// @param replaced the ids of the jobs that it has replaced on this Kafka, by this restore or earlier ones
/// @param schedule the one that it has taken over, if any
/// @param upgrades those that it has taken over before they began. Its lanes have them from the start.
public record Beginning(
        Map<String, List<Long>> timesMs,
        Map<String, List<Long>> earlyBefore,
        List<String> moved,
        List<String> resent,
        List<String> movedTables,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> replaced,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SavepointSchedule schedule,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<JobVersion> upgrades) {
    public static final Beginning USUAL =
            new Beginning(Map.of(), Map.of(), List.of(), List.of(), List.of(), List.of(), null, List.of());

    public Beginning with(@Nullable SavepointSchedule kept) {
        return new Beginning(timesMs, earlyBefore, moved, resent, movedTables, replaced, kept, upgrades);
    }

    public Beginning awaiting(List<JobVersion> pending) {
        return new Beginning(timesMs, earlyBefore, moved, resent, movedTables, replaced, schedule, pending);
    }

    /// The upgrades without those that a later one replaces before they begin.
    public List<JobVersion> comingVersions() {
        List<JobVersion> coming = new ArrayList<>();
        for (JobVersion version : upgrades) {
            coming.removeIf(earlier -> earlier.fromMs() >= version.fromMs());
            coming.add(version);
        }
        return List.copyOf(coming);
    }

    /// The same for a job that replaces one with this id and beginning.
    public Beginning replacing(String id, Beginning its) {
        List<String> all = Stream.concat(its.replaced.stream(), Stream.of(id)).toList();
        return new Beginning(timesMs, earlyBefore, moved, resent, movedTables, all, schedule, upgrades);
    }

    Beginning withEarlyBefore(Map<String, List<Long>> offsets) {
        return new Beginning(timesMs, offsets, moved, resent, movedTables, replaced, schedule, upgrades);
    }

    /// What still holds after a resize, or null if nothing does.
    public @Nullable Beginning lasting() {
        return movedTables.isEmpty() && replaced.isEmpty()
                ? null
                : new Beginning(Map.of(), Map.of(), List.of(), List.of(), movedTables, replaced, null, List.of());
    }

    /// The latest time that any key of one of an input's lanes had reached, or 0 if the input has no times of its own.
    public long reachedMs(String topic, int lane, int lanes) {
        List<Long> former = timesMs.getOrDefault(topic, List.of());
        return IntStream.range(0, former.size())
                .filter(index -> shareKeys(index, former.size(), lane, lanes))
                .mapToLong(index -> former.get(index) - 1)
                .max()
                .orElse(0);
    }

    /// Whether some key is in both of two lanes, each of which is one of so many.
    public static boolean shareKeys(int lane, int lanes, int other, int others) {
        int shared = BigInteger.valueOf(lanes).gcd(BigInteger.valueOf(others)).intValue();
        return lane % shared == other % shared;
    }
}
