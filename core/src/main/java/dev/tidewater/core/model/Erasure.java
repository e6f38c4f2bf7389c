package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// An order to drop all that some keys have in the job's state. A [JobVersion] carries it out at its time, so every
/// replay of a lane erases alike. See `journal/erasure.md`.
///
/// @param timeMs the time that was asked for. A lane that hears of it late erases later.
/// @param stages their names, as [dev.tidewater.core.savepoint.SavedStage#nameOf] gives them, or none for all
/// @param wiring the revision of the job's [Wiring]. No stage that was added later has anything to erase.
/// @param previous the job's erasure before this one. A lane that skips a version finds what it owes through these.
public record Erasure(
        long timeMs,
        List<String> stages,
        KeyDigests keys,
        int wiring,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Ref previous) {

    public static final int MOST_KEYS = 100_000;

    /// Names a stored erasure.
    ///
    /// @param version the number of the [JobVersion] that brought it
    /// @param id names it to a [VersionLoader]
    public record Ref(int version, String id) {}

    public boolean concerns(String stage) {
        return stages.isEmpty() || stages.contains(stage);
    }

    /// The same order, for a job that has yet to be created.
    public Erasure again(long itsMs, @Nullable Ref earlier) {
        return new Erasure(itsMs, stages, keys, 0, earlier);
    }
}
