package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RewindingTest {
    /// Those that follow the ones which [SeedsTest] runs.
    static LongStream seeds() {
        return LongStream.iterate(300, seed -> seed + 1)
                .filter(Rewinding::isFor)
                .limit(30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLogThatGoesBackHaltsItsLanesUntilTheLossIsAccepted(long seed) {
        assertThatNoException().isThrownBy(new Rewinding(seed, null)::run);
    }
}
