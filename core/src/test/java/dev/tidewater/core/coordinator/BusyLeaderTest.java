package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Test;

class BusyLeaderTest {
    /// Whoever leads gets the frontier reports, and falls so far behind its links that it hears no heartbeat in time.
    @Test
    @KnownBug(id = "leader-1", failsWith = "the terms in half a minute")
    void theLeadDoesNotCircleAmongCoordinatorsThatAreAllTooSlow() {
        Rig rig = Rig.running(2, 0);
        for (int turn = 0; turn < 60; turn++) {
            rig.deaf.clear();
            rig.coordinators.keySet().stream().filter(Coordinator::isLeader).forEach(rig.deaf::add);
            rig.run(500);
        }
        rig.deaf.clear();
        rig.run(5_000);

        assertThat(rig.leader().status().term())
                .as("the terms in half a minute")
                .isLessThan(4);
    }
}
