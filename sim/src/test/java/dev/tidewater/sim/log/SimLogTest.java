package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogContract;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import java.util.Map;
import java.util.function.BooleanSupplier;

/// The simulated log keeps the contract that real Kafka is tested against.
class SimLogTest extends LogContract {
    private final Scheduler scheduler = new Scheduler(null);
    private final Dice dice = new Dice(1);
    private final Brokers brokers = new Brokers(scheduler, new Network(scheduler, dice, 1_000), dice, 20);
    private int topics;

    @Override
    protected Log newLog() {
        return brokers.connect(new Machine("client", scheduler, dice).newActor());
    }

    @Override
    protected Partition newPartition() {
        return new Partition("topic" + topics++, 0);
    }

    @Override
    protected void await(BooleanSupplier done) {
        long deadlineNs = scheduler.nowNs() + 60 * SECOND;
        while (!done.getAsBoolean()) {
            assertThat(scheduler.nowNs()).isLessThan(deadlineNs);
            scheduler.runFor(MS);
        }
    }

    @Override
    protected void settle() {
        scheduler.runFor(SECOND);
    }

    @Override
    protected void trim(Partition partition, long offset) {
        brokers.partition(partition).trim(offset);
    }

    @Override
    protected Transaction beginTransaction(Partition name, String... values) {
        SimPartition partition = brokers.partition(name);
        int first = (int) partition.end();
        partition.holdAt(first);
        for (String value : values) {
            partition.produce(new Stored.Payload(null, value.getBytes(UTF_8), Map.of()));
        }
        return new Transaction() {
            @Override
            public void commit() {
                partition.skip(1);
                partition.release();
            }

            @Override
            public void abort() {
                partition.abort(first, first + values.length);
                commit();
            }
        };
    }
}
