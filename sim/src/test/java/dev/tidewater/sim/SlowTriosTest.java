package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SlowTriosTest {
    @Test
    void theFirstSeedsKeepEveryInvariant() {
        Seeds seeds = Seeds.run(
                Seeds.FIRST_WITH_TRIOS, 40, Math.min(4, Runtime.getRuntime().availableProcessors()), 5);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.tally().takeovers()).isGreaterThan(300);
    }
}
