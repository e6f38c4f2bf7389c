package dev.tidewater.core.model;

/// What one lane of a bridge copies. Its ferry reads all of the topic's partitions, and copies the keys of some of the
/// home lanes, so every home lane gets its time from one place.
///
/// @param home the stage that the copies go to
/// @param ferries how many of the lanes have one. A job of the first format has more lanes, which stand idle, since
///     the ledger's partitions go by their number.
public record BridgeShare(Stage stage, int lane, Stage home, int ferries) {
    private static final int HOME_LANES_PER_LANE = 8;

    /// Each ferry fetches the whole topic, so they are few.
    private static final int MOST_LANES = 8;

    public static BridgeShare of(Layout layout, LaneId lane) {
        Stage stage = layout.stage(lane.stage());
        return new BridgeShare(
                stage, lane.index(), layout.stage(layout.stageOf(stage.root())), ferries(layout.spec(), stage.lanes()));
    }

    /// How many lanes the bridge of a topic has, given its partitions when the job was created.
    static int lanes(JobSpec spec, int partitions) {
        return spec.format() == Formats.FIRST ? partitions : ferries(spec, partitions);
    }

    private static int ferries(JobSpec spec, int partitions) {
        return Math.min(
                partitions, Math.min(MOST_LANES, Math.ceilDiv(spec.firstSizes().lanes(), HOME_LANES_PER_LANE)));
    }

    public boolean hasFerry() {
        return lane < ferries;
    }

    /// A resize leaves each key with its ferry.
    public boolean feeds(int homeLane) {
        return homeLane % home.sinkPartitions() % ferries == lane;
    }
}
