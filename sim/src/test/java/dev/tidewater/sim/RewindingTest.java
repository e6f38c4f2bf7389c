package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RewindingTest {
    /// Those that follow the ones which [SeedsTest] runs.
    static LongStream seeds() {
        return LongStream.iterate(300, seed -> seed + 1)
                .filter(Rewinding::isFor)
                .limit(30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @ValueSource(longs = 436_113) // Checkpoints of different times go back to one offset of an exchange.
    void aLogThatGoesBackHaltsItsLanesUntilTheLossIsAccepted(long seed) {
        assertThatNoException().isThrownBy(new Rewinding(seed, null)::run);
    }

    /// These lose copies, give a surviving input another key in the later stage, and lose the record of an upgrade.
    @ParameterizedTest
    @ValueSource(longs = {519_588, 544, 20_994})
    void keptStateCountsEverySurvivorOnce(long seed) {
        assertThatNoException().isThrownBy(new Rewinding(seed, null)::run);
    }

    /// In each, a bridge's copy lands just after a loss that has taken its original, and a second loss follows.
    @ParameterizedTest
    @ValueSource(longs = {6_002_294, 6_003_644})
    void keptStateMayLackLostInputWhoseCopyWasUnderWay(long seed) {
        assertThatNoException().isThrownBy(new Rewinding(seed, null)::run);
    }

    /// The loss takes a frontier record, but not the event that it had let through.
    @Test
    void aWaitingSourceGoesOnAfterLosingTheFrontierOfItsLastOutput() {
        assertThatNoException().isThrownBy(new Rewinding(4_000_788, null)::run);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aJobGoesBackThoughAllInputBeforeItsPointsIsTrimmed(long seed) {
        assertThatNoException().as("seed %d", seed).isThrownBy(Rewinding.trimmed(seed)::run);
    }
}
