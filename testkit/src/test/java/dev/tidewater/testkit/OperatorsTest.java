package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.function;
import static dev.tidewater.testkit.Jobs.job;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.sendAt;
import static dev.tidewater.testkit.Jobs.tester;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.internal.graph.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The API's ready-made operators, at their boundaries in time.
class OperatorsTest {
    private static final Aggregate<String, String> CONCAT = Aggregate.reduce(TEXT, String::concat);

    @Test
    void slidingWindowsOverlap() {
        JobTester tester = tester(in -> in.window("w", Windows.sliding(ofMillis(10), ofMillis(4)), CONCAT)
                .map(OperatorsTest::show));
        sendAt(tester, 9, "a");
        sendAt(tester, 10, "b");
        finish(tester, "0-10:a@10", "4-14:ab@14", "8-18:ab@18");
    }

    @Test
    void aLateValueOpensItsWindowAgain() {
        JobTester tester = tester(in -> in.window("w", ownTimeWindows(), CONCAT).map(OperatorsTest::show));
        sendAt(tester, 5, "1");
        sendAt(tester, 11, "2");
        sendAt(tester, 12, "3");
        sendAt(tester, 20, "900");
        finish(tester, "0-10:12@12", "0-10:3@14", "900-910:900@32");
    }

    @Test
    void aRejectedResultDoesNotSwallowLaterValues() {
        JobTester windows =
                tester(in -> in.window("w", ownTimeWindows(), CONCAT).map(OperatorsTest::refuseOne));
        JobTester sessions = tester(in -> in.sessions("s", ofMillis(2), CONCAT).map(OperatorsTest::refuseOne));
        for (JobTester tester : List.of(windows, sessions)) {
            sendAt(tester, 0, "1");
            sendAt(tester, 50, "2");
            finish(tester, "2@52");
            assertThat(tester.rejects()).hasSize(1);
        }
    }

    @Test
    void aSessionEndsAfterAFullGap() {
        JobTester tester = tester(in -> in.sessions("s", ofMillis(10), CONCAT).map(OperatorsTest::show));
        sendAt(tester, 0, "a");
        sendAt(tester, 9, "b");
        sendAt(tester, 19, "c");
        finish(tester, "0-19:ab@19", "19-29:c@29");
    }

    @Test
    void orderingKeepsEveryValue() {
        JobTester tester = new JobTester(() -> job(flow -> {
            var ordered = flow.source("in", TEXT, TEXT).orderBy("o", Long::parseLong, ofMillis(10), TEXT);
            ordered.inOrder().sink("out", TEXT);
            ordered.late().sink("late", TEXT);
        }));
        List.of("25", "15", "015", "10", "9", "" + Long.MAX_VALUE, "" + Long.MIN_VALUE)
                .forEach(value -> sendAt(tester, 20, value));
        finish(tester, "10@20", "15@25", "015@25", "25@35");
        assertThat(seen(tester, "late")).containsExactly("9@20", Long.MAX_VALUE + "@20", Long.MIN_VALUE + "@20");
    }

    @Test
    void aJoinPairsWithinItsInterval() {
        JobTester tester = new JobTester(() -> job(flow -> flow.join(
                        "j",
                        TEXT,
                        flow.source("in", TEXT, TEXT).byKey(TEXT),
                        flow.source("other", TEXT, TEXT).by(value -> value.substring(0, 1), TEXT),
                        ofMillis(10))
                .map(pair -> pair.left() + pair.right())
                .sink("out", TEXT)));
        sendAt(tester, 0, "a");
        sendAt(tester, 1, "b");
        tester.advanceTo(9);
        tester.send("other", "x", "k1");
        tester.send("other", "x", "z1");
        tester.advanceTo(10);
        tester.send("other", "x", "k2");
        sendAt(tester, 19, "c");
        finish(tester, "ak1@9", "bk1@9", "bk2@10", "ck2@19");
    }

    @Test
    void eachEntryExpiresAfterItsLastPut() {
        MapState<String, String> map = new MapState<>("map", TEXT, TEXT);
        JobTester tester = tester(in -> in.process(
                "p",
                function(
                        (entry, context) -> {
                            context.emit(entry + "=" + context.get(map, entry));
                            context.put(map, entry, "" + context.timeMs());
                        },
                        map),
                map.expiresAfter(ofMillis(10))));
        sendAt(tester, 0, "a");
        sendAt(tester, 1, "b");
        sendAt(tester, 9, "a");
        sendAt(tester, 11, "b");
        sendAt(tester, 18, "a");
        finish(tester, "a=null@0", "b=null@1", "a=0@9", "b=null@11", "a=9@18");
    }

    @Test
    void removingExpiringStateLeavesNoTimersToPileUp() {
        ValueState<String> last = new ValueState<>("last", TEXT);
        JobTester tester = tester(in -> in.process(
                "p",
                function(
                        (value, context) -> {
                            context.remove(last);
                            context.put(last, value);
                            context.setTimer(500, -3);
                        },
                        last),
                last.expiresAfter(ofMillis(2))));
        for (int timeMs = 0; timeMs < 100; timeMs++) {
            sendAt(tester, timeMs, "v");
        }
        assertThat(tester.stateSize()).isEqualTo(5);
        finish(tester, "timer-3@500");
    }

    @Test
    void aGraceGivesEarlyPromptAndLateKeysOneClosingTime() {
        finish(earlyPromptAndLateKeys(), "10:1@22", "10:1@22", "10:1@22");
    }

    @Test
    void inputOfEarlierRulesReplaysWithItsOwnClosingTimes() {
        Rules.during(Rules.FOURTH, () -> {
            finish(earlyPromptAndLateKeys(), "10:1@19", "10:1@22", "10:1@23");
            return true;
        });
    }

    private static JobTester earlyPromptAndLateKeys() {
        JobTester tester = tester(in -> in.window("w", ownTimeWindows(), Aggregate.count())
                .map(window -> window.startMs() + ":" + window.value()));
        for (int sentMs : new int[] {7, 15, 21}) {
            tester.advanceTo(sentMs);
            tester.send("in", "key " + sentMs, "15");
        }
        return tester;
    }

    @Test
    void aWindowTooFarAheadClosesAfterItsSizeAndGrace() {
        JobTester tester = tester(in -> in.window("w", ownTimeWindows(), Aggregate.count())
                .map(window -> window.startMs() + ":" + window.value()));
        sendAt(tester, 7, "20");
        finish(tester, "20:1@19");
    }

    private static Windows<String> ownTimeWindows() {
        return Windows.tumbling(ofMillis(10)).byOwnTime(Long::parseLong, ofMillis(2));
    }

    private static String refuseOne(Windowed<String> window) {
        return window.value().equals("1") ? null : window.value();
    }

    private static String show(Windowed<String> window) {
        return window.startMs() + "-" + window.endMs() + ":" + window.value();
    }

    private static void finish(JobTester tester, String... expected) {
        tester.advanceTo(1_000);
        assertThat(seen(tester, "out")).containsExactly(expected);
        assertThat(tester.stateSize()).isZero();
    }
}
