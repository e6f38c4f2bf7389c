package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The former layout answers a key's second event, which then breaks the job in the new one.
class BreakingInputInResizeTest {
    private final Guard guard = Guard.ofThisThread();
    private boolean isSick;
    private boolean hangs;

    @AutoClose
    private final Scene scene =
            new Scene(Setup.standard(1, 1).withRealState().withCheckpointInterval(300_000), 1, this::count);

    private final List<Cluster> successors = new ArrayList<>();
    private final Resizer resizer = new Resizer(scene.cluster, successors::add);

    private String count(String before) {
        if (isSick && before.equals("1")) {
            // A failure of the machine stands in for the end of the process.
            throw hangs && guard.giveUp(new Hang("it waits", ""))
                    ? new OutOfMemoryError("Metaspace")
                    : new NoClassDefFoundError("Rare");
        }
        return Scene.count(before);
    }

    @BeforeEach
    void beginResize() {
        scene.world.scheduler().every(50 * Scheduler.MS, () -> Archivist.doChores(scene.cluster));
        scene.pass(10);
        scene.send("key", "a");
        var _ = scene.leader().resizes().begin(new Sizes(1, 8, 1, 1));
    }

    @Test
    void itIsNotRejectedAfterTheTakeover() {
        scene.await(() -> scene.leader().resizes().view().pause() != null);
        scene.pass(2);
        scene.send("key", "b");
        scene.await(() -> resizer.result().isPresent());
        Cluster resized = resizer.result().orElseThrow();
        isSick = true;
        resized.workers().forEach(Node::kill);
        resized.workers().forEach(Node::start);
        scene.pass(40);
        isSick = false;
        resized.workers().forEach(Node::kill);
        resized.workers().forEach(Node::start);
        scene.send("key", "c");
        scene.pass(30);
        Coordinator leader = Objects.requireNonNull(resized.leader());
        leader.status().stuck().forEach(input -> {
            var _ = leader.parkedBins().retry(List.of(input.id()), null);
        });
        scene.pass(30);
        resized.nodes().forEach(Node::kill);

        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void theResizeBeginsAgainIfItIsRejectedInBothLayouts() {
        scene.await(() -> !successors.isEmpty());
        isSick = true;
        scene.send("key", "b");
        scene.await(() ->
                resizer.result().isPresent() || scene.leader().resizes().view().state() == ResizeRun.State.FAILED);
        assertThat(resizer.result()).isPresent();
        isSick = false;
        scene.send("key", "c");
        scene.pass(30);
        successors.forEach(next -> next.nodes().forEach(Node::kill));

        assertThat(successors).hasSize(2);
        assertThat(scene.output()).containsExactly("a 1", "c 2");
    }

    @Test
    void theResizeFailsIfItHangsOnlyInTheNewLayout() {
        Runnable mend = scene.world
                .network()
                .cut((from, _) -> successors.stream()
                        .flatMap(next -> next.workers().stream())
                        .anyMatch(worker -> worker.machine().equals(from)));
        scene.await(() -> !successors.isEmpty());
        scene.send("key", "b");
        scene.await(() -> scene.output().size() == 2);
        isSick = true;
        hangs = true;
        mend.run();
        scene.await(() -> scene.leader().resizes().view().state() == ResizeRun.State.FAILED);

        assertThat(scene.leader().resizes().view().reason()).matches("the input .* hangs in the new layout");
        scene.pass(1);
    }
}
