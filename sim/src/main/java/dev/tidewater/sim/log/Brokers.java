package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The log's servers.
public final class Brokers {
    /// A connection that has carried no append for so long is closed.
    public static final long IDLE_CONNECTION_NS = 10 * SECOND;

    /// A fence is forgotten after so long. Kafka takes a day. This is only a little more than a writer's confirmation
    /// and an idle connection last together.
    public static final long FENCE_MEMORY_NS = 80 * SECOND;

    private final Scheduler scheduler;
    private final Network network;
    private final Dice dice;
    private final int batchRecords;
    private final Map<Partition, SimPartition> partitions = new LinkedHashMap<>();
    private long nextProducerId;
    private double staleShare;

    /// No append or fetch carries more than `batchRecords`.
    public Brokers(Scheduler scheduler, Network network, Dice dice, int batchRecords) {
        this.scheduler = scheduler;
        this.network = network;
        this.dice = dice;
        this.batchRecords = batchRecords;
    }

    public SimPartition partition(Partition name) {
        return partitions.computeIfAbsent(name, _ -> new SimPartition(name, scheduler, FENCE_MEMORY_NS));
    }

    public List<SimPartition> partitions() {
        return List.copyOf(partitions.values());
    }

    public List<SimPartition> partitions(String topic) {
        return partitions.values().stream()
                .filter(each -> each.name().topic().equals(topic))
                .toList();
    }

    /// A client for one thread, with a fresh producer id.
    public SimLog connect(Actor actor) {
        return new SimLog(this, nextProducerId++, actor, network, dice);
    }

    /// Has this share of the questions about a partition's end answered by a leader that is out of date.
    public void setStaleShare(double share) {
        staleShare = share;
    }

    /// An end that a partition's leader may report when the true one is `end`.
    long reportedEnd(SimPartition partition, long end) {
        return dice.chance(staleShare) ? Math.max(Math.min(end, partition.oldEnd()), end - dice.scale(1, 200)) : end;
    }

    int batchRecords() {
        return batchRecords;
    }
}
