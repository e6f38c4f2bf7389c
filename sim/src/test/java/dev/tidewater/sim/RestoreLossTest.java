package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Kafka goes back to before a restored job's first restore point.
@Tag("slow")
class RestoreLossTest {
    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "BRIDGED", "ALL"})
    void theJobGoesBackToItsFirstState(ResizeLossScene.Part part) throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            Map<Partition, Long> backup = scene.replace();
            scene.passMs(8_000);
            assertThat(scene.lose(part, backup)).isTrue();

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            assertThat(scene.outcome().pointMs()).isEqualTo(Outcome.JOBS_START);
            scene.demandRight();
        }
    }

    /// That state's files are in the former layout's store. The first loss takes the restore point that names them too.
    @Test
    void soItDoesAfterAResize() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            Map<Partition, Long> backup = scene.replace();
            scene.passMs(3_000);
            assertThat(scene.lose(ResizeLossScene.Part.SOURCE, backup)).isTrue();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.passMs(5_000);
            scene.resize(2);
            scene.passMs(3_000);
            assertThat(scene.lose(ResizeLossScene.Part.SOURCE, backup)).isTrue();

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            assertThat(scene.outcome().pointMs()).isEqualTo(Outcome.JOBS_START);
            scene.demandRight();
        }
    }

    @Test
    void theReplacedJobGoesBackPastItsSavepoint() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            Cluster replaced = scene.job();
            loseSavedInput(scene);
            scene.undoRestore(replaced);

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.demandRight();
            assertThat(requireNonNull(replaced.leader()).outputCounts())
                    .filteredOn(count -> count.incarnation() > 1)
                    .isNotEmpty()
                    .allMatch(count -> count.count() == 0);
        }
    }

    /// The restore has deleted the replaced job's own topics, and this loss does not bring them back.
    @Test
    @KnownBug(id = "witness-5", failsWith = "no restore point from before the loss")
    void theJobGoesBackPastItsSavepointIfOnlyASourceHas() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.replace();
            scene.passMs(8_000);
            assertThat(scene.lose(ResizeLossScene.Part.SOURCE, backup)).isTrue();

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.demandRight();
        }
    }

    @Test
    void addedPartitionsDoNotLeadToAFirstStateThatHoldsLostInput() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            loseSavedInput(scene);
            scene.addPartitions();
            scene.passMs(3_000);

            assertThat(scene.accept(Recovery.GO_BACK))
                    .hasValueSatisfying(why -> assertThat(why).contains("no restore point"));
        }
    }

    @Test
    void aGrownSourceHasAWayOnWithoutAnyPoint() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            loseSavedInput(scene);
            scene.addPartitions();
            scene.passMs(3_000);
            scene.keepAtAnyCost();
            scene.replace();
            scene.demandRight();
        }
    }

    /// The second hole comes before the restored job has read the sink.
    @Test
    void theJobPassesTheHolesThatWereAcceptedBeforeItsSavepointAndReportsOthers() throws IOException {
        Partition sink = new Partition("counted", 0);
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            scene.job().world().brokers().partition(sink).loseBetween(5, 6);
            scene.await(() -> scene.problems().contains("counted-0 has lost records"));
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.passMs(10_000);
            scene.replace();

            scene.job().world().brokers().partition(sink).loseBetween(15, 16);
            scene.passMs(15_000);

            assertThat(requireNonNull(scene.job().leader()).losses())
                    .extracting(Loss::offset)
                    .containsExactly(15L);
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            assertThat(scene.outcome().gaps()).containsExactly(sink);
        }
    }

    private static void loseSavedInput(ResizeLossScene scene) throws IOException {
        Map<Partition, Long> backup = scene.backUp();
        scene.replace();
        scene.passMs(8_000);
        assertThat(scene.lose(ResizeLossScene.Part.ALL, backup)).isTrue();
    }

    @Test
    void aFirstStateThatHoldsLostInputIsRefused() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 1_000)) {
            loseSavedInput(scene);

            assertThat(scene.accept(Recovery.GO_BACK))
                    .hasValueSatisfying(why -> assertThat(why).contains("--keep-state"));
            scene.keepAtAnyCost();
            scene.demandRight();
        }
    }
}
