package dev.tidewater.core.model;

import java.util.List;

/// A later version of a job, and the logical time from which it handles events and timers. At any time, the version
/// with the highest number among those that have begun is in force.
///
/// @param number counts up from [#FIRST], which the job was created with and which has no such record
/// @param id names its code and parameters to a [VersionLoader]
public record JobVersion(int number, String id, long fromMs) {
    public static final int FIRST = 1;

    /// The last of some later versions, or else the first version.
    public static JobVersion newestOf(List<JobVersion> versions) {
        return versions.isEmpty() ? new JobVersion(FIRST, "", 0) : versions.getLast();
    }

    /// As a lane applies it, given the first time that the lane had not touched when it learned of the version.
    public JobVersion notBefore(long untouchedMs) {
        return new JobVersion(number, id, Math.max(fromMs, untouchedMs));
    }
}
