package dev.tidewater.core.worker;

import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import java.util.List;
import java.util.Map;

/// The other writers of a large cluster.
public final class Crowd {
    private Crowd() {}

    /// Has them append so many records to the rig's first exchange, now.
    public static void fillExchange(WorkerRig rig, int records) {
        List<MemoryLog.Stored> lane = rig.topics.of(rig.layout.stage(1).partition(0));
        Slice filler = Slice.of(new byte[1]);
        for (int i = 0; i < records; i++) {
            lane.add(new MemoryLog.Stored(lane.size(), rig.time.wallMs, filler, filler, Map.of()));
        }
    }
}
