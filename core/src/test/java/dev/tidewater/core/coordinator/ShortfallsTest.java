package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// What a leader should do, and does not yet.
@Tag("slow")
class ShortfallsTest {
    @Test
    @KnownBug(id = "K2-27", failsWith = "bins that wait though their standbys are warm")
    void aNewLeaderPromotesStandbysWhileTheStoreIsAway() {
        Rig rig = Rig.running(3, 1);
        rig.run(5_000);
        rig.logbook.isAway = true;
        rig.coordinators.remove(rig.leader());
        rig.kill("w0");
        rig.run(20_000);

        assertThat(rig.leader().status().binsWaiting())
                .as("bins that wait though their standbys are warm")
                .isZero();
    }

    /// What a fix of that case has to keep. The survivors have seen the same in both.
    @Test
    void butNotAcrossALossThatItsPredecessorToldOnlyTheStoreOf() {
        Rig rig = Rig.running(3, 1);
        rig.run(5_000);
        Sighting lost = Sighting.divergedFrom(rig.layout.stage(0).partition(0), 0, BinSet.of(0));
        var _ = rig.logbook.write(new Logbook.Found(0, rig.clock.wallMs(), lost));
        rig.logbook.isAway = true;
        rig.coordinators.remove(rig.leader());
        rig.kill("w0");
        rig.run(20_000);

        assertThat(rig.leader().status().binsWaiting())
                .as("bins that wait, since a loss is open")
                .isPositive();
    }

    /// Each bin has a mebibyte.
    @Test
    void aTakeoverOverfillsNoDiskWhileAnotherHasRoom() {
        Rig rig = Rig.running(3, 0);
        rig.writers.values().forEach(writer -> writer.diskBytes = 1L << 40);
        rig.writer("w1").diskBytes = 90L << 20;
        rig.run(2_000);
        rig.kill("w0");
        rig.run(2_000);

        assertThat(rig.worker("w1").bins())
                .as("bins on a disk that has room for 90")
                .isLessThanOrEqualTo(90);
    }
}
