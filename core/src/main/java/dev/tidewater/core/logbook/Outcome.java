package dev.tidewater.core.logbook;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.model.Sizes;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// What an acceptance of losses has meant for the job's results.
///
/// @param pointMs when the restore point was sealed to which the job went back, or null if it kept its state
/// @param abandoned the output that may rest on lost input. It is listed before the replay, and so includes
///     records that turn out to be right.
/// @param repeated where right records may be sent again, so that they follow the earlier ones of their keys
/// @param gaps the sinks that may have lost output which is too old to be made again
/// @param expired the sinks from which output has been deleted that the replay gives, and so sends again
/// @param givenUp the partitions whose bins may count surviving input other than once
/// @param unreplaced output that may not fit the kept state, and stands all the same
/// @param stopMs null unless the job goes no further than this time, since a source has gained partitions
/// @param formerSizes null unless the job went back past a resize, and has these again
/// @param reach null unless the job's time was set back. That needs format 6.
public record Outcome(
        @Nullable Long pointMs,
        List<Sent> abandoned,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Sent> repeated,

        List<Partition> gaps,
        List<Partition> expired,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Partition> givenUp,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Unreplaced> unreplaced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long stopMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Sizes formerSizes,
        @JsonInclude(JsonInclude.Include.NON_NULL) SetBack.@Nullable Reach reach) {
    /// The `pointMs` of a job that went back to its start.
    public static final long JOBS_START = 0;

    /// Records of a sink.
    public record Sent(Partition sink, Offsets offsets) {}

    /// What the layout before a resize has sent to a sink with the times in a span, which includes only its start.
    public record Unreplaced(String sink, long fromMs, long toMs) {
        public Unreplaced spanning(Unreplaced other) {
            return new Unreplaced(sink, Math.min(fromMs, other.fromMs), Math.max(toMs, other.toMs));
        }
    }

    /// Tells an operator what to do with a job that goes no further than a time.
    public static String adviceAt(long stopMs) {
        return ("a source has more partitions than the job reads, so the job goes no further than %s, which is before their first record."
                        + " Give `tidewater savepoint --final`, and restore that with a lane for each partition")
                .formatted(Instant.ofEpochMilli(stopMs));
    }

    /// Where an abandoned record may pass for standing, because its sink has lost the replacement for good. Only an
    /// earlier acceptance can have had a record replaced, and it has listed that record.
    public static List<Sent> unvouched(List<Outcome> oldestFirst) {
        return IntStream.range(0, oldestFirst.size())
                .boxed()
                .flatMap(index -> oldestFirst.get(index).abandoned().stream()
                        .filter(sent -> oldestFirst.stream()
                                .skip(index + 1L)
                                .anyMatch(later -> later.gaps().contains(sent.sink()))))
                .distinct()
                .toList();
    }
}
