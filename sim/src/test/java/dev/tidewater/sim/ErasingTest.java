package dev.tidewater.sim;

import dev.tidewater.sim.whole.Event;
import dev.tidewater.sim.whole.WholeRun;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A run throws unless its rules hold.
@Tag("slow")
class ErasingTest {
    @Test
    void erasuresGoThroughAResizeALossAndARestore() {
        new WholeRun(WholeRun.FIRST_WITH_ERASURES + 3, List.of(Event.RESIZE, Event.LOSS, Event.RESTORE), null).run();
    }
}
