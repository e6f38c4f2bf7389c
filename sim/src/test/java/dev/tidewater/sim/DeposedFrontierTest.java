package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// The first leader's frontier lands after the second has taken over, and claims a time at which a record is then sent.
class DeposedFrontierTest {
    private static final LaneId EXCHANGE = new LaneId(1, 0);

    private final Layout layout =
            new Layout(Flow.graphOf(new Relay(), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final World world = World.of(layout, Setup.standard(1, 1), new Scheduler(null), new Dice(1));
    private final Cluster cluster = new Cluster(world);

    private static final class Relay implements Job {
        @Override
        public String name() {
            return "relay";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void theRecordCountsAlsoForAWorkerThatStartsFromACheckpoint() {
        sendAndPass(10);
        cluster.coordinators().forEach(Node::kill);
        cluster.coordinators().forEach(Node::start);
        sendAndPass(400);

        Actor deposed = cluster.coordinators().getFirst().machine().newActor();
        deposed.start(() -> Scheduler.SECOND);
        Log log = world.brokers().connect(deposed);
        new Control.TermFrontier(world.scheduler().wallMs() + 3_600_000, 1)
                .appendTo(log.appender(layout.stage(1).partition(0)), new Signer(layout.spec()), EXCHANGE);
        long end = world.input(EXCHANGE).end();
        cluster.workers().forEach(WorkerNode::kill);
        world.scheduler().runFor(Scheduler.SECOND);
        assertThat(world.input(EXCHANGE).end()).isGreaterThan(end);
        cluster.workers().forEach(WorkerNode::start);
        sendAndPass(20);
        cluster.nodes().forEach(Node::kill);

        assertThat(world.brokers().partition(new Partition("out", 0)).records()).hasSize(3);
    }

    /// The frontier stands for those of leaders whose elections every ledger has lost.
    @Test
    void laterStagesGoOnIfAnExchangeKnowsALaterTermThanTheLedgers() {
        sendAndPass(10);
        assertThat(world.brokers().partition(new Partition("out", 0)).records()).hasSize(1);
        cluster.coordinators().forEach(Node::kill);

        Actor lost = cluster.workers().getFirst().machine().newActor();
        lost.start(() -> Scheduler.SECOND);
        Log log = world.brokers().connect(lost);
        new Control.TermFrontier(world.scheduler().wallMs() - 5_000, 3)
                .appendTo(log.appender(layout.stage(1).partition(0)), new Signer(layout.spec()), EXCHANGE);
        world.scheduler().runFor(Scheduler.SECOND);
        cluster.coordinators().forEach(Node::start);
        sendAndPass(120);
        cluster.nodes().forEach(Node::kill);

        assertThat(world.brokers().partition(new Partition("out", 0)).records())
                .as("outputs under the earlier term")
                .hasSize(2);
    }

    private void sendAndPass(int seconds) {
        world.input(new LaneId(0, 0)).produce(new Payload(new byte[] {'k'}, new byte[0], Map.of()));
        world.scheduler().runFor(seconds * Scheduler.SECOND);
    }
}
