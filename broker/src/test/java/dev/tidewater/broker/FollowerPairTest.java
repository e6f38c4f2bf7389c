package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class FollowerPairTest {
    private static final int SECOND = 50;

    private final FollowerPair pair = new FollowerPair(4, 7);

    @Test
    void aFollowerThatTrailsHalfOfTheTimeIsSlowWithinASecond() {
        run(SECOND, _ -> false, round -> round % 2 == 0);
        assertThat(pair.slow()).hasValue(7);
    }

    @Test
    void aPauseOfAThirdOfASecondIsNotEnough() {
        run(SECOND / 3, _ -> true, _ -> false);
        assertThat(pair.slow()).isEmpty();
    }

    @Test
    void followersThatTrailByTurnsAreAlike() {
        Random random = new Random(1);
        for (int round = 0; round < 3_600 * SECOND; round++) {
            pair.onRound(random.nextInt(10) < 7, random.nextInt(10) < 7);
            assertThat(pair.slow()).isEmpty();
        }
    }

    @Test
    void itIsWaitedForAgainAboutFiveSecondsAfterItIsWell() {
        run(SECOND, _ -> true, _ -> false);
        run(60 * SECOND, round -> round % 4 == 0, _ -> false);
        run(4 * SECOND, _ -> false, _ -> false);
        assertThat(pair.slow()).hasValue(4);
        run(2 * SECOND, _ -> false, _ -> false);
        assertThat(pair.slow()).isEmpty();
    }

    @Test
    void orAsSoonAsTheOtherIsSlow() {
        run(SECOND, _ -> true, _ -> false);
        run(SECOND, _ -> false, _ -> true);
        assertThat(pair.slow()).hasValue(7);
    }

    private void run(int rounds, IntPredicate firstTrails, IntPredicate secondTrails) {
        for (int round = 0; round < rounds; round++) {
            pair.onRound(firstTrails.test(round), secondTrails.test(round));
        }
    }
}
