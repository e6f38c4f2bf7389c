package dev.tidewater.sim.cluster;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.coordinator.Needs;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/// Checks and collects checkpoints, and trims lanes, ledgers and sinks, as early as any coordinator, even a deposed
/// one, says that it may. It sometimes acts on that word long afterwards.
public final class Janitor {
    private final World world;
    private final Consumer<LaneId> onDeletion;
    private final ToLongFunction<LaneId> mostTrimmed;

    private Janitor(World world, Consumer<LaneId> onDeletion, ToLongFunction<LaneId> mostTrimmed) {
        this.mostTrimmed = mostTrimmed;
        this.world = world;
        this.onDeletion = onDeletion;
    }

    /// Has one sweep now and then, for the rest of the run.
    public static void employ(Cluster cluster, Consumer<LaneId> onDeletion) {
        employ(cluster, onDeletion, Long.MAX_VALUE);
    }

    /// The same, with each lane's input retained from an offset on.
    public static void employ(Cluster cluster, Consumer<LaneId> onDeletion, long mostTrimmed) {
        employ(cluster, onDeletion, _ -> mostTrimmed);
    }

    /// The same, with an offset that it asks for at each trim.
    public static void employ(Cluster cluster, Consumer<LaneId> onDeletion, ToLongFunction<LaneId> mostTrimmed) {
        World world = cluster.world();
        Janitor janitor = new Janitor(world, onDeletion, mostTrimmed);
        world.scheduler()
                .every(
                        world.dice().scale(100 * MS, SECOND),
                        () -> cluster.leaders()
                                .forEach(node -> node.run(leader -> janitor.sweep(node.layout(), leader.needs()))));
    }

    private void sweep(Layout known, Needs needs) {
        Map<LaneId, Set<String>> suspects = needs.store().takeUrgent();
        for (LaneId lane : known.lanes()) {
            RecoveryNeeds needed = needs.recovery(lane);
            if (needed != null) {
                world.scheduler().after(world.network().delayNs(), () -> {
                    Swept swept = world.store().sweep(lane, needed, suspects.getOrDefault(lane, Set.of()));
                    long spareBefore = needs.onSwept(lane, needed, swept);
                    trimInput(lane, Math.min(spareBefore, mostTrimmed.applyAsLong(lane)), needs.keptFromMs(lane));
                    onDeletion.accept(lane);
                });
            }
        }
        world.layout().tableLogs().forEach(log -> trimTables(world.brokers().partition(log), needs));
        needs.sinksFrom().forEach((sink, offset) -> clean(world.brokers().partition(sink), offset));
        needs.ledgersFrom().forEach((ledger, offset) -> {
            if (offset > 0) {
                trim(world.brokers().partition(ledger), offset);
            }
        });
    }

    private void clean(SimPartition sink, long before) {
        if (world.layout().graph().wiring().compacts(sink.name().topic())) {
            Cleaner.compactSink(sink, before);
        } else if (!world.layout().isOwnSink(sink.name().topic())) {
            sink.trim(before);
        }
    }

    private static void trimTables(SimPartition tableLog, Needs needs) {
        TableFold fold = new TableFold(needs.setBacks());
        long fromMs = needs.tablesFromMs();
        for (Stored record : tableLog.recordsFrom(tableLog.start())) {
            if (fold.accept(record.offset(), Slice.of(record.payload().value()))) {
                if (fold.fromMs() > fromMs) {
                    return;
                }
                tableLog.trim(fold.wholeOffset());
            }
        }
    }

    /// A bridged topic is not Tidewater's to trim: the workload does that.
    private void trimInput(LaneId lane, long spareBefore, long keptFromMs) {
        if (world.layout().stage(lane.stage()).kind() != Stage.Kind.BRIDGE) {
            SimPartition input = world.input(lane);
            long before = input.records().stream()
                    .takeWhile(record -> record.offset() < spareBefore)
                    .filter(record -> record.timestampMs() >= keptFromMs)
                    .mapToLong(Stored::offset)
                    .findFirst()
                    .orElse(spareBefore);
            if (before <= input.end()) { // Kafka refuses to trim past the end of a log that has gone back.
                input.trim(before);
            }
        }
    }

    /// Where ledgers are summarised often, it leaves so little to spare that even readers that keep up are overtaken.
    private void trim(SimPartition ledger, long summarizedTo) {
        int interval = world.setup().coordinator().summaryInterval();
        int spare = interval < LedgerCursor.SUMMARY_INTERVAL ? world.dice().between(0, interval) : 2 * interval;
        world.scheduler().after(world.network().delayNs(), () -> ledger.trim(summarizedTo - spare));
    }
}
