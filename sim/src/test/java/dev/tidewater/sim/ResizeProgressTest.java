package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Resizes beside old nodes, wrong clocks and slow lanes.
class ResizeProgressTest {
    private static final Sizes SIZES = new Sizes(2, 8, 1, 2);

    private static Resizer begin(ClockScene scene, List<String> taken) {
        Resizer resizer = new Resizer(scene.cluster, _ -> {});
        scene.cluster.leaders().getFirst().run(leader -> {
            var _ = leader.resizes().begin(SIZES, taken);
        });
        return resizer;
    }

    private static Cluster finish(ClockScene scene, Resizer resizer, int seconds) {
        for (int second = 0; second < seconds && resizer.result().isEmpty(); second++) {
            Archivist.doChores(scene.cluster);
            scene.sendFor(1);
        }
        assertThat(resizer.result())
                .as(() -> scene.leader().resizes().view().toString())
                .isPresent();
        scene.sendFor(25);
        scene.killAll();
        scene.cluster = resizer.result().orElseThrow();
        scene.pass(15);
        assertThat(scene.answered()).isEqualTo(scene.sent());
        assertThat(scene.eventsInAllWindows()).isEqualTo(scene.sent().size());
        return scene.cluster;
    }

    @Test
    void theFormatAndTheRulesRiseOnlyAfterTheTakeover() {
        try (ClockScene scene = new ClockScene(
                Partitioning.JAVA, Formats.FIFTH, Setup.standard(2, 1).withRealState())) {
            while (scene.cluster.leader() == null || !scene.leader().status().running()) {
                scene.world.scheduler().runFor(50 * Scheduler.MS);
            }
            Resizer resizer = begin(scene, List.of());
            scene.sendFor(15);
            assertThat(scene.leader().round().format()).isEqualTo(Formats.OLDEST_PEER);
            assertThat(scene.leader().status().upgrades().versions()).isEmpty();

            finish(scene, resizer, 60);
            assertThat(scene.leader().round().format()).isEqualTo(Formats.NEWEST);
            assertThat(scene.leader().status().upgrades().versions()).hasSize(1);
        }
    }

    @Test
    void aNumberIsSkippedIfATopicHasItAlready() {
        try (ClockScene scene = running()) {
            Cluster resized = finish(scene, begin(scene, List.of("job.exchange.all.2")), 60);
            assertThat(resized.recorded().stage(1).topic()).isEqualTo("job.exchange.all.3");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-4_000, -2_000, 2_000, 4_000})
    void itTakesOverWhileABrokersClockIsOff(long aheadMs) {
        try (ClockScene scene = running()) {
            scene.source.setClock(trueMs -> trueMs + aheadMs);
            finish(scene, begin(scene, List.of()), 180);
        }
    }

    @Test
    void outputGoesOnIfTheStoreIsAwayAtTheTakeoverAndTheStatusSaysWhy() {
        try (ClockScene scene = running()) {
            Resizer resizer = begin(scene, List.of());
            for (Pause pause = null;
                    pause == null || pause.isRehearsal();
                    pause = scene.leader().resizes().view().pause()) {
                assertThat(scene.sentMs).hasSizeLessThan(1_000);
                Archivist.doChores(scene.cluster);
                scene.sendFor(1);
            }
            Runnable mend = scene.world.network().cut((_, to) -> to.equals(scene.world.store()));
            scene.sendFor(70);

            assertThat(scene.answered().size()).isGreaterThan(scene.sentMs.size() - 10);
            assertThat(scene.problems())
                    .anyMatch(problem -> problem.matches("the resize .* the store did not answer .*"));
            mend.run();
            finish(scene, resizer, 120);
        }
    }

    @Test
    void aScheduledPlanIsNotDroppedInSilence() {
        try (ClockScene scene = running()) {
            var _ = begin(scene, List.of());
            for (String worker : List.of("w1", "w2")) {
                var _ = scene.leader().move(0, BinSet.of(0), worker, 0, Start.at(scene.trueMs() + 86_400_000));
                scene.pass(1);
                if (!scene.leader().moves().isEmpty()) {
                    break;
                }
            }
            for (int second = 0; second < 30; second++) {
                Archivist.doChores(scene.cluster);
                scene.sendFor(1);
            }

            assertThat(scene.leader().resizes().view().reason()).contains("is scheduled");
            assertThatThrownBy(() -> scene.leader().resizes().begin(SIZES)).hasMessageContaining("is scheduled");
        }
    }

    private static ClockScene running() {
        ClockScene scene = new ClockScene(
                Partitioning.JAVA, Formats.NEWEST, Setup.standard(2, 1).withRealState());
        scene.pass(5);
        scene.sendFor(3);
        return scene;
    }
}
