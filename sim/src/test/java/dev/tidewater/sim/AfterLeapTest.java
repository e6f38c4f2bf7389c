package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.Windows;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// What follows a leap of all clocks.
class AfterLeapTest {
    private static final long LEAP_MS = Duration.ofDays(8).toMillis();

    private static final Duration MINUTE = Duration.ofMinutes(1);

    private static KeyedStream<String, String> source(Flow flow) {
        return flow.source("in", TEXT, TEXT);
    }

    @Test
    void aSessionFromALeapClosesAfterAnOfflineSavepoint() throws IOException {
        Shop.Reading sessions = flow -> source(flow)
                .sessions("visits", MINUTE, Aggregate.count())
                .map(session -> "session of " + session.value());
        assertThat(answersAround(0, sessions)).containsExactly("session of 1 1");
        assertThat(answersAround(LEAP_MS, sessions)).containsExactly("session of 1 1");
    }

    @Test
    void soDoesOneByOwnTime() throws IOException {
        assertThat(answersAround(
                        LEAP_MS,
                        flow -> source(flow)
                                .sessionsByOwnTime(
                                        "visits",
                                        _ -> Scheduler.EPOCH_MS,
                                        MINUTE,
                                        Duration.ofDays(9),
                                        Aggregate.count())
                                .results()
                                .map(_ -> "session")))
                .containsExactly("session 1");
    }

    @Test
    void soDoesARunningWindow() throws IOException {
        assertThat(answersAround(
                        LEAP_MS,
                        flow -> source(flow)
                                .runningWindow("visits", Windows.tumbling(MINUTE), MINUTE, Aggregate.count())
                                .results()
                                .map(window -> "window of " + window.value())))
                .containsExactly("window of 1 1");
    }

    @Test
    void aValueFromALeapExpires() throws IOException {
        assertThat(answersAround(
                        LEAP_MS,
                        flow -> source(flow)
                                .aggregate("seen", Aggregate.count(), MINUTE)
                                .map(count -> "seen " + count),
                        "a"))
                .containsExactly("seen 1 1", "seen 1 2");
    }

    @Test
    void anIdFromALeapIsForgotten() throws IOException {
        assertThat(answersAround(LEAP_MS, flow -> source(flow).dropRepeats("once", value -> value, TEXT, MINUTE), "a"))
                .containsExactly("a 1", "a 2");
    }

    @Test
    void aWindowThatOutlastsALeapDoesNotCloseEarly() throws IOException {
        long sizeMs = 10 * LEAP_MS;
        long leftMs = sizeMs - Scheduler.EPOCH_MS % sizeMs;
        assertThat(answersAround(
                        leftMs - MINUTE.toMillis(),
                        flow -> source(flow)
                                .window("visits", Windows.tumbling(Duration.ofMillis(sizeMs)), Aggregate.count())
                                .map(_ -> "window")))
                .isEmpty();
    }

    @Test
    void valuesFromBeforeALeapAndFromWithinItStayInOrder() throws IOException {
        Shop.Reading ordering = flow -> source(flow)
                .orderBy("sort", Long::parseLong, Duration.ofMinutes(2), TEXT)
                .inOrder();
        try (Shop shop = new Shop(1, ordering)) {
            String before = Long.toString(shop.scheduler.wallMs());
            shop.send(shop.kafka(), "in", before);
            shop.pass(1);
            shop.scheduler.stepWallClocks(MINUTE.toMillis());
            shop.pass(1);
            String within = Long.toString(shop.scheduler.wallMs() - 30_000);
            shop.send(shop.kafka(), "in", within);
            shop.pass(2);
            shop.scheduler.stepWallClocks(-MINUTE.toMillis());
            shop.pass(2);

            shop.restore(shop.offline.save(() -> {}).orElseThrow(), shop.kafka(), Allowances.NONE);
            shop.pass(150);

            assertThat(Shop.read(shop.kafka(), "out")).containsExactly(before + " 1", within + " 2");
        }
    }

    /// One record comes in the leap, and any others two minutes after the restore.
    private static List<String> answersAround(long leapMs, Shop.Reading reading, String... later) throws IOException {
        try (Shop shop = new Shop(1, reading)) {
            shop.scheduler.stepWallClocks(leapMs);
            shop.pass(2);
            shop.send(shop.kafka(), "in", "a");
            shop.pass(2);
            shop.scheduler.stepWallClocks(-leapMs);
            shop.pass(5);

            shop.restore(shop.offline.save(() -> {}).orElseThrow(), shop.kafka(), Allowances.NONE);
            shop.pass(120);
            List.of(later).forEach(value -> shop.send(shop.kafka(), "in", value));
            shop.pass(2);

            return Shop.read(shop.kafka(), "out");
        }
    }

    @Test
    void goingBackToBeforeAMendedLeapDoesNotRepeatIt() {
        try (ClockScene scene = new ClockScene(Partitioning.JAVA)) {
            scene.pass(5);
            scene.sendFor(10);
            long end = scene.source.end();
            scene.sendFor(5);
            Map<LaneId, Long> firstAhead = new HashMap<>();
            for (LaneId lane : List.of(new LaneId(0, 0), new LaneId(0, 1))) {
                firstAhead.put(lane, scene.world.input(lane).end());
            }
            scene.world.scheduler().stepWallClocks(LEAP_MS);
            scene.sendFor(2);
            scene.world.scheduler().stepWallClocks(-LEAP_MS);
            scene.sendFor(5);
            scene.pass(10);
            var mended = scene.leader().setTimeBack(scene.trueMs(), firstAhead, Set.of());
            scene.sendFor(30);
            assertThat(mended).isCompleted();
            assertThat(scene.problems()).isEmpty();

            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            var accepted = scene.leader().acceptLosses(Recovery.GO_BACK);
            scene.pass(20);
            scene.sendFor(20);

            assertThat(accepted).isCompleted();
            assertThat(scene.problems())
                    .as("the problems after going back")
                    .noneMatch(problem -> problem.contains("set-time-back"));
            assertThat(scene.worstErrorMs(scene.sentMs.size() - 200)).isZero();
        }
    }

    @Test
    void aFenceIsKeptAliveThroughALeap() {
        assertThat(repeatsOfAFence(0)).isPositive();
        assertThat(repeatsOfAFence(LEAP_MS))
                .as("the fence's repeats after the leap")
                .isPositive();
    }

    /// The brokers forget a fence after 9 s, and the evicted writer may stay connected for 70 s.
    private static long repeatsOfAFence(long leapMs) {
        try (Scene scene = new Scene(Setup.standard(2, 1))) {
            scene.pass(10);
            scene.cluster.workers().getFirst().kill();
            scene.pass(15);
            FenceMemory forgetful = new FenceMemory(9_000, 10_000);
            scene.world.brokers().setMemory(forgetful, forgetful);
            scene.world.scheduler().stepWallClocks(leapMs);
            scene.pass(15);
            long markers = scene.sink.end();
            scene.pass(20);
            return scene.sink.end() - markers;
        }
    }

    private record Reminder() implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.setTimer(context.timeMs() + MINUTE.toMillis(), 0);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit("reminder");
        }
    }

    @Test
    @KnownBug(id = "B-14", failsWith = "the timers that have fired")
    void aFunctionsOwnTimerFromALeapFiresAfterAnOfflineSavepoint() throws IOException {
        Shop.Reading reminding = flow -> source(flow).process("remind", new Reminder());
        assertThat(answersAround(0, reminding)).containsExactly("reminder 1");
        assertThat(answersAround(LEAP_MS, reminding))
                .as("the timers that have fired")
                .containsExactly("reminder 1");
    }
}
