package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Three workers with one standby for each bin, under a steady trickle of input.
class StandbyTest {
    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private static final Layout LAYOUT =
            new Layout(Flow.graphOf(new Copying("job"), Map.of()), new JobSpec(1, 12, 1, 1, "secret", Map.of()));

    private final World world =
            World.of(LAYOUT, Setup.standard(3, 1).withStandbys(1), new Scheduler(null), new Dice(1));
    private final Ledgers ledgers = new Ledgers(LAYOUT, world.brokers(), world.scheduler());
    private final LaneLedger ledger = ledgers.of(new LaneId(0, 0));
    private final Cluster cluster = new Cluster(world);
    private final SimPartition sink = world.brokers().partition(new Partition("out", 0));
    private int sent;

    @BeforeEach
    void start() {
        feed(15, 20);
        assertThat(leader().status().binsWithoutStandby()).isZero();
    }

    @AfterEach
    void stop() {
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void aTakeoverNeedsNeitherTheStoreNorTheSinksSinceTheCheckpoint() {
        feed(60, 20);
        long expired = sink.end();
        feed(10, 20);
        List<Integer> received = output();
        sink.trim(expired);
        var _ = world.network().cut((from, to) -> world.store().equals(to));
        WorkerNode victim = cluster.workers().getFirst();

        victim.kill();
        feed(1, 20);

        assertThat(received).hasSize(sent - 20);
        assertThat(output().stream().filter(value -> value >= expired))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range((int) expired, sent).boxed().toList());
    }

    @Test
    void checkpointsAreRareUntilTheStandbyIsLost() {
        BinStatus before = ledger.status(0);
        feed(35, 2);
        assertThat(ledger.status(0).current()).isEqualTo(before.current());
        feed(30, 2);
        assertThat(ledger.status(0).current()).isNotEqualTo(before.current());

        standbyOf(0).kill();
        feed(8, 2);
        assertThat(ledger.status(0).current().offset()).isGreaterThan(sent - 16);
    }

    @Test
    void theLossOfBothCopiesIsReplayedFromARareCheckpoint() {
        feed(200, 2);
        standbyOf(0).kill();
        cluster.workers().getFirst().kill();
        feed(10, 2);

        assertThat(output())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, sent).boxed().toList());
    }

    @Test
    void aMoveToAThirdWorkerLeavesOneStandby() {
        feed(200, 2);
        WorkerNode third = cluster.workers().stream()
                .skip(1)
                .filter(worker -> !worker.equals(standbyOf(0)))
                .findFirst()
                .orElseThrow();
        var _ = leader().move(0, BinSet.of(0), third.machine().name(), Tenure.AT_ONCE, Start.NOW);
        feed(10, 2);

        assertThat(requireNonNull(ledger.status(0).head()).writer().worker())
                .isEqualTo(third.machine().name());
        assertThat(ledger.status(0).pins()).hasSize(2);
        assertThat(leader().status().binsWithoutStandby()).isZero();
    }

    @Test
    void standbysMoveTheirPinsOn() {
        feed(3_000, 1);
        long nowMs = world.scheduler().wallMs();
        assertThat(ledger.groups())
                .flatExtracting(group -> group.status().pins().values())
                .allSatisfy(pin -> assertThat(nowMs - pin.timeMs()).isLessThan(1_800_000));
    }

    private WorkerNode standbyOf(int bin) {
        BinStatus status = ledger.status(bin);
        return status.pins().keySet().stream()
                .filter(writer -> !status.hasTenure(writer))
                .map(writer -> requireNonNull(cluster.writer(writer)).node())
                .findFirst()
                .orElseThrow();
    }

    private void feed(int seconds, int perSecond) {
        for (int i = 0; i < seconds * perSecond; i++, sent++) {
            world.brokers()
                    .partition(new Partition("in", 0))
                    .produce(new Stored.Payload(
                            ("key " + sent % 97).getBytes(UTF_8),
                            Integer.toString(sent).getBytes(UTF_8),
                            Map.of()));
            world.scheduler().runFor(SECOND / perSecond);
        }
    }

    private List<Integer> output() {
        return sink.records().stream()
                .map(record -> Integer.valueOf(new String(record.payload().value(), UTF_8)))
                .toList();
    }

    private Coordinator leader() {
        return requireNonNull(cluster.leader());
    }
}
