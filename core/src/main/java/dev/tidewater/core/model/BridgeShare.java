package dev.tidewater.core.model;

/// What one lane of a bridge copies.
///
/// With source time, each lane merges all of the topic's partitions, and copies the keys of some of the home lanes.
/// So every home lane gets its time from one place. A job of the first format has a lane for each partition that the
/// topic began with, which reads that partition as any lane does, and its share of those that were added.
///
/// @param home the stage that the copies go to
public record BridgeShare(Stage stage, int lane, Stage home, boolean hasSourceTime) {
    private static final int HOME_LANES_PER_LANE = 8;

    /// Each lane fetches the whole topic, so they are few.
    private static final int MOST_LANES = 8;

    public static BridgeShare of(Layout layout, LaneId lane) {
        Stage stage = layout.stage(lane.stage());
        return new BridgeShare(
                stage,
                lane.index(),
                layout.stage(layout.stageOf(stage.root())),
                layout.spec().hasSourceTime());
    }

    /// How many lanes the bridge of a topic has, given its partitions when the job was created.
    static int lanes(JobSpec spec, int partitions) {
        return spec.hasSourceTime()
                ? Math.min(partitions, Math.min(MOST_LANES, Math.ceilDiv(spec.lanes(), HOME_LANES_PER_LANE)))
                : partitions;
    }

    /// Whether the lane's bin reads the partition, and rejects there what cannot be copied.
    public boolean isOwn(int partition) {
        return !hasSourceTime && partition == lane;
    }

    /// Whether the partition is among those that the lane merges.
    public boolean merges(int partition) {
        return hasSourceTime || (partition != lane && partition % stage.lanes() == lane);
    }

    public boolean feeds(int homeLane) {
        return !hasSourceTime || homeLane % stage.lanes() == lane;
    }
}
