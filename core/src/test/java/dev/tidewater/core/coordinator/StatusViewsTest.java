package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatusViewsTest {
    @Test
    void aWorkerThatIsTooBusyToReportHasNotCaughtUp() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").diskBytes = 1L << 40;
        rig.writer("w0").lagMs = 9_000;
        rig.run(1_000);
        rig.writer("w0").diskBytes = 0;
        rig.run(5_000);

        assertThat(rig.worker("w0").lagMs()).isBetween(14_000L, 14_500L);
    }
}
