package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A later version of a job, and the logical time from which it handles events and timers. At any time, the version
/// with the highest number among those that have begun is in force.
///
/// @param number counts up from [#FIRST], which the job was created with and which has no such record
/// @param id names its code and parameters to a [VersionLoader]
/// @param rules the number of its [dev.tidewater.internal.graph.Rules], or 0 for those that the job was created with
/// @param newExchanges the later stages that it has, and the version before lacks. Only the leader's list names them.
/// @param erasure the newest that it or an earlier version has brought
public record JobVersion(
        int number,
        String id,
        long fromMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rules,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> newExchanges,

        @JsonInclude(JsonInclude.Include.NON_NULL) Erasure.@Nullable Ref erasure) {
    public static final int FIRST = 1;

    /// The id of the code and parameters that the job was created with.
    public static final String FIRST_ID = "";

    public JobVersion(int number, String id, long fromMs, int rules, List<Integer> newExchanges) {
        this(number, id, fromMs, rules, newExchanges, null);
    }

    public JobVersion(int number, String id, long fromMs, int rules) {
        this(number, id, fromMs, rules, List.of());
    }

    public JobVersion(int number, String id, long fromMs) {
        this(number, id, fromMs, 0);
    }

    /// The number of its rules, in a job that was created as `spec` says.
    public int rulesIn(JobSpec spec) {
        return Math.max(rules, spec.format());
    }

    /// The last of some later versions, or else the first version.
    public static JobVersion newestOf(List<JobVersion> versions) {
        return versions.isEmpty() ? new JobVersion(FIRST, FIRST_ID, 0) : versions.getLast();
    }

    /// As a lane applies it, given the first time that the lane had not touched when it learned of the version.
    public JobVersion notBefore(long untouchedMs) {
        return as(number, Math.max(fromMs, untouchedMs));
    }

    /// The same code, rules and erasure, under a number and from a time.
    public JobVersion as(int itsNumber, long itsMs) {
        return new JobVersion(itsNumber, id, itsMs, rules, List.of(), erasure);
    }

    public JobVersion erasing(Erasure.@Nullable Ref newest) {
        return new JobVersion(number, id, fromMs, rules, newExchanges, newest);
    }

    /// The number of the version that brought its erasure, or 0 if it has none.
    public int erasedThrough() {
        return erasure == null ? 0 : erasure.version();
    }

    /// Its erasure, unless that is an earlier version's.
    public Optional<Erasure.Ref> ownErasure() {
        return Optional.ofNullable(erasure).filter(newest -> newest.version() == number);
    }
}
