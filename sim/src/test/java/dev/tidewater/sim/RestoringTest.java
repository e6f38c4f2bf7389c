package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RestoringTest {
    /// The last is a chain, whose job goes on trimming while a second one starts from its live savepoint.
    @ParameterizedTest
    @ValueSource(longs = {21, 71, 121, 571, 6_003_936})
    void successorsTogetherSendWhatASingleRunWould(long seed) {
        assertThat(new Restoring(seed, null).run()).isPositive();
    }
}
