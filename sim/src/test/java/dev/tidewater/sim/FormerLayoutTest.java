package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.invariant.Standing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A resized job's janitor spares what the former layout needs, for as long as that is kept.
@Tag("slow")
class FormerLayoutTest {
    private static final int RETENTION_S = 60;

    private String zeros = "";
    private boolean isSick;
    private final Scene scene = new Scene(
            Setup.standard(2, 1).withRealState().withStandbys(0).withInputRetention(RETENTION_S * 1_000L),
            1,
            this::count);
    private Cluster successor;
    private long sourceEnd;

    /// @param leapMs by how much all clocks leap just before
    /// @param meanwhile sent during the takeover
    private void resize(long leapMs, String... meanwhile) {
        scene.pass(15);
        scene.send("key", "a");
        scene.pass(10);
        sourceEnd = scene.source.end();
        scene.world.scheduler().stepWallClocks(leapMs);
        scene.send("key", "b");

        Resizer resizer = new Resizer(scene.cluster, next -> Janitor.employ(next, _ -> {}));
        var _ = scene.leader().resizes().begin(new Sizes(1, 8, 1, 1));
        scene.await(() -> {
            Archivist.doChores(scene.cluster);
            return scene.leader().resizes().view().state() == ResizeRun.State.DECIDED;
        });
        List.of(meanwhile).forEach(value -> scene.send("key", value));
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
        resize(0);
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
    void aReplayThatDiffersRightAfterTheTakeoverGoesBackToIt() {
        resize(0);
        scene.await(() -> scene.output().size() == 3);
        successor.workers().forEach(Node::kill);
        zeros = "0";
        successor.workers().forEach(Node::start);
        scene.pass(20);

        var answer = requireNonNull(successor.leader()).acceptLosses(Recovery.GO_BACK);
        scene.await(answer::isDone);
        assertThat(answer.exceptionNow()).hasMessageContaining("going back to its layout");
        scene.pass(12);
        scene.acceptLosses();
        assertThat(scene.standing()).endsWith("b 02", "c 03").hasSize(3);
    }

    @Test
    void soDoesSettingBackALeapFromBeforeThen() {
        resize(86_400_000);
        scene.send("key", "d");
        scene.pass(3);
        scene.world.scheduler().stepWallClocks(-86_400_000);
        scene.pass(15);
        long presentMs = scene.world.scheduler().wallMs();
        long firstAhead = scene.source.records().stream()
                .filter(record -> record.timestampMs() > presentMs)
                .findFirst()
                .orElseThrow()
                .offset();

        var answer = requireNonNull(successor.leader())
                .setTimeBack(presentMs, Map.of(new LaneId(0, 0), firstAhead), Set.of());
        scene.await(answer::isDone);
        assertThat(answer.exceptionNow()).hasMessageContaining("finish that with `tidewater accept-loss");
        scene.pass(12);
        scene.acceptLosses();

        assertThat(scene.standing()).containsExactly("a 1", "b 2", "c 3", "d 4");
        assertThat(scene.problems()).noneMatch(problem -> problem.contains("set-time-back"));
    }

    @Test
    void soDoesAForcedSkip() {
        resize(0, "sick");
        scene.await(() -> scene.output().size() == 4);
        isSick = true;
        successor.workers().forEach(Node::kill);
        successor.workers().forEach(Node::start);

        var answer = forceSkip();
        assertThat(answer.exceptionNow()).hasMessageContaining("finish that with `tidewater accept-loss");
        scene.pass(12);
        scene.acceptLosses();

        assertThat(scene.standing()).containsExactly("a 1", "b 2");
        assertThat(scene.leader().status().rejected().total())
                .as("both later events meet the state that breaks the job")
                .isEqualTo(2);
    }

    @Test
    void itsInputIsTrimmedAfterTheRetention() {
        resize(0);
        scene.pass(RETENTION_S - 15);
        assertThat(requireNonNull(successor.leader()).needs().keepsLayout(1)).isTrue();
        assertThat(scene.source.start()).isZero();

        scene.pass(30);
        assertThat(requireNonNull(successor.leader()).needs().keepsLayout(1)).isFalse();
        assertThat(scene.world.logbook().entries()).noneMatch(RestorePoint.class::isInstance);
        assertThat(scene.source.start()).isGreaterThan(sourceEnd);
    }

    private String count(String before) {
        if (isSick && before.equals("2")) {
            throw new NoClassDefFoundError("Rare");
        }
        return zeros + Scene.count(before);
    }

    private CompletableFuture<?> forceSkip() {
        var leader = requireNonNull(successor.leader());
        scene.await(() ->
                leader.parkedBins().views().stream().anyMatch(input -> input.state() == StuckView.State.COUNTED_ON));
        var answer = leader.forceSkip(
                leader.parkedBins().views().stream().map(StuckView::id).toList(), Recovery.GO_BACK);
        scene.await(answer::isDone);
        return answer;
    }
}
