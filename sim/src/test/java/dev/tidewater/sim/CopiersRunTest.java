package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopiersRunTest {
    @Test
    void anAdoptedTopicGetsEachStagedRecordOnce() {
        assertThat(Seeds.run(CopiersRun.FIRST_SEED, 100, 2, 1).failures()).isEmpty();
    }
}
