package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SeedsTest {
    @Test
    void theFirstSeedsKeepEveryInvariant() {
        Seeds seeds = Seeds.run(0, 300, Math.min(4, Runtime.getRuntime().availableProcessors()), 5);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.tally().handoffs()).isGreaterThan(300);
        assertThat(seeds.tally().takeovers()).isGreaterThan(300);
        assertThat(seeds.tally().readersOvertaken()).isGreaterThan(30);
        assertThat(seeds.tally().totals()).isGreaterThan(300);
        assertThat(seeds.tally().overlapsOfTotals()).isGreaterThan(30);
    }

    /// The first puts a corrupt file under both of a bin's kept checkpoints. In the second, a bin whose events have
    /// passed its timers is damaged while it is being handed off. In the third, an input fails, and then an
    /// earlier one of its key is rejected, after which it would succeed. The others ended in a savepoint or
    /// a bridge that waited for ever.
    @ParameterizedTest
    @ValueSource(longs = {7674, 20012996, 505303, 6204627, 6212565, 6213178, 6212874})
    void aSeedThatFoundABugPasses(long seed) {
        assertThat(Seeds.run(seed, 1, 1, 1).failures()).isEmpty();
    }

    @Test
    void aBridgeDoesNotWaitAtAGapThatItHasPassed() {
        assertThat(Seeds.run(5000992, 1, 1, 1).failures()).isEmpty();
    }

    @Test
    void anEarlyRecordIsSavedWithKafkasOwnTimestamp() {
        assertThat(Seeds.run(5001130, 1, 1, 1).failures()).isEmpty();
    }

    @Test
    void aMoveKeepsItsNamedTimeThoughARebalanceWantsItsBinJustBefore() {
        assertThat(Seeds.run(543779, 1, 1, 1).failures()).isEmpty();
    }

    @Test
    void aTimedMoveDoesNotCutLateBehindOneThatWaitsForABridge() {
        assertThat(Seeds.run(524359, 1, 1, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aSeedFixesTheWholeRun(long seed) {
        assertThat(story(seed)).isEqualTo(story(seed)).contains("output");
    }

    private static String story(long seed) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        Simulation.Tally tally = new Simulation(Scenario.draw(seed), new PrintStream(text, false, UTF_8)).run();
        // The first line describes the scenario.
        return text.toString(UTF_8).split("\n", 2)[1] + tally;
    }
}
