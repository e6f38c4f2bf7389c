package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.sim.ResizeLossScene.Part;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.world.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Kafka loses records around a resize's takeover. `-Dresize.losses=N` draws more accidents, from the seed
/// `-Dresize.first=N` on.
@Tag("slow")
class ResizeLossTest {
    /// Few bins have a checkpoint from after the takeover when a test's loss comes.
    private static final int SELDOM_MS = 30_000;

    /// The steps of a resize, in order.
    enum Moment {
        BEFORE,
        FOLLOWING,
        PAUSED,
        DECIDED,
        TAKEN_OVER,
        SEALED,
        LATER;

        List<Moment> through(Moment last) {
            return List.copyOf(EnumSet.range(this, last));
        }
    }

    /// Some partitions go back to where they ended at one moment, and do so soon after another.
    ///
    /// @param factor by which the resize multiplies the lanes
    record Accident(int factor, Part part, Moment backup, Moment loss) {
        /// Returns whether any record was lost.
        boolean strike(ResizeLossScene scene, Map<Partition, Long> before) {
            Map<Partition, Long> ends = before;
            scene.passMs(1_000);
            scene.beginResize(factor);
            for (Moment moment : Moment.FOLLOWING.through(loss)) {
                reach(scene, moment);
                ends = moment == backup ? scene.backUp() : ends;
            }
            scene.passMs(scene.dice.scale(backup == loss ? 300 : 1, 1_500));
            if (scene.dice.chance(0.25)) {
                scene.stopProducers();
            }
            return scene.lose(part, ends);
        }

