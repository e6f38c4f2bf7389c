package dev.tidewater.core.model;

/// Numbers what a release can read. A job has one format at a time, and nothing is written that needs a later one.
///
/// A job starts at the newest format of the release that created it. After an upgrade of Tidewater, the leader raises
/// it once every node reads the new one, and older nodes are refused from then on.
public final class Formats {
    public static final int FIRST = 1;
    public static final int SECOND = 2;
    public static final int THIRD = 3;
    public static final int FOURTH = 4;
    public static final int FIFTH = 5;
    public static final int SIXTH = 6;
    public static final int SEVENTH = 7;
    public static final int NEWEST = SEVENTH;

    /// The format that a node must read to run beside those of this release. A leader gives it to an older job before
    /// it decides anything, so a writer never has to ask for this one or an earlier one.
    public static final int OLDEST_PEER = SIXTH;

    /// What an operator is told of a node that does not.
    public static final String STOP_ALL_ADVICE =
            "runs a release before 0.6.0, which cannot run beside this one. Stop all of the job's workers and"
                    + " coordinators, and then start them with this release.";

    private Formats() {}

    /// The format that a stored or sent field stands for. Releases of the first format wrote none, which reads as 0.
    public static int of(int field) {
        return Math.max(FIRST, field);
    }
}
