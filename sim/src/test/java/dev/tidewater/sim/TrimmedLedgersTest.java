package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.fleet.Golden;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.CoordinatorNode;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Processes that come back to ledgers which no longer hold the place where they stopped reading.
class TrimmedLedgersTest {
    private static final Layout LAYOUT = new Layout(Golden.graph(), new JobSpec(1, 6, 1, 3, "secret", Map.of()));
    private static final BinSet ALL = BinSet.range(0, 6);

    private final World world =
            World.of(LAYOUT, Setup.standard(3, 1).withSummaryInterval(16), new Scheduler(null), new Dice(1));
    private final Cluster cluster = new Cluster(world);
    private final WorkerNode third = cluster.workers().getLast();

    @BeforeEach
    void start() {
        Janitor.employ(cluster, _ -> {});
        world.scheduler().runFor(5 * SECOND);
    }

    @AfterEach
    void stop() {
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aWriterReturnsToALaneThatItLeftLongAgo() {
        Writer writer = thirdWriter();
        moveUntilTrimmed(LAYOUT.ledger(new LaneId(0, 0)));
        moveUntilTrimmed(LAYOUT.ledger(new LaneId(0, 0)));

        moveAllTo("w3");

        assertThat(firstStageOwners()).containsExactly(writer.id());
    }

    @Test
    void aWriterThatSleptThroughATrimRetiresAndItsWorkerServesAgain() {
        Writer sleeper = thirdWriter();
        third.machine().pause();
        world.scheduler().runFor(5 * SECOND);
        moveUntilTrimmed(LAYOUT.ledger(new LaneId(0, 0)));
        // Only the ledger can then tell it.
        Runnable heal = world.network()
                .cut((from, to) -> cluster.coordinators().stream()
                                .anyMatch(node -> node.machine().equals(from))
                        && to.equals(third.machine()));
        third.machine().resume();
        world.scheduler().runFor(SECOND);

        assertThat(thirdWriter()).isNotEqualTo(sleeper);
        heal.run();
        world.scheduler().runFor(5 * SECOND);
        moveAllTo("w3");
        assertThat(firstStageOwners()).containsExactly(thirdWriter().id());
    }

    @Test
    void aStandbyThatSleptThroughATrimTakesOverWithEveryPlanAndOwner() {
        CoordinatorNode first = cluster.leaders().getFirst();
        CoordinatorNode standby = cluster.coordinators().stream()
                .filter(node -> !node.equals(first))
                .findAny()
                .orElseThrow();
        standby.machine().pause();
        command(leader -> leader.drain("w3"));
        moveUntilTrimmed(LAYOUT.clusterLedger());
        List<PlanView> plans = leader().plans();
        List<History.Span> owners = leader().owners();

        first.kill();
        standby.machine().resume();
        world.scheduler().runFor(5 * SECOND);

        assertThat(leader().plans()).isEqualTo(plans);
        assertThat(leader().owners()).isEqualTo(owners);
        assertThat(leader().status().workers())
                .filteredOn(worker -> worker.draining())
                .singleElement()
                .matches(worker -> worker.name().equals("w3"));
    }

    /// Goes on until the ledger starts well beyond what a sleeping reader may have fetched.
    private void moveUntilTrimmed(Partition name) {
        SimPartition ledger = world.brokers().partition(name);
        long beyond = ledger.end() + 50;
        for (int round = 0; round < 50 && ledger.start() < beyond; round++) {
            moveAllTo("w1");
            moveAllTo("w2");
        }
        assertThat(ledger.start()).isGreaterThanOrEqualTo(beyond);
    }

    private void moveAllTo(String worker) {
        command(leader -> leader.move(0, ALL, worker, 0, Start.NOW));
    }

    private void command(Function<Coordinator, CompletableFuture<PlanView>> command) {
        CompletableFuture<PlanView> plan = command.apply(leader());
        world.scheduler().runFor(3 * SECOND);
        assertThat(plan).isCompleted();
    }

    private List<Long> firstStageOwners() {
        return leader().owners().stream()
                .filter(span -> span.stage() == 0)
                .map(History.Span::writer)
                .distinct()
                .toList();
    }

    private Writer thirdWriter() {
        return third.threads().getFirst().writer();
    }

    private Coordinator leader() {
        return requireNonNull(cluster.leader());
    }
}
