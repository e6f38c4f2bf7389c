package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.TableTime;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.StageWait;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// What `status` and `top` say of a job that is late.
class ReportedReasonsTest {
    @Test
    void aDeadWorkerIsNotCalledSlow() {
        try (LoadedScene scene =
                new LoadedScene(Setup.standard(4, 1), 4, 32, new Load(Extra.NOTHING, 500, 50, MS, 0))) {
            scene.feed(23);
            var _ = scene.cluster.workers().getFirst().machine().throttle(200 * MS);
            scene.feed(8);
            assertThat(scene.leader().status().problems()).anyMatch(text -> text.startsWith("w1 is slow"));

            scene.cluster.workers().getFirst().kill();
            scene.feed(5);
            assertThat(scene.leader().status().problems()).noneMatch(text -> text.startsWith("w1 is slow"));
        }
    }

    @Test
    void aStageWhoseBrokersAreDownWaitsForKafka() {
        try (Scene scene = new Scene(Setup.standard(1, 1), 4)) {
            scene.world.scheduler().every(5 * MS, () -> scene.send("key", "v"));
            scene.pass(12);
            List<?> lanes = scene.world.brokers().partitions("in");
            var _ = scene.world.network().cut((from, to) -> lanes.contains(from) || lanes.contains(to));
            scene.pass(9);

            assertThat(scene.leader().top().stages().getFirst().waits())
                    .extracting(TopView.Wait::cause)
                    .startsWith(StageWait.INPUT);
        }
    }

    @Test
    void aTablesFirstLoadLagsByTheTimeThatItHasTaken() {
        int rows = 20_000;
        Scheduler scheduler = new Scheduler(null);
        Graph graph = Shop.graphOf(flow -> flow.leftJoin(
                "join",
                flow.source("in", TEXT, TEXT).byKey(TEXT),
                flow.keyedTable("rows", TEXT, TEXT, TableTime.loadedFirst()),
                (value, row) -> value + row));
        JobSpec spec = new JobSpec(2, 4, 2, 4, "secret", Map.of("rows", List.of(0L)))
                .loading(Map.of("rows", List.of((long) rows)));
        World world = World.of(new Layout(graph, spec), Setup.standard(1, 1), scheduler, new Dice(1));
        var table = world.brokers().partition(new Partition("rows", 0));
        for (int row = 0; row < rows; row++) {
            byte[] key = ("k" + row).getBytes(UTF_8);
            table.replay(0, scheduler.wallMs() - 1, new Stored.Payload(key, key, Map.of()));
        }
        var _ = world.network().slow((from, _) -> table.equals(from), () -> 400 * MS);
        Cluster cluster = new Cluster(world);
        scheduler.runFor(20_000 * MS);
        Coordinator leader = requireNonNull(cluster.leader());
        long lagMs =
                leader.latency().stream().mapToLong(each -> each.lagMs()).max().orElseThrow();
        cluster.nodes().forEach(Node::kill);

        assertThat(lagMs).isBetween(2_000L, 20_000L);
    }
}
