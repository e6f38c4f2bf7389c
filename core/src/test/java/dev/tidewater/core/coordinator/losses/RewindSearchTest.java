package dev.tidewater.core.coordinator.losses;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.DeposedLog;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Sighting;
import org.junit.jupiter.api.Test;

class RewindSearchTest {
    @Test
    void whatADeposedLeaderLacksMayHaveSurvived() {
        Sighting lost = new Sighting(DeposedLog.PARTITION, Landmark.reached(9));
        RewindSearch search = new RewindSearch(DeposedLog.create(), lost, true);
        search.advance();
        assertThat(search.isDone()).isTrue();
        assertThat(search.offset()).isEqualTo(3);
    }
}
