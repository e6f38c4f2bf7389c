package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.pipe;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.sendAt;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// A value's id is its first letter.
class DropRepeatsTest {
    private final JobTester tester = new JobTester(() -> within(10));

    @Test
    void anIdPassesOnceInEachIntervalAndKey() {
        sendAt(tester, 0, "a1");
        sendAt(tester, 0, "a2");
        tester.send("in", "other", "a3");
        sendAt(tester, 5, "b1");
        sendAt(tester, 9, "a4");
        sendAt(tester, 10, "a5");
        sendAt(tester, 14, "b2");
        sendAt(tester, 19, "a6");
        assertThat(seen(tester, "out")).containsExactly("a1@0", "a3@0", "b1@5", "a5@10");
    }

    @Test
    void stateFollowsTheIdsOfOneInterval() {
        for (int timeMs = 0; timeMs < 200; timeMs++) {
            sendAt(tester, timeMs, Character.toString('A' + timeMs));
            sendAt(tester, timeMs, Character.toString('A' + timeMs));
        }
        assertThat(seen(tester, "out")).hasSize(200);
        assertThat(tester.stateSize()).isEqualTo(10 * 3 + 1);
        tester.advance(ofMillis(10));
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aValueThatIsRejectedDoesNotUseUpItsId() {
        sendAt(tester, 0, "");
        sendAt(tester, 1, "a!");
        sendAt(tester, 2, "a1");
        assertThat(seen(tester, "out")).containsExactly("a1@2");
        assertThat(tester.rejects()).hasSize(2);
    }

    @Test
    void anUpgradesIntervalHoldsForRememberedIds() {
        assertThat(passedAfterAnUpgradeTo(20)).containsExactly(0L, 20L);
        assertThat(passedAfterAnUpgradeTo(4)).containsExactly(0L, 4L, 8L, 12L, 16L, 20L);
    }

    /// The times at which an id passes that comes every millisecond.
    private static List<Long> passedAfterAnUpgradeTo(long withinMs) {
        List<Long> passedMs = new ArrayList<>();
        Reference run = new Reference(
                Flow.graphOf(within(10), Map.of()), 1, (_, _) -> 0, output -> passedMs.add(output.timeMs()));
        Lane lane = new Lane(0, 0);
        run.source(lane).upgrade(1, 2, Flow.graphOf(within(withinMs), Map.of()));
        for (long timeMs = 0; timeMs <= 20; timeMs++) {
            run.accept(lane, Input.event(timeMs, timeMs, "k".getBytes(UTF_8), "a".getBytes(UTF_8)));
        }
        return passedMs;
    }

    private static Job within(long ms) {
        return pipe(in -> in.dropRepeats("once", value -> value.substring(0, 1), TEXT, ofMillis(ms))
                .map(value -> value.endsWith("!") ? null : value));
    }
}
