package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.whole.Event;
import dev.tidewater.sim.whole.WholeRun;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A run throws unless its rules hold.
@Tag("slow")
class ErasingTest {
    @Test
    void outputAndSavepointsEqualTheReferenceUnderFaults() {
        assertThat(Seeds.run(Seeds.FIRST_WITH_ERASURES + 8, 2, 1, 1).failures()).isEmpty();
    }

    @Test
    void erasuresGoThroughAResizeALossAndARestore() {
        new WholeRun(WholeRun.FIRST_WITH_ERASURES + 3, List.of(Event.RESIZE, Event.LOSS, Event.RESTORE), null).run();
    }
}
