package dev.tidewater.sim.workload;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Dice;
import java.util.List;

/// Somebody else's topic, with what its owners routinely do to it: compaction, retention and more partitions.
public record BridgedTopic(World world, String name) {
    private static final int MOST_PARTITIONS = 5;

    public List<SimPartition> partitions() {
        return world.brokers().partitions(name);
    }

    /// Where a producer sends a key today.
    public SimPartition partitionOf(byte[] key) {
        List<SimPartition> all = partitions();
        return all.get((KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % all.size());
    }

    /// Schedules some of those events, with no regard for what has been read.
    void keepUp(Dice dice, long durationNs) {
        for (int left = dice.oneOf(0, 0, 3, 30); left > 0; left--) {
            int kind = dice.below(10);
            world.scheduler().after(dice.below((int) (durationNs / MS)) * MS, () -> {
                SimPartition any = dice.pick(partitions());
                switch (kind) {
                    case 0 -> addPartition();
                    case 1, 2 -> any.trim(any.end() - dice.between(0, 20));
                    default -> Cleaner.compact(any);
                }
            });
        }
    }

    private void addPartition() {
        int count = partitions().size();
        if (count < MOST_PARTITIONS) {
            world.brokers().partition(new Partition(name, count));
        }
    }
}
