package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.Allowances;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Open bugs that follow a leap of all clocks.
class OpenClockBugsTest {
    private static final long LEAP_MS = Duration.ofDays(8).toMillis();

    @Test
    @KnownBug(id = "B-14", failsWith = "the sessions that have closed")
    void aSessionFromALeapClosesAfterAnOfflineSavepoint() throws IOException {
        assertThat(sessionsAfterRestore(0)).containsExactly("session of 1 1");
        assertThat(sessionsAfterRestore(LEAP_MS))
                .as("the sessions that have closed")
                .containsExactly("session of 1 1");
    }

    private static List<String> sessionsAfterRestore(long leapMs) throws IOException {
        try (Shop shop = new Shop(
                1,
                flow -> flow.source("in", TEXT, TEXT)
                        .sessions("visits", Duration.ofMinutes(1), Aggregate.count())
                        .map(session -> "session of " + session.value()))) {
            shop.scheduler.stepWallClocks(leapMs);
            shop.pass(2);
            shop.send(shop.kafka(), "in", "a");
            shop.pass(2);
            shop.scheduler.stepWallClocks(-leapMs);
            shop.pass(5);
            shop.restore(shop.offline.save(() -> {}).orElseThrow(), shop.kafka(), Allowances.NONE);
            shop.pass(120);
            return Shop.read(shop.kafka(), "out");
        }
    }

    @Test
    @KnownBug(id = "engine-5", failsWith = "the problems after going back")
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
        }
    }

    @Test
    @KnownBug(id = "clocks-7", failsWith = "the fence's repeats after the leap")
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
}