        private static void reach(ResizeLossScene scene, Moment moment) {
            switch (moment) {
                case BEFORE -> {}
                case FOLLOWING -> scene.awaitStep(run -> run.state() == ResizeRun.State.FOLLOWING);
                case PAUSED ->
                    scene.awaitStep(run -> run.pause() != null && !run.pause().isRehearsal());
                case DECIDED -> scene.awaitStep(run -> run.state() == ResizeRun.State.DECIDED);
                case TAKEN_OVER -> scene.awaitTakeover();
                case SEALED -> scene.passMs(5_000);
                case LATER -> scene.passMs(scene.dice.scale(1_000, 15_000));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ANNEX", "EXCHANGE", "LEDGER"})
    void whatTheNewLayoutHasDerivedIsMadeAgainBeforeItsFirstPoint(Part part) {
        try (ResizeLossScene scene = struck(new Accident(2, part, Moment.PAUSED, Moment.TAKEN_OVER))) {
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            assertThat(scene.outcome().pointMs()).isEqualTo(Outcome.JOBS_START);
            scene.demandRight();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, ALL", "3, ALL", "2, SOURCE"})
    void aJobGoesBackToCheckpointsFromBeforeItsTakeover(int factor, Part part) {
        try (ResizeLossScene scene = struck(new Accident(factor, part, Moment.SEALED, Moment.LATER))) {
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            scene.demandRight();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, ALL", "3, ALL", "2, SOURCE", "2, COPIES"})
    void stateIsKeptWhenKafkaGoesBackPastTheTakeover(int factor, Part part) {
        try (ResizeLossScene scene = struck(new Accident(factor, part, Moment.BEFORE, Moment.SEALED))) {
            scene.keepAtAnyCost();

            assertThat(scene.outcome().givenUp()).noneMatch(lane -> lane.topic().matches("in|.*\\.lanes\\..*"));
            scene.demandRight();
        }
    }

    @Test
    void stateIsKeptWhenKafkaGoesBackPastTwoTakeovers() {
        try (ResizeLossScene scene = new ResizeLossScene(1, SELDOM_MS)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.resize(2);
            assertThat(new Accident(2, Part.ALL, Moment.BEFORE, Moment.SEALED).strike(scene, backup))
                    .isTrue();

            scene.keepAtAnyCost();

            scene.demandRight();
        }
    }

    @Test
    void aFormerLayoutsOutputIsGivenUpOnlyByName() {
        try (ResizeLossScene scene = struck(new Accident(2, Part.SOURCE, Moment.BEFORE, Moment.TAKEN_OVER))) {
            assertThat(scene.accept(scene.keepState().givingUp("counting.exchange.digits.2")))
                    .hasValueSatisfying(why -> assertThat(why).contains("counted,counting.rejects,regrouped got"));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "ALL"})
    void aLossBeforeTheTakeoverLeavesTheJobItsLayoutAndItsPoints(Part part) {
        try (ResizeLossScene scene = struck(new Accident(2, part, Moment.BEFORE, Moment.FOLLOWING))) {
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            scene.demandRight();
            assertThat(scene.hasTakenOver()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, SOURCE, BEFORE, TAKEN_OVER",
        "3, ALL, BEFORE, SEALED",
        "2, COPIES, FOLLOWING, SEALED",
        "2, SINK, PAUSED, TAKEN_OVER"
    })
    void aJobGoesBackPastItsTakeover(int factor, Part part, Moment backup, Moment loss) {
        try (ResizeLossScene scene = struck(new Accident(factor, part, backup, loss))) {
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            assertThat(scene.hasTakenOver()).isFalse();
            assertThat(scene.outcome().formerSizes()).isNotNull();
            scene.demandRight();
        }
    }

    @Test
    void aJobGoesBackPastTwoTakeoversAndIsResizedAgain() {
        try (ResizeLossScene scene = new ResizeLossScene(1, SELDOM_MS)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.resize(2);
            assertThat(new Accident(1, Part.ALL, Moment.BEFORE, Moment.SEALED).strike(scene, backup))
                    .isTrue();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.resize(2);

            assertThat(scene.job().recorded().spec().incarnation()).isEqualTo(4);
            scene.demandRight();
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {Logbook.Begun.class, Logbook.Leaving.class, Logbook.Undone.class})
    void goingBackOutlastsItsLeader(Class<?> step) {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            Cluster former = scene.job();
            assertThat(new Accident(1, Part.SOURCE, Moment.BEFORE, Moment.TAKEN_OVER).strike(scene, scene.backUp()))
                    .isTrue();
            Cluster successor = scene.job();
            List<Logbook.Entry> written = new ArrayList<>();
            for (Cluster layout : List.of(former, successor)) {
                layout.world().logbook().observe(entry -> {
                    if (step.isInstance(entry) && written.add(entry) && written.size() == 1) {
                        successor.coordinators().forEach(Node::kill);
                    }
                });
            }
            successor.leaders().getFirst().run(leader -> {
                var _ = leader.acceptLosses(Recovery.GO_BACK);
            });
            scene.await(() -> !written.isEmpty());
            successor.coordinators().forEach(Node::start);

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.demandRight();
        }
    }

    @ParameterizedTest
    @CsvSource({"ALL, false", "SOURCE, true", "BRIDGED, true"})
    void aJobThatHasAcceptedALossIsResized(Part part, boolean keepsState) {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.passMs(20_000);
            assertThat(scene.lose(part, backup)).isTrue();
            assertThat(scene.accept(keepsState ? scene.keepState() : Recovery.GO_BACK))
                    .isEmpty();

            scene.resize(2);
            scene.demandRight();
        }
    }

    @Test
    void copiesFromBeforeALossThatArriveAfterAResizeHaveNoEffect() {
        try (ResizeLossScene scene = new ResizeLossScene(3, 1_000)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.passMs(3_000);
            scene.stopProducers();
            List<Runnable> lateCopies = scene.copiesSince(backup);
            assertThat(scene.lose(Part.ALL, backup)).isTrue();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.resize(1);

            assertThat(lateCopies).isNotEmpty();
            lateCopies.forEach(Runnable::run);
            scene.demandRight();
        }
    }

    @Test
    void aResizeDoesNotWaitOutALongCheckpointInterval() {
        try (ResizeLossScene scene = new ResizeLossScene(1, 300_000)) {
            scene.resize(2);

            assertThat(scene.hasTakenOver()).isTrue();
        }
    }

    private static ResizeLossScene struck(Accident accident) {
        ResizeLossScene scene = new ResizeLossScene(1, SELDOM_MS);
        assertThat(accident.strike(scene, scene.backUp())).isTrue();
        return scene;
    }

    static LongStream seeds() {
        long first = Long.getLong("resize.first", 0);
        return LongStream.range(first, first + Long.getLong("resize.losses", Part.values().length));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theJobGoesOnAfterAnyLoss(long seed) {
        Dice dice = new Dice(seed).split().split();
        Part part = List.of(Part.values()).get((int) (seed % Part.values().length));
        Moment backup = dice.pick(Moment.BEFORE.through(Moment.SEALED));
        Moment earliest = part == Part.ANNEX ? Moment.TAKEN_OVER : Moment.FOLLOWING;
        Moment loss = dice.pick(Collections.max(List.of(backup, earliest)).through(Moment.LATER));
        int earlierFactor = dice.chance(0.25) ? dice.between(1, 2) : 0;
        int factor = dice.between(part == Part.ANNEX ? 2 : 1, earlierFactor > 1 ? 2 : 3);
        Accident accident = new Accident(factor, part, backup, loss);
        try (ResizeLossScene scene = new ResizeLossScene(seed, dice.oneOf(1_000, 5_000, SELDOM_MS))) {
            Map<Partition, Long> before = scene.backUp();
            if (earlierFactor > 0) {
                scene.resize(earlierFactor);
                scene.passMs(dice.scale(1_000, 8_000));
                before = dice.chance(0.5) ? before : scene.backUp();
            }
            if (!accident.strike(scene, before)) {
                return;
            }
            goOn(scene, dice.chance(0.5));
            if (dice.chance(0.3)) {
                scene.passMs(dice.scale(1_000, 15_000));
                Map<Partition, Long> again = scene.backUp();
                scene.passMs(dice.scale(300, 5_000));
                if (scene.lose(dice.pick(List.of(Part.values())), again)) {
                    goOn(scene, dice.chance(0.5));
                }
            }
            scene.demandRight();
        }
    }

    private static void goOn(ResizeLossScene scene, boolean keepsState) {
        if (keepsState) {
            scene.keepAtAnyCost();
            return;
        }
        scene.accept(Recovery.GO_BACK).ifPresent(why -> {
            assertThat(scene.hasKeptState()).as(why).isTrue();
            assertThat(why).endsWith("add --keep-state to go on with the state as it is");
            scene.keepAtAnyCost();
        });
    }
}
