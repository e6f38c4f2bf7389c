package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.resize.Sizes;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A resized job's janitor spares what the former layout needs, for as long as that is kept.
@Tag("slow")
class FormerLayoutTest {
    private static final int RETENTION_S = 60;

    private String zeros = "";
    private final Scene scene = new Scene(
            Setup.standard(2, 1).withRealState().withStandbys(0).withInputRetention(RETENTION_S * 1_000L),
            1,
            before -> zeros + Scene.count(before));
    private Cluster successor;
    private long sourceEnd;

    @BeforeEach
    void resize() {
        scene.pass(15);
        scene.send("key", "a");
        scene.pass(10);
        sourceEnd = scene.source.end();
        scene.send("key", "b");

        Resizer resizer = new Resizer(scene.cluster, next -> Janitor.employ(next, _ -> {}));
        var _ = scene.leader().resizes().begin(new Sizes(1, 8, 1, 1));
        scene.await(() -> {
            Archivist.doChores(scene.cluster);
            return resizer.result().isPresent();
        });
        successor = resizer.result().orElseThrow();
        scene.send("key", "c");
    }

    @AfterEach
    void stop() {
        successor.nodes().forEach(Node::kill);
        scene.close();
    }

    @Test
    void theJobGoesBackToItWithinTheRetention() {
        scene.pass(RETENTION_S - 15);
        scene.world.brokers().goBack(scene.source, sourceEnd);
        scene.pass(2 * RETENTION_S);
        scene.await(requireNonNull(successor.leader()).acceptLosses(Recovery.GO_BACK)::isDone);
        scene.pass(12);
        scene.send("key", "d");
        scene.acceptLosses();

        Standing standing = new Standing(scene.leader().outputCounts(), scene.world.brokers());
        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "d 2");
        assertThat(scene.sink.records())
                .map(record -> standing.of(scene.sink.name(), record.offset()) == Standing.Verdict.STANDS)
                .containsExactly(true, false, false, true);
    }

    @Test
    @KnownBug(id = "splice-4", failsWith = "no restore point from before the loss")
    void aReplayThatDiffersRightAfterTheTakeoverGoesBackToIt() {
        scene.await(() -> scene.output().size() == 3);
        successor.workers().forEach(Node::kill);
        zeros = "0";
        successor.workers().forEach(Node::start);
        scene.pass(20);

        var answer = requireNonNull(successor.leader()).acceptLosses(Recovery.GO_BACK);
        scene.await(answer::isDone);
        assertThat(answer.exceptionNow()).hasMessageContaining("going back to its layout");
    }

    @Test
    void itsInputIsTrimmedAfterTheRetention() {
        scene.pass(RETENTION_S - 15);
        assertThat(requireNonNull(successor.leader()).needs().keepsLayout(1)).isTrue();
        assertThat(scene.source.start()).isZero();

        scene.pass(30);
        assertThat(requireNonNull(successor.leader()).needs().keepsLayout(1)).isFalse();
        assertThat(scene.world.logbook().entries()).noneMatch(RestorePoint.class::isInstance);
        assertThat(scene.source.start()).isGreaterThan(sourceEnd);
    }
}
