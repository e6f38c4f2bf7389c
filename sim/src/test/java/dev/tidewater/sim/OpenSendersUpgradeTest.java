package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Versioned;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.ForwardsHaveNoGap;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.OutputEqualsReference;
import dev.tidewater.sim.invariant.Progress;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.workload.FleetValues;
import dev.tidewater.sim.workload.Traffic;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// Release 0.6.0 knows no open senders, so a job has none until all its nodes are newer.
class OpenSendersUpgradeTest {
    @Test
    void aJobOfTheSixthFormatGetsThemOnceItsFormatIsRaised() {
        JobSpec spec = new JobSpec(1, 4, 1, 2, "secret", Map.of(), Formats.SIXTH);
        Layout layout = new Layout(Flow.graphOf(new FleetJob(), Map.of("window", "1s", "partitioning", "java")), spec);
        World world = World.of(layout, Setup.standard(4, 1), new Scheduler(null), new Dice(1));
        Ledgers ledgers = new Ledgers(layout, world.brokers(), world.scheduler());
        OutputEqualsReference outputs = new OutputEqualsReference(layout, world.brokers());
        ledgers.watch(outputs);
        List<LedgerRecord> records = new ArrayList<>();
        ledgers.watch(new Invariant() {
            @Override
            public void onRecord(LaneId lane, LedgerRecord record) {
                records.add(record);
            }
        });
        Cluster cluster = new Cluster(world);
        cluster.holdFormat();
        Progress progress =
                new Progress(cluster, ledgers, outputs, new ForwardsHaveNoGap(layout, world.brokers(), outputs));
        Runnable loseAnOwner = () -> {
            new Traffic(layout, FleetValues::next, 40, 50, 0, 0).feed(world, 8 * SECOND);
            world.scheduler().runFor(6 * SECOND);
            long owner = requireNonNull(ledgers.of(new LaneId(0, 0)).status(0).head())
                    .writer()
                    .id();
            Node node = requireNonNull(cluster.writer(owner)).node();
            SimPartition exchange = world.input(new LaneId(1, 0));
            world.scheduler().after(1_500 * MS, world.network().cut((_, to) -> to.equals(exchange)));
            node.kill();
            world.scheduler().runFor(3 * SECOND);
            node.start();
            progress.await(() -> {});
        };
        progress.await(() -> {});

        loseAnOwner.run();
        assertThat(records)
                .anyMatch(LedgerRecord.Scanned.class::isInstance)
                .noneMatch(record -> record instanceof Versioned versioned && versioned.format() > Formats.SIXTH);

        cluster.releaseFormat();
        loseAnOwner.run();
        assertThat(records).anyMatch(record -> record instanceof LedgerRecord.Fenced fenced && fenced.sinksOnly());
        assertThat(records).anyMatch(LedgerRecord.Witnessed.class::isInstance);
        cluster.nodes().forEach(Node::kill);
    }
}
