package dev.tidewater.core.worker.report;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/// Answers the leader's questions about a key's state.
public final class KeyInspector {
    private final Layout layout;
    private final Link link;
    private final Map<LaneId, LaneWorker> lanes;
    private final List<CoordinatorMessage.Inspect> unanswered = new ArrayList<>();

    /// @param lanes a live view of the writer's lanes
    public KeyInspector(Layout layout, Link link, Map<LaneId, LaneWorker> lanes) {
        this.layout = layout;
        this.link = link;
        this.lanes = lanes;
    }

    public void ask(CoordinatorMessage.Inspect inspection) {
        unanswered.add(inspection);
    }

    public void doWork() {
        unanswered.removeIf(this::tryAnswer);
    }

    /// Returns false while the key's cells are being read.
    private boolean tryAnswer(CoordinatorMessage.Inspect inspection) {
        Slice key = Slice.of(Base64.getDecoder().decode(inspection.keyBase64()));
        Stage stage = layout.stage(inspection.stage());
        int hash = KeyHash.of(key.array(), 0, key.length());
        LaneWorker lane = lanes.get(new LaneId(stage.index(), stage.laneOf(hash)));
        Holding holding = lane == null ? null : lane.holding(stage.binOf(hash));
        Map<String, String> values = null;
        if (lane != null && holding != null && holding.copy() != null) {
            values = lane.runner.describe(
                    holding.copy().bin, key, holding.copy().cursor.timeMs());
            if (values == null) {
                return false;
            }
        }
        link.sendToLeader(new WorkerMessage.KeyState(inspection.request(), values));
        return true;
    }
}
