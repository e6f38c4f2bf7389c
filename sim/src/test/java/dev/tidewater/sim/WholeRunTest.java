package dev.tidewater.sim;

import dev.tidewater.sim.whole.WholeRun;
import dev.tidewater.sim.whole.WholeRun.Event;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A run throws unless its rule holds.
@Tag("slow")
class WholeRunTest {
    @ParameterizedTest
    @CsvSource({"11, MOVES SKIP WRONG_CLOCK UPGRADE", "21, UPGRADE LOSS RESTORE", "25, RESTORE RESIZE LOSS"})
    void theOutputThatStandsIsRight(long seed, String events) {
        new WholeRun(
                        WholeRun.FIRST_SEED + seed,
                        Stream.of(events.split(" ")).map(Event::valueOf).toList(),
                        null)
                .run();
    }

    @Test
    @KnownBug(id = "leads-13", failsWith = "no restore point from before the loss is left")
    void aRestoredJobGoesBackToItsStart() {
        new WholeRun(WholeRun.FIRST_SEED + 21, List.of(Event.RESTORE, Event.LOSS_SINCE_START), null).run();
    }
}
