package dev.tidewater.core.coordinator.frontier;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.function.ObjLongConsumer;

/// Takes the sources' time past the pause that a resize's successor rehearses. The successor may not write to them yet,
/// so it would never get there in a lane that has no input.
final class RehearsalTicks {
    private final Layout layout;
    private final Log log;
    private final Signer signer;
    private final ObjLongConsumer<Stage> wantFrontier;
    private final Every turns = new Every(100);

    RehearsalTicks(Layout layout, Log log, Signer signer, ObjLongConsumer<Stage> wantFrontier) {
        this.layout = layout;
        this.log = log;
        this.signer = signer;
        this.wantFrontier = wantFrontier;
    }

    /// Returns whether it appended anything.
    boolean advance(Pause rehearsal, long nowMs, long wallMs) {
        if (wallMs <= rehearsal.wallMs() || !turns.isDue(nowMs)) {
            return false;
        }
        boolean ticked = false;
        for (Stage stage : layout.stages()) {
            if (layout.goesByStamps(stage)) {
                wantFrontier.accept(stage, requireNonNull(rehearsal.timesMs().get(stage.index())) + 1);
                for (int lane = 0; lane < stage.lanes(); lane++) {
                    ticked |= tick(stage, lane);
                }
            }
        }
        return ticked;
    }

    private boolean tick(Stage stage, int lane) {
        Appender appender = log.appender(stage.partition(lane));
        if (appender.acknowledged() < appender.appended()) {
            return false;
        }
        new Control.Tick().appendTo(appender, signer, new LaneId(stage.index(), lane));
        return true;
    }
}
