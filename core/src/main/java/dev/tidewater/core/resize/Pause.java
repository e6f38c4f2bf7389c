package dev.tidewater.core.resize;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.model.LaneId;
import java.util.Map;

/// One try at a takeover. Both layouts stop at its times, unless the successor only rehearses it.
///
/// @param id rises with each
/// @param wallMs when the lanes should get there
/// @param timesMs by stage. None is later than that of a stage which feeds it.
public record Pause(long id, long wallMs, Map<Integer, Long> timesMs, boolean isRehearsal) {
    /// False for a stage that has been added since. A layout meets such a pause when the job goes back to it.
    public boolean covers(LaneId lane) {
        return timesMs.containsKey(lane.stage());
    }

    public SaveOrder orderFor(LaneId lane) {
        return new SaveOrder(id, requireNonNull(timesMs.get(lane.stage())), SaveOrder.RESIZE, true);
    }
}
