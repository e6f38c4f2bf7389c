package dev.tidewater.sim;

import dev.tidewater.sim.whole.Event;
import dev.tidewater.sim.whole.WholeRun;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A run throws unless its rules hold.
@Tag("slow")
class ApplyingTest {
    @Test
    void eachEditionBecomesOneVersionThroughAResizeAndARestore() {
        new WholeRun(WholeRun.FIRST_WITH_APPLIES, List.of(Event.UPGRADE, Event.RESIZE, Event.RESTORE), null).run();
    }
}
