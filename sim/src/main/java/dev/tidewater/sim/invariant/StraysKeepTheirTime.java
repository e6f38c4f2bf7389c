package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.Map;

/// The copy of a misplaced record has that record's own time, and is in its home lane before any frontier past that
/// time. No lane of a job that began under the fifth rules is told to wait. This goes by the logs alone, not by the
/// reference.
public final class StraysKeepTheirTime implements Invariant {
    /// @param largestMs the largest timestamp in its partition by then
    private record Original(long stampMs, long largestMs) {}

    private final Layout layout;
    private final Stage stage;
    private final Signer signer;
    private final Map<LaneId, Long> stampsMs = new HashMap<>();
    private final Map<LaneId, Long> frontiersMs = new HashMap<>();

    private final Map<Origin, Original> uncopied = new HashMap<>();

    private StraysKeepTheirTime(Layout layout, Stage stage) {
        this.layout = layout;
        this.stage = stage;
        this.signer = new Signer(layout.spec());
    }

    public static void watch(Layout layout, OutputEqualsReference outputs) {
        layout.stages().stream().filter(layout::mayHaveStrays).forEach(stage -> {
            StraysKeepTheirTime check = new StraysKeepTheirTime(layout, stage);
            outputs.observeInput((lane, stored) -> {
                if (lane.stage() == stage.index()) {
                    check.onRecord(lane, stored);
                }
            });
        });
    }

    private void onRecord(LaneId lane, Stored stored) {
        Control control = stored.payload().control(signer, lane);
        if (control instanceof Control.Frontier(long timeMs)) {
            frontiersMs.merge(lane, timeMs, Math::max);
        } else if (control instanceof Control.Await && layout.spec().format() >= Rules.FIFTH) {
            throw broken("lane " + lane + " is told to wait, which only its job may decide");
        }
        long stampMs = stampsMs.merge(lane, stored.timestampMs(), Math::max);
        byte[] key = stored.payload().key();
        Origin origin = stored.payload().origin(signer, lane);
        if (key != null && key.length > 0 && stage.laneOf(KeyHash.of(key, 0, key.length)) != lane.index()) {
            uncopied.put(new Origin(lane, stored.offset()), new Original(stored.timestampMs(), stampMs));
        } else if (origin != null) {
            onCopy(lane, origin);
        }
    }

    private void onCopy(LaneId home, Origin origin) {
        Origin place = new Origin(origin.lane(), origin.offset());
        Original original = uncopied.remove(place);
        if (original == null || (origin.timeMs() == 0 && layout.spec().format() < Rules.FOURTH)) {
            return;
        }
        if (origin.timeMs() < original.stampMs() || origin.timeMs() > original.largestMs()) {
            throw broken("lane " + home + " got a copy of " + original + " with " + origin);
        }
        if (origin.timeMs() < frontiersMs.getOrDefault(home, 0L)) {
            throw broken("lane " + home + " got " + origin + " after the frontier " + frontiersMs.get(home));
        }
    }
}
