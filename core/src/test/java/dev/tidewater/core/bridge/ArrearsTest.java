package dev.tidewater.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.progress.Progress;
import dev.tidewater.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// A job from before 0.5.0 bridges a mirror that is an hour behind, and has declared no lateness.
class ArrearsTest {
    private static final long LAG_MS = 3_600_000;

    @Test
    @KnownBug(id = "users-2", failsWith = "the bound on time after the pause")
    void aMirrorKeepsItsTimeThroughAPause() {
        long presentMs = 100 * LAG_MS;
        Arrears arrears = new Arrears();
        arrears.begin(new Progress(Map.of(), presentMs - LAG_MS, presentMs), presentMs);
        for (int second = 0; second < 20; second++) {
            presentMs += 1_000;
            arrears.onStamp(presentMs - LAG_MS, arrears.boundMs() - 1, presentMs);
            arrears.onWatched(presentMs);
            assertThat(arrears.boundMs()).isLessThanOrEqualTo(presentMs - LAG_MS);
        }

        presentMs += 10_000;
        arrears.onWatched(presentMs);

        assertThat(arrears.boundMs()).as("the bound on time after the pause").isLessThanOrEqualTo(presentMs - LAG_MS);
    }
}
