package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.sim.ResizeLossScene.Part;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Kafka loses records around a resize's takeover.
@Tag("slow")
class ResizeLossTest {
    /// The times of a resize, in order.
    enum Moment {
        BEFORE,
        FOLLOWING,
        PAUSED,
        DECIDED,
        TAKEN_OVER,
        SEALED,
        LATER
    }

    /// Some partitions go back to where they ended at one moment, and do so at another.
    ///
    /// @param earlier the factor of the lanes in a resize that comes first, or 0
    record Accident(int earlier, int factor, Part part, Moment backup, Moment loss, boolean keeps, int checkpointMs) {
        static Accident of(long seed) {
            var dice = new dev.tidewater.sim.world.Dice(seed).split().split();
            Part part = Part.values()[(int) (seed % Part.values().length)];
            int backup = dice.below(Moment.values().length - 1);
            int loss = dice.between(Math.max(backup, 1), Moment.values().length - 1);
            int earlier = dice.chance(0.25) ? dice.between(1, 2) : 0;
            return new Accident(
                    earlier,
                    earlier > 1 ? dice.between(1, 2) : dice.between(part == Part.ANNEX ? 2 : 1, 3),
                    part,
                    Moment.values()[backup],
                    Moment.values()[loss],
                    dice.chance(0.5),
                    dice.oneOf(1_000, 5_000, 30_000));
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("resize.losses", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theJobGoesOnAfterAnyLoss(long seed) {
        run(seed, Accident.of(seed));
    }

    static String run(long seed, Accident accident) {
        try (ResizeLossScene scene = new ResizeLossScene(seed, accident.checkpointMs())) {
            if (!strike(scene, accident)) {
                return "nothing lost";
            }
            Optional<String> refusal = accident.keeps() ? Optional.empty() : scene.accept(Recovery.GO_BACK);
            refusal.ifPresent(why -> assertThat(why).endsWith("add --keep-state to go on with the state as it is"));
            if (accident.keeps() || refusal.isPresent()) {
                scene.keepAtAnyCost();
            }
            scene.demandRight();
            return (scene.hasTakenOver() ? "new " : "old ") + (refusal.isPresent() ? "REFUSED " : "") + "point=" + scene.outcome().pointMs() + " givenUp=" + scene.outcome().givenUp() + " unrepl=" + scene.outcome().unreplaced().size() + " gaps=" + scene.outcome().gaps().size();
        }
    }

    private static boolean strike(ResizeLossScene scene, Accident accident) {
        Map<Partition, Long> backup = scene.backUp();
        if (accident.earlier() > 0) {
            scene.resize(accident.earlier());
            scene.passMs(scene.dice.scale(1_000, 8_000));
            backup = scene.dice.chance(0.5) ? backup : scene.backUp();
        }
        scene.passMs(1_000);
        scene.beginResize(accident.factor());
        for (Moment moment : List.of(Moment.values()).subList(1, accident.loss().ordinal() + 1)) {
            switch (moment) {
                case BEFORE -> {}
                case FOLLOWING -> scene.awaitStep(run -> run.state() == ResizeRun.State.FOLLOWING);
                case PAUSED -> scene.awaitStep(run -> run.pause() != null && !run.pause().isRehearsal());
                case DECIDED -> scene.awaitStep(run -> run.state() == ResizeRun.State.DECIDED);
                case TAKEN_OVER -> scene.awaitTakeover();
                case SEALED -> scene.passMs(5_000);
                case LATER -> scene.passMs(scene.dice.scale(1_000, 15_000));
            }
            backup = moment == accident.backup() ? scene.backUp() : backup;
        }
        scene.passMs(scene.dice.scale(accident.backup() == accident.loss() ? 300 : 1, 1_500));
        if (scene.dice.chance(0.25)) {
            scene.stopProducers();
        }
        return scene.lose(accident.part(), backup);
    }
}
