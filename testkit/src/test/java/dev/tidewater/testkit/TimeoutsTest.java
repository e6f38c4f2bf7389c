package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.State;
import dev.tidewater.api.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
    private final JobTester tester = new JobTester(() -> job(Timeouts.STATE));

    private static Job job(State... states) {
        return Jobs.pipe(in -> in.process("p", Jobs.function(TimeoutsTest::obey, states)));
    }

    private static void obey(String command, Context<String, String> context) {
        String[] words = command.split(" ", -1);
        long tag = Long.parseLong(words[1]);
        switch (words[0]) {
            case "set" -> context.setTimeout(Long.parseLong(words[2]), tag);
            case "timer" -> context.setTimer(Long.parseLong(words[2]), tag);
            case "cancel" -> context.cancelTimeout(tag);
            default -> context.emit("due" + context.timeoutMs(tag).orElse(0));
        }
    }

    @Test
    void onlyTheLastSettingOfEachTagFires() {
        Random random = new Random(1);
        long[] dueMs = new long[4];
        List<String> expected = new ArrayList<>();
        for (long nowMs = 1; nowMs < 3_100; nowMs++) {
            tester.advanceTo(nowMs);
            for (int tag = 0; tag < dueMs.length; tag++) {
                if (dueMs[tag] == nowMs) {
                    expected.add("timer" + tag + "@" + nowMs);
                    dueMs[tag] = 0;
                }
            }
            while (nowMs < 3_000 && random.nextInt(3) == 0) {
                int tag = random.nextInt(dueMs.length);
                tester.send("in", "k", "ask " + tag);
                expected.add("due" + dueMs[tag] + "@" + nowMs);
                dueMs[tag] = random.nextInt(4) == 0 ? 0 : nowMs + random.nextInt(1, 20);
                tester.send("in", "k", dueMs[tag] == 0 ? "cancel " + tag : "set " + tag + " " + dueMs[tag]);
            }
        }
        assertThat(Jobs.seen(tester, "out")).isEqualTo(expected);
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void oneThatIsPutOffDoesNotPileUp() {
        for (long nowMs = 0; nowMs < 600; nowMs++) {
            Jobs.sendAt(tester, nowMs, "cancel 0");
            Jobs.sendAt(tester, nowMs, "set 0 " + (nowMs + 300));
        }
        assertThat(tester.stateSize()).isEqualTo(2);
    }

    @Test
    void plainTimersAreApart() {
        List.of("timer 1 10", "set 1 10", "cancel 1", "set 7 10").forEach(command -> tester.send("in", "k", command));
        tester.advanceTo(10);
        assertThat(Jobs.seen(tester, "out")).containsExactly("timer7@10", "timer1@10");
    }

    @Test
    void mistakesAreExplained() {
        Jobs.sendAt(tester, 5, "set -1 10");
        Jobs.sendAt(tester, 5, "set 0 10");
        Jobs.sendAt(tester, 5, "set 0 5");
        assertThat(tester.rejects().toString()).contains("must be from 0", "is not later than 5");

        JobTester undeclared = new JobTester(TimeoutsTest::job);
        undeclared.send("in", "k", "set 0 10");
        assertThat(undeclared.rejects()).singleElement().asString().contains("Timeouts.STATE");
        assertThatThrownBy(() -> undeclared.upgrade(() -> job(Timeouts.STATE)))
                .hasMessageContaining("may have any tag");
    }
}
